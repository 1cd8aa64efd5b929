package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;

/**
 * Chooses a plan for a home whose plans a run does not count. Such homes cannot coordinate, so each
 * assumes that a random number of homes makes the same change. See journal/0182-recommendations.md.
 */
public final class RecommendationChooser {
  /** The surrogate's temperature, as a share of the total's largest magnitude. */
  private static final double SMOOTHING_SHARE = 0.05;

  /** A smaller reduction of the peak is an artifact of the smoothing. */
  private static final double MIN_PEAK_GAIN_WATTS = 1;

  private RecommendationChooser() {}

  private static double computeSmoothing(long[] totalWatts) {
    return 1 + SMOOTHING_SHARE * Arrays.stream(totalWatts).map(Math::abs).max().orElse(0);
  }

  /**
   * Returns a plan index: the default plan's, unless another lowers the cost of {@code totalWatts}.
   */
  public static int choosePlan(
      Objective objective, PlanSet plans, long[] totalWatts, long privateRandomSeed) {
    SplittableRandom random = new SplittableRandom(privateRandomSeed);
    Weights weights = objective.weights().applyOwnBeta(plans.getBeta());
    long homeCount = Math.round(StrictMath.pow(weights.agentCount(), random.nextDouble()));
    CostFunction function = objective.getCostFunction();
    // At a flat peak every increase counts, but a decrease only if other homes lower the other
    // slots.
    double decreaseWeight = function.isPeak() ? random.nextDouble() : 1;
    double smoothing = computeSmoothing(totalWatts);
    // One home's effect on the unfairness depends on the others' local costs, which are unknown.
    double localCostPrice =
        function.getScale(totalWatts.length, weights.unitWatts())
            * new Weights(0, weights.beta(), weights.unitWatts(), weights.agentCount())
                .computeLocalTerms(1, 0);
    int defaultIndex = plans.getDefaultIndex();
    double[] costs = new double[plans.getPlanCount()];
    long[] violations = new long[costs.length];
    for (int index = 0; index < costs.length; index++) {
      long[] total = Arrays.copyOf(totalWatts, Aggregate.getWidth(totalWatts.length));
      for (int slot = 0; slot < totalWatts.length; slot++) {
        long change =
            homeCount * (plans.getWatts(index)[slot] - plans.getWatts(defaultIndex)[slot]);
        total[slot] += change > 0 ? change : (long) (decreaseWeight * change);
      }
      double[] watts = Arrays.stream(total, 0, totalWatts.length).asDoubleStream().toArray();
      violations[index] = objective.limits().computeViolationWatts(total);
      costs[index] =
          function.computeSurrogate(watts, smoothing, new double[watts.length]) / homeCount
              + localCostPrice * plans.getLocalCost(index);
    }
    double maxCost = costs[defaultIndex] - (function.isPeak() ? MIN_PEAK_GAIN_WATTS : 0);
    return IntStream.range(0, costs.length)
        .filter(index -> costs[index] < maxCost && violations[index] <= violations[defaultIndex])
        .filter(
            index ->
                !plans.refusesHigherLocalCost()
                    || plans.getLocalCost(index) <= plans.getLocalCost(defaultIndex))
        .boxed()
        .min(Comparator.comparingDouble(index -> costs[index]))
        .orElse(defaultIndex);
  }
}
