package org.treeplan.core.optimize;

import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;

/** An objective as one floating-point number, in the unit of its exact global cost. */
record ApproximateCost(CostFunction function, Weights weights, Limits limits) {
  /** Exceeds every cost, so that a total within the limits is better than any other. */
  private static final double COST_PER_VIOLATION_WATT = 1e100;

  static ApproximateCost of(Objective objective) {
    return new ApproximateCost(
        objective.getCostFunction(), objective.weights(), objective.limits());
  }

  double computeCost(long[] aggregate) {
    return COST_PER_VIOLATION_WATT * limits.computeViolationWatts(aggregate)
        + function.computeValue(Vectors.convertWatts(aggregate))
        + getScale(Aggregate.getSlotCount(aggregate))
            * weights.computeLocalTerms(
                Aggregate.getLocalCost(aggregate), Aggregate.getSquaredLocalCost(aggregate));
  }

  /** Returns the cost of one unit of {@link Weights#computeLocalTerms}. */
  double getScale(int slotCount) {
    return function.getScale(slotCount, weights.unitWatts());
  }
}
