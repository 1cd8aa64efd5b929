package org.treeplan.core.search;

import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;

/**
 * The gains of one iteration of a descent. Each changes geometrically from its start to its end. A
 * price is relative to the mean price, and a load to {@link PriceState#scaleWatts}. They were
 * fitted (journal/0321-fitted-gains.md).
 *
 * @param priceNoise see {@link Signal}
 * @param noise see {@link ChoiceRule}, also for the next two
 * @param approvalSmoothing the change of a slot's load that doubles its price in an approval. The
 *     root approves by the prices if it is large, and by the exact cost if it is small
 */
record DescentGains(
    double priceNoise, double noise, double threshold, double damping, double approvalSmoothing) {
  /** With fewer possible pools, the root has fewer proposals and the total is coarser. */
  private static final double FULL_POOL_COUNT = 780;

  /** {@code poolCount} is the number of homes that can move, divided by {@code minMovers}. */
  static DescentGains create(double completedShare, double poolCount) {
    double size = Math.min(1, poolCount / FULL_POOL_COUNT);
    double share = StrictMath.pow(completedShare, 0.8);
    return new DescentGains(
        /* priceNoise= */ Vectors.interpolateGeometrically(1.4, 0.082, share) / Math.sqrt(size),
        /* noise= */ Vectors.interpolateGeometrically(0.085, 0.37, share),
        /* threshold= */ Vectors.interpolateGeometrically(0.63, 1.2, share),
        /* damping= */ Vectors.interpolateGeometrically(4.3, 125, share) * Math.sqrt(size),
        /* approvalSmoothing= */ Vectors.interpolateGeometrically(0.25, 0.00013, share) / size);
  }
}
