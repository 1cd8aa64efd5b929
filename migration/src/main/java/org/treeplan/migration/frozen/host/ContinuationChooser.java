package org.treeplan.migration.frozen.host;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * Chooses among the candidates that continue what a home has done. If none does so exactly, it
 * chooses among the nearest.
 *
 * @param served the record of what the home was told, which precedes the derived loads
 * @param atSubmission the load that was fixed when {@code plans} became the latest
 * @param atRound the load that was fixed when the round came into force
 */
record ContinuationChooser(
    PlanSet plans,
    ServedPlan served,
    PlanSetpoints setpoints,
    FixedLoad atSubmission,
    FixedLoad atRound) {
  int chooseDefault() {
    return choosePlan(plans.getDefaultIndex());
  }

  /** Returns {@code preferredIndex} if it continues the load, and else the nearest that does. */
  int choosePlan(int preferredIndex) {
    return chooseNearest(plans.getWatts(preferredIndex), getDefaultWatts(plans), preferredIndex);
  }

  /**
   * Returns the candidate whose shift from the default plan is nearest to that of {@code
   * committed}. A backup has no default plan, so its load is compared instead.
   */
  int chooseNearest(Selection committed) {
    return chooseNearest(
        committed.watts(), getDefaultWatts(committed.plans().orElse(plans)), committed.planIndex());
  }

  private int chooseNearest(int[] watts, int[] defaultWatts, int preferredIndex) {
    Map<Integer, Long> differenceCounts = new HashMap<>();
    return IntStream.concat(
            IntStream.of(preferredIndex, plans.getDefaultIndex()),
            IntStream.range(0, plans.getPlanCount()))
        .filter(index -> index < plans.getPlanCount())
        .boxed()
        .min(
            compareByLoads()
                .thenComparing(compareByDistance(served.toFixedLoad()))
                .thenComparingLong(
                    index ->
                        differenceCounts.computeIfAbsent(
                            index, unused -> setpoints.countDifferences(index, served)))
                .thenComparing(compareByDistance(atSubmission))
                .thenComparing(compareByDistance(atRound))
                .thenComparingDouble(index -> computeShiftDistance(index, watts, defaultWatts)))
        .orElseThrow();
  }

  /** If no candidate has the served power, their forecast differs, so the named loads decide. */
  private Comparator<Integer> compareByLoads() {
    FixedLoad elapsed = served.toFixedLoad();
    long[] distances = new long[plans.getPlanCount()];
    long[] roundDistances = new long[distances.length];
    if (IntStream.range(0, distances.length)
        .allMatch(index -> elapsed.computeDistanceWatts(plans.getWatts(index)) > 0)) {
      var fixed = new FixedLoad(served.watts(), served.elapsedSlotCount(), atRound.nextDaySlot());
      for (int index = 0; index < distances.length; index++) {
        LoadChanges loads = setpoints.compareLoads(index, served);
        distances[index] = loads.computeDistanceWatts(fixed);
        roundDistances[index] = loads.computeDistanceWatts(atRound);
      }
    }
    return Comparator.<Integer>comparingLong(index -> distances[index])
        .thenComparingLong(index -> roundDistances[index]);
  }

  private Comparator<Integer> compareByDistance(FixedLoad load) {
    return Comparator.comparingLong(index -> load.computeDistanceWatts(plans.getWatts(index)));
  }

  /** Returns the squared distance between the shifts of plan {@code index} and of {@code watts}. */
  private double computeShiftDistance(int index, int[] watts, int[] defaultWatts) {
    double sum = 0;
    for (int slot = 0; slot < plans.getSlotCount(); slot++) {
      double difference = plans.getWatts(index)[slot] - getDefaultWatts(plans)[slot];
      if (slot < Math.min(watts.length, defaultWatts.length)) {
        difference -= watts[slot] - defaultWatts[slot];
      }
      sum += difference * difference;
    }
    return sum;
  }

  private static int[] getDefaultWatts(PlanSet set) {
    return set.getWatts(set.getDefaultIndex());
  }
}
