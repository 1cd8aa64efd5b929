package org.treeplan.core.optimize;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Proves lower bounds on the peak. For weights {@code w >= 0}, every reachable total has
 *
 * <pre>
 * peak >= (w . total - sum of regrets) / sum(w)
 * </pre>
 *
 * <p>where a member's regret is the most by which it can lower {@code w . plan}. Members that do
 * not reply are fixed at their working plans. All arithmetic is in integers, and regrets are
 * rounded up.
 */
final class Certifier {
  /** A regret is below 2^51, so the encoded regrets of 2^22 members fit a {@code long}. */
  private static final int MAX_WEIGHT_SUM = 1 << 20;

  private static final int REGRET_SHIFT = 10;

  private Certifier() {}

  /** Converts non-negative prices with a sum of at most 1. */
  static int[] createWeights(double[] prices) {
    return Arrays.stream(prices).mapToInt(price -> (int) (price * MAX_WEIGHT_SUM)).toArray();
  }

  static long encodeRegret(long regret) {
    return -(-regret >> REGRET_SHIFT);
  }

  /**
   * Returns the mean of the slots of {@code aggregate} under {@code weights}; 0 without weights.
   */
  static double computeWeightedWatts(int[] weights, long[] aggregate) {
    double sum = 0;
    for (int slot = 0; slot < weights.length; slot++) {
      sum += (double) weights[slot] * aggregate[slot];
    }
    return sum / MAX_WEIGHT_SUM;
  }

  /** Returns the members' summed regret, or 0 if the signal had no weights. */
  static double computeRegretWatts(IterationOutcome outcome) {
    return (double) outcome.statistics()[0] / (MAX_WEIGHT_SUM >> REGRET_SHIFT);
  }

  /** Returns the certificate of the iteration that {@code signal}, which has weights, started. */
  static Certificate computeCertificate(Signal signal, IterationOutcome outcome) {
    int[] weights = signal.boundWeights();
    BigInteger sum = BigInteger.valueOf(-outcome.statistics()[0]).shiftLeft(REGRET_SHIFT);
    for (int slot = 0; slot < weights.length; slot++) {
      sum =
          sum.add(
              BigInteger.valueOf(signal.total()[slot]).multiply(BigInteger.valueOf(weights[slot])));
    }
    // A peak is an integer, so the bound may be rounded up.
    long bound =
        new BigDecimal(sum)
            .divide(BigDecimal.valueOf(Arrays.stream(weights).sum()), RoundingMode.CEILING)
            .longValueExact();
    return new Certificate(bound, outcome.replyCount());
  }
}
