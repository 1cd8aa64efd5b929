package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;

/** The highest slot of the total. Its surrogate is log-sum-exp, so prices are a softmax. */
final class PeakCost implements CostFunction {
  private static final double MIN_EXPONENT = -64;
  private static final int SQUARING_COUNT = 8;

  @Override
  public BigInteger computeExact(long[] watts) {
    return BigInteger.valueOf(Arrays.stream(watts).max().orElseThrow());
  }

  @Override
  public double computeSurrogate(double[] watts, double smoothing, double[] prices) {
    double peak = watts[0];
    for (double value : watts) {
      peak = value > peak ? value : peak;
    }
    double scale = 1 / smoothing;
    double sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      prices[slot] = approximateExp((watts[slot] - peak) * scale);
      sum += prices[slot];
    }
    for (int slot = 0; slot < watts.length; slot++) {
      prices[slot] /= sum;
    }
    return peak + smoothing * StrictMath.log(sum);
  }

  @Override
  public double computeValue(double[] watts) {
    return Arrays.stream(watts).max().orElseThrow();
  }

  @Override
  public double getScale(int slotCount, double unitWatts) {
    return unitWatts;
  }

  @Override
  public boolean isPeak() {
    return true;
  }

  /**
   * Replaces the values from {@code start} until {@code end} with the nearest ones that are not
   * negative and add up to {@code sum}, and returns {@code values}.
   */
  static double[] projectOnSimplex(double[] values, int start, int end, double sum) {
    double max = values[start];
    for (int slot = start; slot < end; slot++) {
      max = values[slot] > max ? values[slot] : max;
    }
    double level = -sum;
    for (double last = Double.NEGATIVE_INFINITY; level > last; ) {
      last = level;
      double sumAbove = 0;
      int count = 0;
      for (int slot = start; slot < end; slot++) {
        if (values[slot] - max > last) {
          sumAbove += values[slot] - max;
          count++;
        }
      }
      level = (sumAbove - sum) / count;
    }
    for (int slot = start; slot < end; slot++) {
      double excess = values[slot] - max - level;
      values[slot] = excess > 0 ? excess : 0;
    }
    return values;
  }

  /** Returns e^x for x <= 0 within 1e-10. Reproducible like StrictMath.exp, and faster. */
  private static double approximateExp(double exponent) {
    if (exponent < MIN_EXPONENT) {
      return 0;
    }
    double x = exponent / (1 << SQUARING_COUNT);
    double result = 1 + x * (1 + x * (1.0 / 2 + x * (1.0 / 6 + x * (1.0 / 24))));
    for (int i = 0; i < SQUARING_COUNT; i++) {
      result *= result;
    }
    return result;
  }
}
