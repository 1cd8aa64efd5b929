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
      double deviation = watts[slot] - mean;
      prices[slot] = 2.0 * watts.length * deviation;
      squareSum += deviation * deviation;
    }
    return squareSum * watts.length;
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return unitWatts * unitWatts * slotCount * slotCount;
  }
}
