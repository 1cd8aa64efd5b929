package org.treeplan.core.search;

import java.util.Arrays;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Vectors;

/**
 * The exponential method of multipliers for a maximum of values in watts. Its prices are the
 * softmax of the values divided by a width, plus the logarithms of the multipliers. Not
 * thread-safe.
 */
final class SoftMaximum {
  /** Lower prices are published as 0, so that they say nothing about slots with room. */
  private static final double MIN_PRICE = 1e-7;

  private final CostFunction peak;
  private final double[] logMultipliers;

  SoftMaximum(CostFunction peak, int valueCount) {
    this.peak = peak;
    logMultipliers = new double[valueCount];
  }

  /** Returns the gradient of {@link #computeValue}, which adds up to about 1. */
  double[] computePrices(double[] watts, double widthWatts) {
    double[] prices = new double[watts.length];
    peak.computeSurrogate(addMultipliers(watts, widthWatts), widthWatts, prices);
    Arrays.setAll(prices, index -> prices[index] < MIN_PRICE ? 0 : prices[index]);
    return prices;
  }

  double computeValue(double[] watts, double widthWatts) {
    return peak.computeSurrogate(
        addMultipliers(watts, widthWatts), widthWatts, new double[watts.length]);
  }

  /** Multiplies each multiplier by e to the power of its entry in {@code rises}. */
  void raiseMultipliers(double[] rises) {
    Vectors.addScaled(logMultipliers, 1, rises);
  }

  /** Sets the highest multiplier to 1, and none below e to the power of {@code -logRange}. */
  void normalizeMultipliers(double logRange) {
    double max = Vectors.findMax(logMultipliers);
    Arrays.setAll(logMultipliers, index -> Math.max(-logRange, logMultipliers[index] - max));
  }

  /** Moves the multipliers toward 1 by {@code decay}, and keeps them from 1 to e^logRange. */
  void decayMultipliers(double decay, double logRange) {
    Arrays.setAll(
        logMultipliers,
        index -> Math.max(0, Math.min(logRange, (1 - decay) * logMultipliers[index])));
  }

  void setMultipliers(double[] prices) {
    Arrays.setAll(logMultipliers, index -> StrictMath.log(Math.max(MIN_PRICE, prices[index])));
  }

  /** A root has one instance per grid node, so none keeps a scratch array. */
  private double[] addMultipliers(double[] watts, double widthWatts) {
    double[] shiftedWatts = new double[watts.length];
    for (int index = 0; index < watts.length; index++) {
      shiftedWatts[index] = watts[index] + widthWatts * logMultipliers[index];
    }
    return shiftedWatts;
  }
}
