package org.treeplan.core.search;

import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.LocalCostPrices;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;

/** Prices the local costs. It rounds what it publishes, because that follows the working total. */
record LocalCostPricer(SearchProblem problem, long initialLocalCost) {
  /** The mean is rounded to the deviation divided by this. */
  private static final double MEAN_STEPS_PER_DEVIATION = 16;

  /**
   * The summed local cost of {@code total} is worth {@code comfortValue}, if the run has comfort.
   * {@code weightShare} scales the weighted local terms.
   */
  LocalCostPrices createPrices(
      long[] total, double comfortValue, double weightShare, boolean pricesUnfairness) {
    Weights weights = problem.getObjective().weights();
    CostFunction function = problem.getObjective().getCostFunction();
    double sum = (double) Aggregate.getLocalCost(total);
    float comfortPrice = (float) computeComfortPrice(sum, comfortValue);
    float weightedPrice =
        (float)
            (weightShare * function.getScale(Aggregate.getSlotCount(total), weights.unitWatts()));
    // The slope of the unfairness is infinite where all local costs are equal, as at the start.
    if (weights.alpha() == 0 || !pricesUnfairness) {
      return new LocalCostPrices(comfortPrice, weightedPrice, 0, 0);
    }
    double mean = sum / weights.agentCount();
    double meanSquare =
        Aggregate.getSquaredLocalCost(total) * Aggregate.LOCAL_COST_SCALE / weights.agentCount();
    double deviation = Vectors.roundCoarsely(1 + Math.sqrt(Math.max(0, meanSquare - mean * mean)));
    double meanStep = deviation / MEAN_STEPS_PER_DEVIATION;
    return new LocalCostPrices(
        comfortPrice,
        weightedPrice,
        (float) (Math.rint(mean / meanStep) * meanStep),
        (float) deviation);
  }

  /** Returns the prices of a run without weights, in which homes may still have their own. */
  LocalCostPrices createUnweightedPrices(double comfortPrice, int slotCount) {
    double unitWatts = problem.getObjective().weights().unitWatts();
    double scale = problem.getObjective().getCostFunction().getScale(slotCount, unitWatts);
    return new LocalCostPrices((float) comfortPrice, (float) scale, 0, 0);
  }

  /** Returns the price at which {@code localCostSum} is worth {@code comfortValue}, or 0. */
  double computeComfortPrice(double localCostSum, double comfortValue) {
    // The change of the local cost limits the price where costs of both signs add up to about 0.
    double costScale =
        Math.max(Math.abs(localCostSum), Math.abs(localCostSum - (double) initialLocalCost));
    boolean hasComfort =
        problem.settings().comfortPhase()
            && problem.getObjective().getCostFunction().isPeak()
            && problem.getObjective().weights().isZero()
            && !problem.isAmendment()
            && costScale > 0;
    return hasComfort ? Vectors.roundCoarsely(comfortValue / costScale) : 0;
  }
}
