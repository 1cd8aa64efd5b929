package org.treeplan.node.devices;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device as the API, the page and the integrations show it.
 *
 * @param setpoint its name in plans and in the schedule; null for a base load
 * @param powerWatts the setpoint now; null while no plan has one
 * @param plannedDispatches those that have not ended, through tomorrow's plans
 * @param session the current one, or the next by the end of tomorrow
 */
public record DeviceState(
    String name,
    DeviceDescription description,
    @Nullable String setpoint,
    @Nullable Integer powerWatts,
    List<Dispatch> plannedDispatches,
    @Nullable SessionState session) {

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

    /** The host was down from {@code downtimeStart} until {@code downtimeEnd}. */
    public static SessionState create(
        Session session,
        List<Dispatch> dispatches,
        Instant now,
        Instant downtimeStart,
        Instant downtimeEnd) {
      long energy = Math.max(0, session.wattMinutes());
      return new SessionState(
          session.start(),
          session.end(),
          Session.toKwh(energy),
          Session.toKwh(
              Math.max(0, energy - Dispatch.sumWattMinutes(dispatches, session.start(), now))),
          Session.toKwh(
              Math.max(
                  0, energy - Dispatch.sumWattMinutes(dispatches, session.start(), session.end()))),
          Session.toKwh(
              Dispatch.sumWattMinutes(
                  dispatches,
                  Collections.max(List.of(session.start(), downtimeStart)),
                  downtimeEnd)),
          session.event());
    }
  }
}
