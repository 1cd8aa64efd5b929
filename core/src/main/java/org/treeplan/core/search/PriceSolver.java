package org.treeplan.core.search;

import java.util.Arrays;
import org.treeplan.core.optimize.Vectors;

/**
 * Finds the prices at which a linear model of the homes is optimal. In the model, the total falls
 * by {@code response} times {@code covariance} times the rise of the prices. This is a Newton step
 * on the dual, solved by {@code stepCount} accelerated proximal gradient steps.
 *
 * @param response in watts per unit of price
 */
record PriceSolver(PriceTerm term, double[][] covariance, double response, int stepCount) {
  /** Returns the optimal prices, given that the total has {@code watts} at {@code start}. */
  double[] solvePrices(double[] start, double[] watts) {
    double maxEigenvalue =
        Arrays.stream(covariance).mapToDouble(Vectors::sumMagnitudes).max().orElseThrow();
    double stiffness = 1 / (maxEigenvalue * response);
    double[] prices = start;
    double[] extrapolated = start;
    for (int step = 0; step < stepCount; step++) {
      double[] next =
          term.stepPrices(extrapolated, predictWatts(start, extrapolated, watts), stiffness);
      extrapolated = Vectors.interpolate(next, prices, -step / (step + 3.0));
      prices = next;
    }
    return prices;
  }

  /** Returns the total at {@code prices}, if it has {@code watts} at {@code start}. */
  double[] predictWatts(double[] start, double[] prices, double[] watts) {
    double[] predicted = watts.clone();
    for (int slot = 0; slot < prices.length; slot++) {
      if (prices[slot] != start[slot]) {
        Vectors.addScaled(predicted, response * (start[slot] - prices[slot]), covariance[slot]);
      }
    }
    return predicted;
  }
}
