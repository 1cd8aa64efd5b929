package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.OptionalDouble;

/**
 * A global cost: the exact value that the ledger checks, and a smooth surrogate for the search.
 * Implementations are immutable and deterministic.
 */
public interface CostFunction {
  /** Adds a cost function through {@link java.util.ServiceLoader}. */
  interface Provider {
    String getName();

    /** Throws {@link IllegalArgumentException} if {@code curve}, which may be empty, is invalid. */
    CostFunction createFunction(long[] curve);
  }

  /** Returns the exact cost of a total with one value per slot. */
  BigInteger computeExact(long[] watts);

  /**
   * Returns the surrogate at {@code watts}, in the unit of {@link #computeExact}, and writes its
   * gradient to {@code prices}.
   *
   * @param smoothing in watts; ignored by a cost that is already smooth
   */
  double computeSurrogate(double[] watts, double smoothing, double[] prices);

  /** Returns {@link #computeExact} in floating point. */
  default double computeValue(double[] watts) {
    return computeSurrogate(watts, 0, new double[watts.length]);
  }

  /**
   * For a cost that is not convex, returns its minimum over all totals of {@code slotCount} slots.
   * Its gradient gives no lower bound, so only a result near that minimum is optimal.
   */
  default OptionalDouble findNonconvexMinimum(int slotCount) {
    return OptionalDouble.empty();
  }

  /** Returns the exact cost that is reported as 1 if power has a unit of {@code unitWatts}. */
  double getScale(int slotCount, double unitWatts);

  /**
   * Returns whether this is the peak, which has a multiplier, a certificate and a comfort phase.
   */
  default boolean isPeak() {
    return false;
  }

  /** For a peak, returns the gradient that is nearest to {@code prices}, which it may overwrite. */
  default double[] projectPeakPrices(double[] prices) {
    return PeakCost.projectOnSimplex(prices, 0, prices.length, 1);
  }
}
