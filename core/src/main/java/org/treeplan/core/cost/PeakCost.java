package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;

/** The highest slot of the total. */
final class PeakCost implements CostFunction {
  @Override
  public BigInteger computeExact(long[] watts) {
    return BigInteger.valueOf(Arrays.stream(watts).max().orElseThrow());
  }

  /** Prices are the excess over the threshold that makes them sum to {@code smoothing}. */
  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double threshold = computeThreshold(watts, smoothing);
    double squareSum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      prices[slot] = Math.max(watts[slot] - threshold, 0);
      squareSum += prices[slot] * prices[slot];
    }
    return squareSum / 2 + smoothing * threshold;
  }

  @Override
  public boolean isSmooth() {
    return false;
  }

  /** Returns the level above which {@code values} sum to {@code area} (Michelot's algorithm). */
  private static double computeThreshold(double[] values, double area) {
    double threshold = Double.NEGATIVE_INFINITY;
    int previousCount = Integer.MAX_VALUE;
    while (true) {
      double sum = 0;
      int count = 0;
      for (double value : values) {
        if (value >= threshold) {
          sum += value;
          count++;
        }
      }
      if (count >= previousCount || count == 0) {
        return threshold;
      }
      previousCount = count;
      threshold = (sum - area) / count;
    }
  }
}
