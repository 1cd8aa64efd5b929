package org.treeplan.core.cost;

import java.math.BigInteger;

/** A global cost: the exact value that the ledger checks, and a smooth surrogate for the search. */
public interface CostFunction {
  /** Returns the exact cost of a total with one value per slot. */
  BigInteger computeExact(long[] watts);

  /**
   * Returns the surrogate at {@code watts} and writes its gradient to {@code prices}. The surrogate
   * is in squared watts and scaled so that its curvature is at most 1.
   *
   * @param smoothing in watts; ignored by a cost that is already smooth
   */
  double computeSurrogate(double[] watts, double smoothing, double[] prices);

  /** Returns whether the surrogate has the minimizers of the cost without a multiplier. */
  default boolean isSmooth() {
    return true;
  }
}
