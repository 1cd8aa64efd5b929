package org.treeplan.core.optimize;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.treeplan.core.grid.Grid;

/**
 * Proves lower bounds on the peak. For weights {@code w >= 0}, every reachable total has
 *
 * <pre>
 * peak >= (w . total + slack term - sum of regrets) / sum(w)
 * </pre>
 *
 * <p>where a member's regret is the most by which it can lower {@code w . plan}. Members that do
 * not reply are fixed at their working plans. All arithmetic is in integers, and regrets are
 * rounded up.
 *
 * <p>A grid node has weights {@code v} of its own, which its members add to {@code w}. The slack
 * term sums {@code v . (node total - limit)} over the slots within the limit, and the bound then
 * holds for every total that meets the nodes' limits.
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

  /** Returns by how much a zone's weights may exceed the city's before the regrets can overflow. */
  static double computeMaxZoneWeightSum(int agentCount) {
    return Math.min(0x1p30, 0x1p42 / agentCount) - MAX_WEIGHT_SUM;
  }

  /**
   * Converts prices in the unit of {@link ZoneSignal}. The magnitudes add up to at most {@code
   * maxSum}.
   */
  static int[] createNodeWeights(double[] prices, double maxSum) {
    double scale =
        Math.min(
            (double) MAX_WEIGHT_SUM / prices.length,
            maxSum / Arrays.stream(prices).map(Math::abs).sum());
    return Arrays.stream(prices).mapToInt(price -> (int) (price * scale)).toArray();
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

  /** Returns the slack term for the weights and totals of the nodes. It is not positive. */
  static BigInteger computeSlackTerm(Grid grid, List<int[]> weights, List<long[]> totals) {
    BigInteger sum = BigInteger.ZERO;
    for (int index = 0; index < weights.size(); index++) {
      Grid.Node node = grid.nodes().get(index);
      for (int slot = 0; slot < weights.get(index).length; slot++) {
        int weight = weights.get(index)[slot];
        long excess =
            totals.get(index)[slot]
                - (weight > 0 ? node.importLimitWatts() : -node.exportLimitWatts());
        if (Integer.signum(weight) * Long.signum(excess) < 0) {
          sum = sum.add(BigInteger.valueOf(excess).multiply(BigInteger.valueOf(weight)));
        }
      }
    }
    return sum;
  }

  /** Returns the certificate of the iteration that {@code signal}, which has weights, started. */
  static Certificate computeCertificate(
      Signal signal, BigInteger slackTerm, IterationOutcome outcome) {
    int[] weights = signal.boundWeights();
    BigInteger sum =
        BigInteger.valueOf(-outcome.statistics()[0]).shiftLeft(REGRET_SHIFT).add(slackTerm);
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
