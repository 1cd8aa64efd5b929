package org.treeplan.migration.frozen.format7;

import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * A public curve that replaces an agent's standard profile: the mean watts of each local hour of
 * the day. An empty array declares none.
 */
public final class FallbackCurve {
  private static final int HOUR_COUNT = 24;
  private static final int MIN_LIMIT_WATTS = 100_000;

  private FallbackCurve() {}

  /**
   * Limits the curve to the declared daily energy in any one hour, or to the default connection
   * limit. The home could otherwise set the roster's peak alone.
   */
  public static void validate(int[] hourlyWatts, long dailyWattHours) {
    Reason.INVALID.require(
        hourlyWatts.length == 0 || hourlyWatts.length == HOUR_COUNT,
        "fallback_watts has %d values, expected %d",
        hourlyWatts.length,
        HOUR_COUNT);
    long maxWatts = Math.max(MIN_LIMIT_WATTS, Math.abs(dailyWattHours));
    for (long watts : hourlyWatts) {
      Reason.INVALID.require(
          Math.abs(watts) <= maxWatts,
          "fallback_watts contains %d, expected a magnitude of at most %d",
          watts,
          maxWatts);
    }
  }
}
