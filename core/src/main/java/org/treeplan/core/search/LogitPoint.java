package org.treeplan.core.search;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Vectors;

/**
 * All that determines a home's choice in an annealing, besides its noise.
 *
 * @param prices of each term
 * @param comfortPrice per millionth of local cost
 */
record LogitPoint(double[][] prices, double comfortPrice, double temperature) {
  /** Returns each zone's prices of the {@link Features}, divided by the temperature. */
  double[][] computeWeights(CostTerms costTerms, int zoneCount) {
    int slotCount = prices[0].length;
    return IntStream.range(0, zoneCount)
        .mapToObj(
            zone -> {
              double[] zonePrices = costTerms.sumLimitPrices(prices, zone);
              Vectors.addScaled(zonePrices, 1, prices[0]);
              double[] featurePrices = Arrays.copyOf(zonePrices, slotCount + 1);
              featurePrices[slotCount] = comfortPrice;
              return Vectors.multiplyVector(featurePrices, 1 / temperature);
            })
        .toArray(double[][]::new);
  }

  /** Returns the point whose weights are {@code share} of the way to those of {@code end}. */
  LogitPoint interpolateWeights(LogitPoint end, double share) {
    double newTemperature = 1 / ((1 - share) / temperature + share / end.temperature);
    double priceShare = share * newTemperature / end.temperature;
    return new LogitPoint(
        Vectors.interpolateRows(prices, end.prices, priceShare),
        comfortPrice + priceShare * (end.comfortPrice - comfortPrice),
        newTemperature);
  }
}
