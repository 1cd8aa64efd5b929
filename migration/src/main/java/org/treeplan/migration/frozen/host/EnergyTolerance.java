package org.treeplan.migration.frozen.host;

import java.util.Arrays;

/**
 * By how much a candidate's energy outside a run's horizon may differ from the default plan's. No
 * cost counts that energy, so a run would prefer a candidate that moves more load there.
 */
public final class EnergyTolerance {
  private static final double MIN_WATT_HOURS = 100;
  private static final double DEFAULT_ENERGY_SHARE = 0.01;

  private EnergyTolerance() {}

  /** {@code defaultWatts} starts with the {@code daySlotCount} slots of the delivery day. */
  public static double computeWattHours(int[] defaultWatts, int daySlotCount, int slotSeconds) {
    long wattSum = Arrays.stream(defaultWatts, 0, daySlotCount).mapToLong(Math::abs).sum();
    return Math.max(
        MIN_WATT_HOURS, DEFAULT_ENERGY_SHARE * toWattHours((double) wattSum, slotSeconds));
  }

  public static double toWattHours(double watts, long seconds) {
    return watts * (double) seconds / 3600;
  }
}
