package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;

/** Maps a curve to {@code (curve - origin) / size}, or to zeros if its size is 0. */
enum Normalization {
  /** The origin is the mean, and the size is the population standard deviation. */
  STANDARD,
  /** The origin is 0, and the size is the Euclidean norm. */
  UNIT_LENGTH,
  /** The origin is the minimum, and the size is the range. */
  MIN_MAX;

  /** The normalized curve {@code numerators / sqrt(squareSum / divisor)}. */
  record ExactCurve(long[] numerators, BigInteger squareSum, int divisor) {
    /** Returns the fixed-point dot product with a curve of the same normalization. */
    BigInteger computeDot(ExactCurve other) {
      return ExactMath.divideByRoot(
          ExactMath.computeDot(numerators, other.numerators).multiply(BigInteger.valueOf(divisor)),
          squareSum.multiply(other.squareSum));
    }
  }

  ExactCurve normalizeExactly(long[] curve) {
    var statistics = Arrays.stream(curve).summaryStatistics();
    long[] numerators =
        Arrays.stream(curve)
            .map(
                value ->
                    switch (this) {
                      case STANDARD -> value * curve.length - statistics.getSum();
                      case UNIT_LENGTH -> value;
                      case MIN_MAX -> value - statistics.getMin();
                    })
            .toArray();
    return new ExactCurve(
        numerators,
        this == MIN_MAX
            ? BigInteger.valueOf(statistics.getMax() - statistics.getMin()).pow(2)
            : ExactMath.computeDot(numerators, numerators),
        this == STANDARD ? curve.length : 1);
  }

  /** Writes the normalized {@code curve} to {@code normalized}, and returns 1 / size, or 0. */
  double normalizeCurve(double[] curve, double[] normalized) {
    var statistics = Arrays.stream(curve).summaryStatistics();
    double origin =
        switch (this) {
          case STANDARD -> statistics.getAverage();
          case UNIT_LENGTH -> 0;
          case MIN_MAX -> statistics.getMin();
        };
    double squareSum = 0;
    for (double value : curve) {
      squareSum += (value - origin) * (value - origin);
    }
    double size =
        switch (this) {
          case STANDARD -> Math.sqrt(squareSum / curve.length);
          case UNIT_LENGTH -> Math.sqrt(squareSum);
          case MIN_MAX -> statistics.getMax() - origin;
        };
    double factor = size > 0 ? 1 / size : 0;
    Arrays.setAll(normalized, slot -> factor * (curve[slot] - origin));
    return factor;
  }

  /**
   * Converts {@code gradient}, in place, from the normalized curve to the original one.
   *
   * @param factor the result of {@link #normalizeCurve}
   */
  void applyChainRule(double[] normalized, double factor, double[] gradient) {
    double sum = 0;
    double dot = 0;
    int minSlot = 0;
    int maxSlot = 0;
    for (int slot = 0; slot < gradient.length; slot++) {
      sum += gradient[slot];
      dot += gradient[slot] * normalized[slot];
      minSlot = normalized[slot] < normalized[minSlot] ? slot : minSlot;
      maxSlot = normalized[slot] > normalized[maxSlot] ? slot : maxSlot;
    }
    for (int slot = 0; slot < gradient.length; slot++) {
      double correction =
          switch (this) {
            case STANDARD -> (sum + dot * normalized[slot]) / gradient.length;
            case UNIT_LENGTH -> dot * normalized[slot];
            case MIN_MAX -> (slot == minSlot ? sum - dot : 0) + (slot == maxSlot ? dot : 0);
          };
      gradient[slot] = factor * (gradient[slot] - correction);
    }
  }
}
