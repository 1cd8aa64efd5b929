package org.treeplan.core.search;

import org.treeplan.core.optimize.ChoiceRule;
import org.treeplan.core.optimize.Signal;

/**
 * The gains of one iteration. Each changes geometrically from the start of a phase to its end. A
 * price is relative to the mean price, and a load to {@link PriceState#scaleWatts}. They were
 * fitted (journal/0321-fitted-gains.md).
 *
 * @param priceNoise see {@link Signal}
 * @param noise see {@link ChoiceRule}, also for the next three
 * @param approvalSmoothing the change of a slot's load that doubles its price in an approval. The
 *     root approves by the prices if it is large, and by the exact cost if it is small
 * @param comfortShare the summed local cost is worth this share of the cost saved
 * @param stepGain multiplies the Newton step of the prices
 * @param ridge see {@link MoveCovariance#computeMatrix}
 */
record Gains(
    double priceNoise,
    double noise,
    double threshold,
    double damping,
    double inheritedPlanPrice,
    double approvalSmoothing,
    double comfortShare,
    double stepGain,
    double ridge) {
  /** With fewer possible pools, the root has fewer proposals and the total is coarser. */
  private static final double FULL_POOL_COUNT = 780;

  /**
   * @param movesFew whether homes should leave their inherited plans only for a large gain
   * @param poolCount the homes that can move, divided by {@code minMovers}
   */
  static Gains create(Schedule schedule, boolean movesFew, double poolCount) {
    double size = Math.min(1, poolCount / FULL_POOL_COUNT);
    return schedule.phase() == Schedule.Phase.DESCENT
        ? createDescent(StrictMath.pow(schedule.share(), 0.8), size)
        : createRefinement(schedule.share(), size, movesFew);
  }

  private static Gains createDescent(double share, double size) {
    return new Gains(
        /* priceNoise= */ interpolate(share, 1.4, 0.082) / Math.sqrt(size),
        /* noise= */ interpolate(share, 0.085, 0.37),
        /* threshold= */ interpolate(share, 0.63, 1.2),
        /* damping= */ interpolate(share, 4.3, 125) * Math.sqrt(size),
        /* inheritedPlanPrice= */ 0,
        /* approvalSmoothing= */ interpolate(share, 0.25, 0.00013) / size,
        /* comfortShare= */ 0.01,
        /* stepGain= */ 7.6,
        /* ridge= */ 0.14);
  }

  /** A home never returns to its inherited plan, so an amendment approves strictly throughout. */
  private static Gains createRefinement(double share, double size, boolean movesFew) {
    return new Gains(
        /* priceNoise= */ 0,
        /* noise= */ interpolate(share, 0.016, 0.17) / Math.sqrt(size),
        /* threshold= */ (movesFew
                ? interpolate(share, 0.37, 0.013)
                : interpolate(share, 0.021, 0.0032))
            * Math.sqrt(size),
        /* damping= */ (movesFew ? interpolate(share, 650, 1500) : interpolate(share, 40, 19000))
            * StrictMath.pow(size, 0.35),
        /* inheritedPlanPrice= */ movesFew ? interpolate(share, 3, 0.2) : 0,
        /* approvalSmoothing= */ movesFew
            ? interpolate(share, 0.005, 0.0004)
            : interpolate(share, 2.6, 0.0004),
        /* comfortShare= */ interpolate(share, 0.014, 0.0055),
        /* stepGain= */ movesFew ? interpolate(share, 0.3, 7.5) : interpolate(share, 0.61, 0.3),
        /* ridge= */ 0.015);
  }

  private static double interpolate(double share, double start, double end) {
    return start * StrictMath.pow(end / start, share);
  }
}
