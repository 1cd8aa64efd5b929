package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The part of a {@link CarryOver} that a day's plans already have, because they have moved,
 * cancelled or added the same load.
 *
 * @param instructedLoads the setpoints of the previous day's instruction for which this holds
 * @param movedLoads the devices whose whole change one of the plans has. A plan that has removed
 *     such a load keeps its own time for it
 */
record RepeatedChanges(
    Optional<String> instructedLoads, List<String> movedLoads, List<RepeatedPower> powers) {
  /**
   * The power, by slot, that is not added to the submitted plan {@code planIndex}. A negative value
   * is power that only this plan lacks.
   */
  record RepeatedPower(int planIndex, int[] watts) {}

  /** Returns the rows of {@code wattsByPlan} that are not 0 throughout. */
  static List<RepeatedPower> listPowers(int[][] wattsByPlan) {
    return IntStream.range(0, wattsByPlan.length)
        .filter(index -> Arrays.stream(wattsByPlan[index]).anyMatch(value -> value != 0))
        .mapToObj(index -> new RepeatedPower(index, wattsByPlan[index]))
        .toList();
  }

  /** Returns these changes for plans that each also lack their row of {@code missingWatts}. */
  RepeatedChanges addMissingWatts(int[][] missingWatts) {
    int[][] watts = new int[missingWatts.length][];
    Arrays.setAll(
        watts,
        index ->
            Arrays.stream(subtractFrom(missingWatts[index], index)).map(value -> -value).toArray());
    return new RepeatedChanges(instructedLoads, movedLoads, listPowers(watts));
  }

  /** Returns {@code addedWatts} without what the submitted plan {@code planIndex} already has. */
  int[] subtractFrom(int[] addedWatts, int planIndex) {
    for (RepeatedPower power : powers) {
      if (power.planIndex() == planIndex) {
        int[] rest = Arrays.copyOf(addedWatts, Math.max(addedWatts.length, power.watts().length));
        IntStream.range(0, power.watts().length).forEach(slot -> rest[slot] -= power.watts()[slot]);
        return rest;
      }
    }
    return addedWatts;
  }
}
