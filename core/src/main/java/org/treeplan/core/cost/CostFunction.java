package org.treeplan.core.cost;

import java.math.BigInteger;

/** A global cost: the exact value that the ledger checks, and a smooth surrogate for the search. */
public interface CostFunction {
  /** Returns the exact cost of a total with one value per slot. */
  BigInteger computeExact(long[] watts);

  /**
   * Returns the surrogate at {@code watts} and writes its gradient to {@code prices}. The search
   * does not depend on the surrogate's unit.
   *
   * @param smoothing in watts; ignored by a cost that is already smooth
   */
  double computeSurrogate(double[] watts, double smoothing, double[] prices);

  /**
   * Returns whether this is the peak, which has a multiplier, a certificate and a comfort phase.
   */
  default boolean isPeak() {
    return false;
  }
}
