package org.treeplan.core.cost;

import java.math.BigInteger;

/** The variance of the total, times the squared slot count. */
final class VarianceCost implements CostFunction {
  @Override
  public BigInteger computeExact(long[] watts) {
    BigInteger sum = BigInteger.ZERO;
    BigInteger squareSum = BigInteger.ZERO;
    for (long value : watts) {
      sum = sum.add(BigInteger.valueOf(value));
      squareSum = squareSum.add(BigInteger.valueOf(value).pow(2));
    }
    return squareSum.multiply(BigInteger.valueOf(watts.length)).subtract(sum.pow(2));
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double sum = 0;
    for (double value : watts) {
      sum += value;
    }
    double mean = sum / watts.length;
    double squareSum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      prices[slot] = watts[slot] - mean;
      squareSum += prices[slot] * prices[slot];
    }
    return squareSum / 2;
  }
}
