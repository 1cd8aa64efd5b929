package org.treeplan.core.search;

import java.util.Arrays;
import org.treeplan.core.optimize.Vectors;

/**
 * All that determines a home's choice in an annealing, besides its noise.
 *
 * @param comfortPrice per millionth of local cost
 */
record LogitPoint(double[] prices, double comfortPrice, double temperature) {
  /** Returns the prices of the {@link Features}, divided by the temperature. */
  double[] computeWeights() {
    double[] featurePrices = Arrays.copyOf(prices, prices.length + 1);
    featurePrices[prices.length] = comfortPrice;
    return Vectors.multiplyVector(featurePrices, 1 / temperature);
  }

  /** Returns the point whose weights are {@code share} of the way to those of {@code end}. */
  LogitPoint interpolateWeights(LogitPoint end, double share) {
    double newTemperature = 1 / ((1 - share) / temperature + share / end.temperature);
    double priceShare = share * newTemperature / end.temperature;
    return new LogitPoint(
        Vectors.interpolate(prices, end.prices, priceShare),
        comfortPrice + priceShare * (end.comfortPrice - comfortPrice),
        newTemperature);
  }
}
