package org.treeplan.testkit.field;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;

/**
 * Scores a run so that leaving a home out earns nothing. A connected home that is not counted at
 * one of its final plans is scored at its default plan, and stays free in the bound.
 *
 * @param isFixed selects the homes that the faults have kept from moving
 */
record FieldScore(List<PlanSet> plans, IntPredicate isFixed) {
  private static final double TARGET_GAP = 0.01;

  /** What each home is counted at in one round. The plan index of a standard profile is -1. */
  record Assignment(IntUnaryOperator planIndexes, int[][] watts) {}

  /** Times are in seconds from the run's start, and {@code commitSeconds} has one per round. */
  Map<String, Number> computeFigures(
      double[] commitSeconds, double lastArrivalSeconds, IntFunction<Assignment> loadRound) {
    Assignment last = loadRound.apply(commitSeconds.length - 1);
    double bound =
        PeakBound.computeBound(
            streamAgents()
                .mapToObj(
                    agent ->
                        isFixed.test(agent)
                            ? new int[][] {last.watts()[agent]}
                            : Workload.listWatts(plans.get(agent)))
                .toList());
    long defaultPeak = computePeak(this::getDefaultWatts);
    ToDoubleFunction<Assignment> computeGap =
        round ->
            (computePeak(
                        agent ->
                            isFixed.test(agent) || isCounted(round, agent)
                                ? round.watts()[agent]
                                : getDefaultWatts(agent))
                    - bound)
                / (defaultPeak - bound);
    double gap = computeGap.applyAsDouble(last);
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("gap_percent", (float) (100 * gap));
    if (gap <= TARGET_GAP) {
      figures.put(
          "time_to_1_percent_s",
          computeTimeToTarget(
              commitSeconds,
              Math.max(commitSeconds[0], lastArrivalSeconds),
              round -> computeGap.applyAsDouble(loadRound.apply(round)) <= TARGET_GAP));
    }
    int[] uncounted =
        streamAgents().filter(agent -> !isFixed.test(agent) && !isCounted(last, agent)).toArray();
    long unjoinedCount =
        Arrays.stream(uncounted).filter(agent -> last.planIndexes().applyAsInt(agent) < 0).count();
    figures.put("unjoined", unjoinedCount);
    figures.put("unrevised", uncounted.length - unjoinedCount);
    figures.put("bound_watts", (long) bound);
    figures.put("committed_peak_watts", computePeak(agent -> last.watts()[agent]));
    figures.put(
        "followed_peak_watts",
        computePeak(
            agent -> isCounted(last, agent) ? last.watts()[agent] : getDefaultWatts(agent)));
    figures.put("round_0_s", (float) commitSeconds[0]);
    return figures;
  }

  /**
   * Bisects, because loading a round queries every home. Where the gap rises, the result can only
   * be too late.
   */
  private static float computeTimeToTarget(
      double[] commitSeconds, double originSeconds, IntPredicate isWithinTarget) {
    int low =
        (int) Arrays.stream(commitSeconds).filter(seconds -> seconds <= originSeconds).count() - 1;
    int high = commitSeconds.length - 1;
    while (low < high) {
      int middle = (low + high) / 2;
      if (isWithinTarget.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return (float) Math.max(0, commitSeconds[high] - originSeconds);
  }

  private boolean isCounted(Assignment round, int agent) {
    int index = round.planIndexes().applyAsInt(agent);
    return index >= 0 && Arrays.equals(round.watts()[agent], plans.get(agent).getWatts(index));
  }

  private int[] getDefaultWatts(int agent) {
    return FieldConditions.getDefaultWatts(plans.get(agent));
  }

  private long computePeak(IntFunction<int[]> wattsByAgent) {
    long[] total = new long[plans.get(0).getSlotCount()];
    streamAgents()
        .mapToObj(wattsByAgent)
        .forEach(watts -> Arrays.setAll(total, slot -> total[slot] + watts[slot]));
    return Arrays.stream(total).max().orElseThrow();
  }

  private IntStream streamAgents() {
    return IntStream.range(0, plans.size());
  }
}
