package org.treeplan.node.devices;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device as the API, the page and the integrations show it.
 *
 * @param setpoint its name in plans and in the schedule; null for a base load
 * @param powerWatts the setpoint now; null while no plan has one
 * @param plannedDispatches those that have not ended, through tomorrow's plans
 * @param session the current one, or the next by the end of tomorrow
 * @param warnings why its charger may not follow the plan
 */
public record DeviceState(
    String name,
    DeviceDescription description,
    @Nullable String setpoint,
    @Nullable Integer powerWatts,
    List<Dispatch> plannedDispatches,
    @Nullable SessionState session,
    List<String> warnings) {

  /**
   * The progress of a {@link Session}, by the instruction.
   *
   * @param remainingKwh what the device has yet to get
   * @param shortfallKwh the part of that which is not planned by the end, or by the end of the
   *     plans
   * @param unverifiedKwh what counts as delivered, but was planned while the host was down
   */
  public record SessionState(
      Instant start,
      Instant end,
      double energyKwh,
      double remainingKwh,
      double shortfallKwh,
      double unverifiedKwh,
      DeviceEvent.@Nullable Type event) {

    SessionState withEvent(DeviceEvent.Type other) {
      return new SessionState(
          start, end, energyKwh, remainingKwh, shortfallKwh, unverifiedKwh, other);
    }
  }
}
