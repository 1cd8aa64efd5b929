package org.treeplan.core.optimize;

import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;

/**
 * What a change of local costs is worth, in the unit of the prices. Local costs are in millionths.
 *
 * @param comfortPrice per millionth
 * @param weightedPrice per unit of {@link Weights#computeLocalTerms}
 * @param mean of the working local costs, at which the unfairness is linearized
 * @param deviation their standard deviation; 0 to ignore the unfairness
 */
public record LocalCostPrices(
    float comfortPrice, float weightedPrice, float mean, float deviation) {
  public static final LocalCostPrices NONE = new LocalCostPrices(0, 0, 0, 0);

  /** Returns the price of changes of the summed local cost and of its summed square. */
  public double computePrice(Weights weights, double costChange, double squareChange) {
    double price = comfortPrice * costChange;
    if (weights.isZero()) {
      return price;
    }
    double unfairnessChange =
        deviation == 0
            ? 0
            : (squareChange * Aggregate.LOCAL_COST_SCALE / 2 - mean * costChange) / deviation;
    return price
        + weightedPrice
            * weights.weighLocalTerms(unfairnessChange, costChange)
            / ((double) weights.agentCount() * Aggregate.LOCAL_COST_SCALE);
  }

  LocalCostPrices multiplyPrices(double factor) {
    return new LocalCostPrices(
        (float) (factor * comfortPrice), (float) (factor * weightedPrice), mean, deviation);
  }
}
