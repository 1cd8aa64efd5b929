package org.treeplan.core.search;

import org.treeplan.core.optimize.RateRule;
import org.treeplan.core.optimize.Vectors;

/**
 * The gains of one {@link SoftTerm} in one iteration. A refinement starts wide, so that the prices
 * converge, and ends narrow, so that single slots are leveled. The values were fitted, and none is
 * sharp (journal/1800-curved-prices.md).
 *
 * @param width of a {@link SoftMaximum}, in deviations of the proposals' sum
 * @param approvalWidth relative to that, for a single proposal
 * @param multiplierRate the rise of a multiplier's logarithm per width of excess
 * @param rejectedRate the same for the rejected proposals, which would otherwise be repeated
 * @param selectivity the price of a typical move, in temperatures of the {@link RateRule}
 * @param sizeExponent see {@link RateRule}
 * @param moverShare of the homes below the term that should move
 */
record RefinementGains(
    double width,
    double approvalWidth,
    double multiplierRate,
    double rejectedRate,
    double selectivity,
    double sizeExponent,
    double moverShare) {
  /** The values at the start and at the end of a refinement, for each of {@link #HOME_COUNTS}. */
  private static final class Gain {
    private final double[] values;

    Gain(double... values) {
      this.values = values;
    }

    /** Interpolates geometrically in {@code share} and in {@code homeCount}. */
    double computeValue(double share, int homeCount) {
      int lower = homeCount < HOME_COUNTS[1] ? 0 : 1;
      double position =
          StrictMath.log(homeCount / HOME_COUNTS[lower])
              / StrictMath.log(HOME_COUNTS[lower + 1] / HOME_COUNTS[lower]);
      return Vectors.interpolateGeometrically(
          computeColumn(lower, share),
          computeColumn(lower + 1, share),
          Math.max(0, Math.min(1, position)));
    }

    private double computeColumn(int column, double share) {
      return Vectors.interpolateGeometrically(values[2 * column], values[2 * column + 1], share);
    }
  }

  private static final double[] HOME_COUNTS = {120, 3000, 40_000};
  private static final Gain WIDTH = new Gain(38, 6, 100, 1.1, 490, 2.7);
  private static final Gain APPROVAL_WIDTH = new Gain(1.1, 0.15, 0.74, 0.1, 0.7, 0.097);
  private static final Gain MULTIPLIER_RATE = new Gain(2.6, 0.053, 4.7, 0.099, 2.5, 0.053);
  private static final Gain SELECTIVITY = new Gain(54, 65, 280, 42, 720, 85);
  private static final Gain SIZE_EXPONENT = new Gain(0.74, 5.7, 0.52, 4, 0.22, 1.7);
  private static final Gain MOVER_SHARE = new Gain(1.4, 0.041, 0.41, 0.038, 0.19, 0.043);
  private static final double REJECTED_RATE = 0.1;

  /** The limit of a node of up to this many homes has the following constant gains. */
  private static final double SMALL_NODE_HOME_COUNT = 130;

  private static final double SMALL_NODE_WIDTH = 4.3;
  private static final double SMALL_NODE_APPROVAL_WIDTH = 0.9;
  private static final double SMALL_NODE_MULTIPLIER_RATE = 0.058;
  private static final double SMALL_NODE_SELECTIVITY = 20;
  private static final double SMALL_NODE_SIZE_EXPONENT = 1.1;
  private static final double LIMIT_REJECTED_RATE = 0.081;

  /** Over this range of the home count's logarithm, they move this far toward the cost's. */
  private static final double LARGE_NODE_LOG_RANGE = 3.1;

  private static final double LARGE_NODE_BLEND = 0.49;
  private static final double AMENDMENT_BLEND = 0.4;

  /** The share of the homes that move, per share of the load that a limit must lose. */
  private static final double MOVERS_PER_EXCESS = 0.78;

  private static final double AMENDMENT_MOVERS_PER_EXCESS = 0.52;

  /** An amendment prefers few large moves to many small ones. */
  private static final double AMENDMENT_SIZE_EXPONENT = 0.46;

  /** Added to every width, in mean loads of a home. */
  private static final double MIN_WIDTH = 0.2;

  /** More proposals can level a total more finely, by this power of their number. */
  private static final double POOL_COUNT_EXPONENT = 0.26;

  /** Returns the gains after {@code share} of a refinement. */
  static RefinementGains createForCost(double share, int homeCount) {

    return new RefinementGains(
        WIDTH.computeValue(share, homeCount),
        APPROVAL_WIDTH.computeValue(share, homeCount),
        MULTIPLIER_RATE.computeValue(share, homeCount),
        REJECTED_RATE,
        SELECTIVITY.computeValue(share, homeCount),
        SIZE_EXPONENT.computeValue(share, homeCount),
        MOVER_SHARE.computeValue(share, homeCount));
  }

  /** {@code movesFew} says whether this is an amendment that has not yet missed the limit. */
  static RefinementGains createForLimit(double share, SoftLimit limit, boolean movesFew) {
    RefinementGains large = createForCost(share, limit.getHomeCount());
    double logCount = StrictMath.log(limit.getHomeCount() / SMALL_NODE_HOME_COUNT);
    double blend =
        (movesFew ? AMENDMENT_BLEND : LARGE_NODE_BLEND)
            * Math.max(0, Math.min(1, logCount / LARGE_NODE_LOG_RANGE));
    return new RefinementGains(
        Vectors.interpolateGeometrically(SMALL_NODE_WIDTH, large.width, blend),
        Vectors.interpolateGeometrically(SMALL_NODE_APPROVAL_WIDTH, large.approvalWidth, blend),
        Vectors.interpolateGeometrically(SMALL_NODE_MULTIPLIER_RATE, large.multiplierRate, blend),
        LIMIT_REJECTED_RATE,
        Vectors.interpolateGeometrically(SMALL_NODE_SELECTIVITY, large.selectivity, blend),
        movesFew
            ? AMENDMENT_SIZE_EXPONENT
            : Vectors.interpolateGeometrically(SMALL_NODE_SIZE_EXPONENT, large.sizeExponent, blend),
        (movesFew ? AMENDMENT_MOVERS_PER_EXCESS : MOVERS_PER_EXCESS)
            * limit.computeRemovableShare());
  }

  RefinementGains multiplyWidth(double factor) {
    return new RefinementGains(
        factor * width,
        approvalWidth,
        multiplierRate,
        rejectedRate,
        selectivity,
        sizeExponent,
        moverShare);
  }

  double computeWidthWatts(SoftTerm.Scales scales) {
    return Vectors.roundCoarsely(width * scales.noiseWatts() + MIN_WIDTH * scales.homeWatts());
  }

  double computeApprovalWidthWatts(double widthWatts, SoftTerm.Scales scales) {
    return widthWatts * approvalWidth / StrictMath.pow(scales.poolCount(), POOL_COUNT_EXPONENT);
  }

  /** Returns the rise of the multipliers' logarithms. */
  double[] computeRises(double[] watts, double[] rejectedWatts, double widthWatts) {
    return Vectors.createVector(
        watts.length,
        index ->
            (multiplierRate * watts[index] + rejectedRate * rejectedWatts[index]) / widthWatts);
  }
}
