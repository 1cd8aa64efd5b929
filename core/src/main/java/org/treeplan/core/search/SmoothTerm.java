package org.treeplan.core.search;

import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.optimize.Vectors;

/**
 * A cost other than the peak, as a quadratic function around {@code center}.
 *
 * @param curvature the same in all directions; 0 for a linear cost
 */
record SmoothTerm(double[] center, double value, double[] gradient, double curvature)
    implements PriceTerm {
  /** Measures the curvature over a change of {@code smoothingWatts} per slot. */
  static SmoothTerm create(CostFunction function, double[] center, double smoothingWatts) {
    double[] gradient = new double[center.length];
    double value = function.computeSurrogate(center, smoothingWatts, gradient);
    double[] probe =
        Vectors.createVector(
            center.length, slot -> center[slot] + (slot % 2 == 0 ? 1 : -1) * smoothingWatts);
    double[] probeGradient = new double[center.length];
    function.computeSurrogate(probe, smoothingWatts, probeGradient);
    double curvature =
        Math.sqrt(Vectors.computeSquaredDistance(probeGradient, gradient) / center.length)
            / smoothingWatts;
    return new SmoothTerm(center, value, gradient, curvature);
  }

  @Override
  public double[] stepPrices(double[] prices, double[] watts, double stiffness) {
    double[] target = computeGradient(watts);
    double keptShare = curvature / (curvature + stiffness);
    return Vectors.createVector(
        prices.length, slot -> target[slot] + keptShare * (prices[slot] - target[slot]));
  }

  @Override
  public double computeLowerBound(double[] prices, double[] watts) {
    double bound = value;
    for (int slot = 0; slot < watts.length; slot++) {
      bound += prices[slot] * (watts[slot] - center[slot]);
    }
    return curvature == 0
        ? bound
        : bound - Vectors.computeSquaredDistance(prices, gradient) / (2 * curvature);
  }

  private double[] computeGradient(double[] watts) {
    return Vectors.createVector(
        watts.length, slot -> gradient[slot] + curvature * (watts[slot] - center[slot]));
  }
}
