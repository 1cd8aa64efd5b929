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
   * At this damping the largest sites move. A descent starts there, and so does the retry of a
   * missed limit.
   */
  private static final double MIN_DAMPING = 4.3;

  /**
   * A refinement that approves by price overshoots, and so can miss a tight limit. One that
   * approves strictly can stay in a local optimum. So after a missed limit they alternate.
   *
   * @param poolCount the homes that can move, divided by {@code minMovers}
   */
  static Gains create(
      Schedule schedule, boolean isAmendment, int missedCycleCount, double poolCount) {
    double size = Math.min(1, poolCount / FULL_POOL_COUNT);
    if (schedule.phase() == Schedule.Phase.DESCENT) {
      return createDescent(StrictMath.pow(schedule.share(), 0.8), size);
    }
    // An amendment starts strictly, so that it moves few homes.
    boolean movesFew = isAmendment && missedCycleCount == 0;
    return createRefinement(
        schedule.share(), size, movesFew || missedCycleCount % 2 == 1, movesFew);
  }

  private static Gains createDescent(double share, double size) {
    return new Gains(
        /* priceNoise= */ interpolate(share, 1.4, 0.082) / Math.sqrt(size),
        /* noise= */ interpolate(share, 0.085, 0.37),
        /* threshold= */ interpolate(share, 0.63, 1.2),
        /* damping= */ interpolate(share, MIN_DAMPING, 125) * Math.sqrt(size),
        /* inheritedPlanPrice= */ 0,
        /* approvalSmoothing= */ interpolate(share, 0.25, 0.00013) / size,
        /* comfortShare= */ 0.01,
        /* stepGain= */ 7.6,
        /* ridge= */ 0.14);
  }

  private static Gains createRefinement(
      double share, double size, boolean isStrict, boolean movesFew) {
    double root = Math.sqrt(size);
    return new Gains(
        /* priceNoise= */ 0,
        /* noise= */ interpolate(share, 0.016, 0.17) / root,
        /* threshold= */ isStrict
            ? interpolate(share, 0.37, 0.013) * root
            : interpolate(share, 0.021, 0.0032),
        /* damping= */ StrictMath.pow(size, 0.35)
            * (isStrict
                ? interpolate(share, movesFew ? 650 : MIN_DAMPING, 1500)
                : interpolate(share, 40 * root, 19000)),
        /* inheritedPlanPrice= */ movesFew ? interpolate(share, 3, 0.2) : 0,
        /* approvalSmoothing= */ isStrict
            ? interpolate(share, 0.005, 0.0004)
            : interpolate(share, 2.6 / root, 0.0004 * root),
        /* comfortShare= */ interpolate(share, 0.014, 0.0055),
        /* stepGain= */ isStrict
            ? interpolate(share, 0.3, 7.5)
            : interpolate(share, 0.61, 0.3) * root,
        /* ridge= */ 0.015);
  }

  private static double interpolate(double share, double start, double end) {
    return start * StrictMath.pow(end / start, share);
  }
}
