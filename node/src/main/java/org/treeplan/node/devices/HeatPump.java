package org.treeplan.node.devices;

import java.time.Duration;
import java.util.List;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.validation.Arguments;

/**
 * A load that draws {@code powerWatts} all day. It may pause, and then makes up the energy before
 * midnight, at no more than {@code maxPowerWatts}.
 *
 * @param months in which it runs, from 1 to 12
 */
public record HeatPump(
    Integer powerWatts,
    Integer maxPowerWatts,
    Duration maxPause,
    Integer maxPausesPerDay,
    List<Integer> months)
    implements DeviceDescription {
  private static final int DEFAULT_PAUSE_COUNT = 2;

  public HeatPump {
    Arguments.requirePresent("power_watts", powerWatts);
    Arguments.requireRange("power_watts", powerWatts, 1, PlanSet.MAX_WATTS - 1);
    Arguments.requirePresent("max_power_watts", maxPowerWatts);
    Arguments.requireRange("max_power_watts", maxPowerWatts, powerWatts + 1L, PlanSet.MAX_WATTS);
    var unused = WeeklyWindow.toWholeMinutes("max_pause", maxPause, Duration.ofHours(12));
    maxPausesPerDay = maxPausesPerDay == null ? DEFAULT_PAUSE_COUNT : maxPausesPerDay;
    Arguments.requireRange("max_pauses_per_day", maxPausesPerDay, 0, 12);
    months = WeeklyWindow.normalizeNumbers("months", months, 12);
  }

  @Override
  public int computeMaxWatts() {
    return maxPowerWatts;
  }
}
