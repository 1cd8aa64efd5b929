package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.OptionalDouble;

/**
 * The root mean square error between the total and the target, after the target has been given the
 * total's mean and standard deviation. That equals {@code sqrt(variance * rss / slotCount)}.
 */
final class RmseCost implements CostFunction {
  private final CostFunction variance = new VarianceCost();
  private final CostFunction rss;

  RmseCost(long[] target) {
    rss = new RssCost(target, Normalization.STANDARD);
  }

  @Override
  public BigInteger computeExact(long[] watts) {
    return variance.computeExact(watts).multiply(rss.computeExact(watts)).sqrt();
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double[] rssPrices = new double[watts.length];
    double rssValue = rss.computeSurrogate(watts, smoothing, rssPrices);
    double varianceValue = variance.computeSurrogate(watts, smoothing, prices);
    double value = Math.sqrt(varianceValue * rssValue);
    Arrays.setAll(
        prices,
        slot ->
            value > 0
                ? (prices[slot] * rssValue + rssPrices[slot] * varianceValue) / (2 * value)
                : 0);
    return value;
  }

  @Override
  public OptionalDouble findNonconvexMinimum(int slotCount) {
    return OptionalDouble.of(0);
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return Math.sqrt(
        variance.getScale(slotCount, unitWatts) * rss.getScale(slotCount, unitWatts) * slotCount);
  }
}
