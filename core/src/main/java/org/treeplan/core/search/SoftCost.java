package org.treeplan.core.search;

import java.util.BitSet;
import org.treeplan.core.cost.CostFunction;

/** The global cost in a refinement: a {@link SoftMaximum} for a peak, and otherwise itself. */
final class SoftCost implements SoftTerm {
  private static final double MULTIPLIER_LOG_RANGE = 4.2;

  private final CostFunction function;
  private final BitSet zones;
  private final SoftMaximum maximum;
  private double[] prices;
  private double widthWatts;
  private double approvalWidthWatts;
  private double damping;

  SoftCost(CostFunction function, BitSet zones, int slotCount) {
    this.function = function;
    this.zones = zones;
    maximum = new SoftMaximum(function, slotCount);
    prices = new double[slotCount];
  }

  /** Continues from prices that another phase or another root has found. */
  void setMultipliers(double[] averagePrices) {
    maximum.setMultipliers(averagePrices);
    maximum.normalizeMultipliers(MULTIPLIER_LOG_RANGE);
  }

  /** Returns the price per squared watt of a change; 0 for a peak, which has a width instead. */
  double getDamping() {
    return damping;
  }

  @Override
  public BitSet getZones() {
    return zones;
  }

  @Override
  public double[] getPrices() {
    return prices;
  }

  @Override
  public double getWidthWatts() {
    return widthWatts;
  }

  @Override
  public void updatePrices(double[] watts, RefinementGains gains, Scales scales) {
    if (function.isPeak()) {
      widthWatts = gains.computeWidthWatts(scales);
      approvalWidthWatts = gains.computeApprovalWidthWatts(widthWatts, scales);
      prices = maximum.computePrices(watts, widthWatts);
    } else {
      SmoothTerm term = SmoothTerm.create(function, watts, scales.noiseWatts());
      approvalWidthWatts = scales.noiseWatts();
      prices = term.gradient();
      damping = term.curvature();
    }
  }

  @Override
  public double computeValue(double[] watts) {
    return function.isPeak()
        ? maximum.computeValue(watts, approvalWidthWatts)
        : function.computeSurrogate(watts, approvalWidthWatts, new double[watts.length]);
  }

  @Override
  public void updateMultipliers(double[] watts, double[] rejectedWatts, RefinementGains gains) {
    if (function.isPeak()) {
      maximum.raiseMultipliers(gains.computeRises(watts, rejectedWatts, widthWatts));
      maximum.normalizeMultipliers(MULTIPLIER_LOG_RANGE);
    }
  }
}
