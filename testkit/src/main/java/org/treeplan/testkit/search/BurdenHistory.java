package org.treeplan.testkit.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;

/** The results of the same plans on consecutive days, from {@link SearchModel}. */
public final class BurdenHistory {
  /** A measure of one day of one agent. */
  @FunctionalInterface
  public interface Metric {
    double computeValue(PlanSet plans, int planIndex);
  }

  public static final Metric MOVED = (plans, index) -> index == plans.getDefaultIndex() ? 0 : 1;

  private final List<PlanSet> plans;
  private final List<int[]> selectionsByDay = new ArrayList<>();
  private long peakSumWatts;

  /** Simulates {@code dayCount} days, each with its own tree seed. */
  public BurdenHistory(List<PlanSet> plans, double burdenWeight, int dayCount) {
    this.plans = plans;
    SearchSettings search = SearchSettings.create(Objective.of("peak"));
    double[] phases = new SplittableRandom(0).doubles(plans.size()).toArray();
    for (int day = 0; day < dayCount; day++) {
      TreeSettings tree =
          TreeSettings.create(
              TreeSettings.DEFAULT_FANOUT,
              TreeSettings.DEFAULT_COHORT_SIZE,
              TreeSettings.DEFAULT_MIN_MOVERS,
              day);
      double[] recentBurdens = computeMeans(Burden::computeBurden, Burden.RECENT_DAY_COUNT);
      List<PlanSet> candidates = new ArrayList<>(plans);
      for (int agent = 0; agent < plans.size(); agent++) {
        if (Burden.isRestDay(burdenWeight, recentBurdens[agent], phases[agent], day)) {
          candidates.set(agent, Burden.createRestingPlans(plans.get(agent)));
        }
      }
      var model = new SearchModel(candidates, plans.size(), search, tree);
      model.runUntilConverged();
      selectionsByDay.add(model.getCommittedSelections());
      peakSumWatts += Aggregate.getPeakWatts(model.getCommittedTotal());
    }
  }

  public double computeMeanPeakWatts() {
    return (double) peakSumWatts / selectionsByDay.size();
  }

  public double computeMean(Metric metric) {
    return streamMeans(metric).average().orElseThrow();
  }

  /** Returns the mean of the tenth of the agents whose {@code metric} is highest over all days. */
  public double computeWorstTenth(Metric metric) {
    return streamMeans(metric).sorted().skip(plans.size() * 9L / 10).average().orElseThrow();
  }

  /** Returns the share of the agents that had a burden on every day. */
  public double computeAlwaysBurdenedShare() {
    return (double)
            streamMeans((set, index) -> Math.signum(Burden.computeBurden(set, index)))
                .filter(share -> share == 1)
                .count()
        / plans.size();
  }

  private DoubleStream streamMeans(Metric metric) {
    return Arrays.stream(computeMeans(metric, selectionsByDay.size()));
  }

  /**
   * Returns each agent's mean over the last {@code dayCount} days. Days before the first count as
   * 0.
   */
  private double[] computeMeans(Metric metric, int dayCount) {
    List<int[]> days =
        selectionsByDay.subList(
            Math.max(0, selectionsByDay.size() - dayCount), selectionsByDay.size());
    return IntStream.range(0, plans.size())
        .mapToDouble(
            agent ->
                days.stream()
                        .mapToDouble(
                            selections -> metric.computeValue(plans.get(agent), selections[agent]))
                        .sum()
                    / dayCount)
        .toArray();
  }
}
