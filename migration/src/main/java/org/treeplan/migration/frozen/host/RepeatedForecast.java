package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * A forecast of the power without devices: in the instruction that a day's plans include, in the
 * current one, and in those plans. All arrays have one length, and start with that day.
 *
 * @param isNamed whether setpoints separate the loads from the forecast. Otherwise only an interval
 *     with exported power is one
 */
record RepeatedForecast(int[] includedWatts, int[] changeWatts, int[] planWatts, boolean isNamed) {
  /**
   * @param addedWatts the change from {@code included} to {@code instructed}, in the slots of both
   * @param own the setpoints of the default plan of {@code plans}
   */
  static RepeatedForecast create(
      int[] includedWatts,
      int[] addedWatts,
      Setpoints included,
      Setpoints instructed,
      PlanSet plans,
      Setpoints own) {
    int slotCount = Math.min(addedWatts.length, plans.getSlotCount());
    boolean isNamed = included.namesLoads() && instructed.namesLoads();
    int[] base = Arrays.copyOf(included.omitSupply(includedWatts, own), slotCount);
    int[] change = Arrays.copyOf(addedWatts, slotCount);
    int[] plan =
        Arrays.copyOf(own.omitSupply(plans.getWatts(plans.getDefaultIndex()), included), slotCount);
    if (isNamed) {
      int[] oldLoads = included.sumDeferrableLoads(0, slotCount).orElseThrow();
      int[] newLoads = instructed.sumDeferrableLoads(0, slotCount).orElseThrow();
      int[] planLoads =
          own.addLoads(
                  included,
                  new CarriedLoads(
                          included, includedWatts, own, plans.getWatts(plans.getDefaultIndex()))
                      .findRemovedLoads(true))
              .sumDeferrableLoads(0, slotCount)
              .orElse(new int[slotCount]);
      for (int slot = 0; slot < slotCount; slot++) {
        base[slot] -= oldLoads[slot];
        change[slot] -= newLoads[slot] - oldLoads[slot];
        plan[slot] -= planLoads[slot];
      }
    } else if (!own.namesSupply()) {
      for (int index = 0; index < plans.getPlanCount(); index++) {
        int[] candidate = plans.getWatts(index);
        Arrays.setAll(plan, slot -> Math.min(plan[slot], candidate[slot]));
      }
    }
    return new RepeatedForecast(base, change, plan, isNamed);
  }

  /**
   * Subtracts the change that the plans already have, in each interval in which they are nearer to
   * the new forecast than to the old one.
   */
  void subtractFrom(int[] addedWatts) {
    int start = 0;
    for (int end = 1; end <= changeWatts.length; end++) {
      if (end == changeWatts.length
          || Integer.signum(changeWatts[end]) != Integer.signum(changeWatts[start])) {
        if (isRepeated(start, end)) {
          IntStream.range(start, end)
              .forEach(slot -> addedWatts[slot] -= computeRepeatedWatts(slot));
        }
        start = end;
      }
    }
  }

  private boolean isRepeated(int start, int end) {
    long oldDistance = 0;
    long newDistance = 0;
    long changeSum = 0;
    boolean exports = false;
    for (int slot = start; slot < end; slot++) {
      oldDistance += Math.abs(planWatts[slot] - includedWatts[slot]);
      newDistance += Math.abs(planWatts[slot] - includedWatts[slot] - changeWatts[slot]);
      changeSum += Math.abs(changeWatts[slot]);
      exports |= includedWatts[slot] + Math.min(0, changeWatts[slot]) < 0;
    }
    // Any other rise may be a load, which must not be lost.
    boolean isForecast =
        changeWatts[start] < 0
            ? isNamed || exports
            : isNamed && exports && end == changeWatts.length;
    // A much larger difference is a load of the plans themselves.
    return isForecast && newDistance < Math.min(oldDistance, changeSum);
  }

  private int computeRepeatedWatts(int slot) {
    int change = changeWatts[slot];
    return Math.max(
        Math.min(0, change), Math.min(Math.max(0, change), planWatts[slot] - includedWatts[slot]));
  }
}
