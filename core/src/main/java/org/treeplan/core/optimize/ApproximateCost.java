package org.treeplan.core.optimize;

import java.util.Comparator;
import java.util.function.Function;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;

/**
 * The cost of a total in floating point. It is compared like the exact cost, without the last term.
 *
 * @param value the global cost plus the weighted local terms, in the unit of the exact global cost
 */
public record ApproximateCost(long nodeViolationWatts, long limitViolationWatts, double value)
    implements Comparable<ApproximateCost> {
  private static final Comparator<ApproximateCost> ORDER =
      Comparator.comparingLong(ApproximateCost::nodeViolationWatts)
          .thenComparingLong(ApproximateCost::limitViolationWatts)
          .thenComparingDouble(ApproximateCost::value);

  /** Returns the function from an {@link Aggregate} to its cost without a grid. */
  public static Function<long[], ApproximateCost> createFunction(Objective objective) {
    CostFunction function = objective.getCostFunction();
    Weights weights = objective.weights();
    return total ->
        new ApproximateCost(
            0,
            objective.limits().computeViolationWatts(total),
            function.computeValue(Vectors.convertWatts(total))
                + function.getScale(Aggregate.getSlotCount(total), weights.unitWatts())
                    * weights.computeLocalTerms(
                        Aggregate.getLocalCost(total), Aggregate.getSquaredLocalCost(total)));
  }

  public double sumViolationWatts() {
    return (double) nodeViolationWatts + (double) limitViolationWatts;
  }

  public boolean meetsLimits() {
    return nodeViolationWatts == 0 && limitViolationWatts == 0;
  }

  @Override
  public int compareTo(ApproximateCost other) {
    return ORDER.compare(this, other);
  }
}
