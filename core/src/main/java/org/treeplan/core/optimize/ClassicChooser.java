package org.treeplan.core.optimize;

import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;

/** A member's choice in plain I-EPOS, which evaluates the objective itself instead of prices. */
public final class ClassicChooser {

  private ClassicChooser() {}

  static MemberChooser.UnboundChooser createUnbound(Objective objective) {
    return plans ->
        (signal, workingIndex, privateRandomSeed, statistics) -> {
          long[] otherTotal = signal.total().clone();
          plans.addTo(otherTotal, workingIndex, -1);
          statistics[0] = 0;
          return choosePlan(objective, plans, otherTotal);
        };
  }

  /** Returns the best plan to add to {@code otherTotal}; the lowest index wins a tie. */
  public static int choosePlan(Objective objective, PlanSet plans, long[] otherTotal) {
    ApproximateCost cost =
        ApproximateCost.of(
            objective.withWeights(objective.weights().applyOwnBeta(plans.getBeta())));
    int bestIndex = 0;
    double bestCost = Double.POSITIVE_INFINITY;
    for (int index = 0; index < plans.getPlanCount(); index++) {
      long[] total = otherTotal.clone();
      plans.addTo(total, index, 1);
      double value = cost.computeCost(total);
      if (value < bestCost) {
        bestCost = value;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
