package org.treeplan.core.optimize;

import java.util.function.Function;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;

/** A member's choice in plain I-EPOS, which evaluates the objective itself instead of prices. */
public final class ClassicChooser {

  private ClassicChooser() {}

  static MemberChooser create(PlanSet plans, Objective objective) {
    return (signal, workingIndex, inheritedIndex, privateRandomSeed, statistics) -> {
      long[] otherTotal = signal.total().clone();
      plans.addTo(otherTotal, workingIndex, -1);
      statistics[0] = 0;
      return choosePlan(objective, plans, otherTotal, workingIndex);
    };
  }

  /** Returns the best plan to add to {@code otherTotal}; the lowest index wins a tie. */
  public static int choosePlan(Objective objective, PlanSet plans, long[] otherTotal) {
    return choosePlan(objective, plans, otherTotal, plans.getDefaultIndex());
  }

  private static int choosePlan(
      Objective objective, PlanSet plans, long[] otherTotal, int workingIndex) {
    Function<long[], ApproximateCost> computeCost =
        ApproximateCost.createFunction(
            objective.withWeights(objective.weights().applyOwnBeta(plans.getBeta())));
    int bestIndex = 0;
    ApproximateCost bestCost = null;
    for (int index = 0; index < plans.getPlanCount(); index++) {
      if (plans.refusesHigherLocalCost()
          && plans.getLocalCost(index) > plans.getLocalCost(workingIndex)) {
        continue;
      }
      long[] total = otherTotal.clone();
      plans.addTo(total, index, 1);
      ApproximateCost value = computeCost.apply(total);
      if (bestCost == null || value.compareTo(bestCost) < 0) {
        bestCost = value;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
