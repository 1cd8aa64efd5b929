package org.treeplan.node.transport;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Finds the rate of messages that a gateway's network carries, from the share of sampled messages
 * that TCP had to retransmit. TCP cannot do that itself, because each connection has only one
 * packet in flight (journal/1524-pacing.md). The rate stays at its maximum on a network that keeps
 * up.
 */
final class RateController {
  /** One in this many messages is sampled. */
  static final int SAMPLING_INTERVAL = 16;

  /** Covers TCP's shortest timeout of 200 ms, and the round trips before and after it. */
  static final long SAMPLE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int SAMPLES_PER_DECISION = 96;

  /** The links of homes lose a few percent at any rate. */
  private static final double MAX_LOSS_SHARE = 0.1;

  /** The rate rises only below this loss. */
  private static final double LOW_LOSS_SHARE = 0.05;

  private static final double INCREASE_FACTOR = 1.2;
  private static final double DECREASE_FACTOR = 0.85;
  private static final double MAX_COUNTED_LOSS_SHARE = 0.5;

  /** Bounds the delay on links whose loss is not caused by the rate. */
  private static final double MIN_RATE = 2000;

  /** A longer gap between two samples is a pause between two bursts. */
  private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final double maxRate;
  private final long[] sampleNanos = new long[SAMPLES_PER_DECISION];
  private double rate;
  private long changedNanos;
  private int sampleCount;
  private int lossCount;
  private boolean hadLoss;

  RateController(double maxRate, long nowNanos) {
    this.maxRate = maxRate;
    rate = maxRate;
    changedNanos = nowNanos;
  }

  /** Returns the messages per second. */
  double getRate() {
    return rate;
  }

  /** Ignores a message from before the last change of the rate. */
  void recordSample(long sentNanos, boolean wasRetransmitted, long nowNanos) {
    if (sentNanos - changedNanos < 0) {
      return;
    }
    sampleNanos[sampleCount++] = sentNanos;
    lossCount += wasRetransmitted ? 1 : 0;
    if (sampleCount == SAMPLES_PER_DECISION) {
      double nextRate = Math.max(MIN_RATE, Math.min(maxRate, computeNextRate()));
      changedNanos = nextRate == rate ? changedNanos : nowNanos;
      rate = nextRate;
      sampleCount = 0;
      lossCount = 0;
    }
  }

  private double computeNextRate() {
    double lossShare = (double) lossCount / sampleCount;
    double usedRate = Math.min(rate, measureRate());
    boolean isLossPersistent = hadLoss;
    hadLoss = lossShare > MAX_LOSS_SHARE;
    if (hadLoss) {
      // A stall of a machine on the path causes many retransmissions once, at any rate.
      double deliveredShare =
          isLossPersistent ? 1 - Math.min(MAX_COUNTED_LOSS_SHARE, lossShare) : 1;
      return usedRate * deliveredShare * DECREASE_FACTOR;
    }
    // A rate that was not used has not been tested.
    return lossShare < LOW_LOSS_SHARE ? Math.max(rate, usedRate * INCREASE_FACTOR) : rate;
  }

  private double measureRate() {
    Arrays.sort(sampleNanos);
    long activeNanos = 1;
    int gapCount = 0;
    for (int index = 1; index < sampleCount; index++) {
      long gapNanos = sampleNanos[index] - sampleNanos[index - 1];
      if (gapNanos <= MAX_GAP_NANOS) {
        activeNanos += gapNanos;
        gapCount++;
      }
    }
    return gapCount == 0 ? rate : 1e9 * SAMPLING_INTERVAL * gapCount / activeNanos;
  }
}
