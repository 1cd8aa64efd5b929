package org.treeplan.core.search;

import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Vectors;

/** The global cost in a refinement: a {@link SoftMaximum} for a peak, and otherwise itself. */
final class SoftCost extends SoftTerm {
  private static final double MULTIPLIER_LOG_RANGE = 4.2;

  /** {@link #gradientShare} at a {@link RefinementGains#width} of 1. */
  private static final double SMOOTH_SHARE = 0.37;

  /** The multipliers of a smooth cost are the moving average of its gradient, at this rate. */
  private static final double SMOOTH_RATE = 0.055;

  /** Homes see this multiple of a smooth cost's curvature. */
  private static final double DAMPING_FACTOR = 0.65;

  private final CostFunction function;

  /** Weighted local terms must be compared with the exact cost. */
  private final boolean hasWeights;

  private final SoftMaximum maximum;
  private double damping;
  private boolean isExact;

  /** A smooth cost is priced this share of the way from its multipliers to its gradient. */
  private double gradientShare = 1;

  private double[] multipliers;

  SoftCost(SearchProblem problem, int slotCount) {
    super(problem.listAllZones(), slotCount);
    function = problem.getCostFunction();
    hasWeights = !problem.getObjective().weights().isZero();
    maximum = new SoftMaximum(function, slotCount);
    multipliers = new double[slotCount];
  }

  /** Continues from prices that another phase or another root has found. */
  void setMultipliers(double[] averagePrices) {
    maximum.setMultipliers(averagePrices);
    maximum.normalizeMultipliers(MULTIPLIER_LOG_RANGE);
  }

  /** Sets whether a smooth cost has its plain gradient, as it must to reach an exact optimum. */
  void setExact(boolean newValue) {
    isExact = newValue;
  }

  /** Returns the price per squared watt of a change; 0 for a peak, which has a width instead. */
  double getDamping() {
    return damping;
  }

  @Override
  void updatePrices(double[] watts, RefinementGains gains, Scales scales) {
    if (function.isPeak()) {
      widthWatts = gains.computeWidthWatts(scales);
      approvalWidthWatts = gains.computeApprovalWidthWatts(widthWatts, scales);
      prices = maximum.computePrices(watts, widthWatts);
    } else {
      SmoothTerm term = SmoothTerm.create(function, watts, scales.noiseWatts());
      approvalWidthWatts = scales.noiseWatts();
      gradientShare =
          term.curvature() == 0 || hasWeights || isExact
              ? 1
              : Math.min(1, SMOOTH_SHARE / Math.sqrt(gains.width()));
      prices = Vectors.interpolate(multipliers, term.gradient(), gradientShare);
      damping = DAMPING_FACTOR * gradientShare * term.curvature();
    }
  }

  @Override
  public double computeValue(double[] watts) {
    return function.isPeak()
        ? maximum.computeValue(watts, approvalWidthWatts)
        : gradientShare
                * function.computeSurrogate(watts, approvalWidthWatts, new double[watts.length])
            + (1 - gradientShare) * Vectors.computeDot(multipliers, watts);
  }

  @Override
  void updateMultipliers(double[] watts, double[] rejectedWatts, RefinementGains gains) {
    if (function.isPeak()) {
      maximum.raiseMultipliers(gains.computeRises(watts, rejectedWatts, widthWatts));
      maximum.normalizeMultipliers(MULTIPLIER_LOG_RANGE);
    } else {
      multipliers =
          Vectors.interpolate(multipliers, prices, Math.min(1, SMOOTH_RATE / gradientShare));
    }
  }
}
