package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.stream.IntStream;

/** Integer arithmetic for exact costs. */
final class ExactMath {
  /** The fixed-point representation of 1 in a cost that is not an integer by definition. */
  static final long FIXED_POINT_SCALE = 1_000_000_000_000_000L;

  private ExactMath() {}

  static BigInteger computeDot(long[] left, long[] right) {
    return IntStream.range(0, left.length)
        .mapToObj(slot -> BigInteger.valueOf(left[slot]).multiply(BigInteger.valueOf(right[slot])))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** Returns {@code numerator / sqrt(radicand)} in fixed point, truncated; 0 if radicand is 0. */
  static BigInteger divideByRoot(BigInteger numerator, BigInteger radicand) {
    if (radicand.signum() == 0) {
      return BigInteger.ZERO;
    }
    BigInteger magnitude =
        numerator.multiply(BigInteger.valueOf(FIXED_POINT_SCALE)).pow(2).divide(radicand).sqrt();
    return numerator.signum() < 0 ? magnitude.negate() : magnitude;
  }
}
