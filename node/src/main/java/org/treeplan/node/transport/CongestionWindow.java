package org.treeplan.node.transport;

import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Limits the messages that a gateway has in flight to all its hosts together. TCP cannot do that,
 * because each connection has only one packet in flight (journal/1922-congestion-window.md).
 *
 * <p>One message in {@link #SAMPLING_INTERVAL} is a sample. Its acknowledgement shows that all
 * earlier messages have left the shared queues, so slow and offline hosts hold no part of the
 * window, and a stalled network stops the sender. The size follows the loss and the queueing delay
 * in trials of consecutive samples.
 */
final class CongestionWindow {
  static final int SAMPLING_INTERVAL = 16;

  /** What has become of a sample. */
  enum Outcome {
    DELIVERED,
    /** It was retransmitted, or was not acknowledged in time. */
    LOST,
    /** Its connection is closed, was already stalled, or has no TCP statistics. */
    UNKNOWN
  }

  private static final int MIN_SIZE_PER_SHARD = 384;
  private static final int MIN_TRIAL_SIZE = 96;

  /** The links of homes lose 1-2% at any rate. The size rises up to this loss. */
  private static final double LOW_LOSS_SHARE = 0.025;

  private static final double MAX_LOSS_SHARE = 0.05;
  private static final double SLOW_START_FACTOR = 1.5;
  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.7;

  /** Both exceed a delayed acknowledgement. The size rises up to the first. */
  private static final long LOW_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** {@code inFlightCount} counts the messages in flight, including this one. */
  record Sample(long number, long sentNanos, int inFlightCount) {}

  private final double minSize;
  private final NavigableSet<Long> samplesInFlight = new TreeSet<>();
  private double size;
  private long sampleCount;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private boolean isSlowStart = true;
  private long firstTrialSample;
  private int outcomeCount;
  private int lossCount;
  private int maxInFlightCount;

  /**
   * The least delay beyond {@link #minRoundTripNanos} of the trial's samples that filled the
   * window.
   */
  private OptionalLong queueingNanos = OptionalLong.empty();

  CongestionWindow(int shardCount) {
    minSize = (double) MIN_SIZE_PER_SHARD * shardCount;
    size = SLOW_START_FACTOR * minSize;
  }

  /** Returns the most messages in flight. */
  double getSize() {
    return size;
  }

  boolean isFull() {
    return samplesInFlight.size() * SAMPLING_INTERVAL >= size;
  }

  /** Returns a new sample, which must get exactly one outcome. */
  Sample addSample(long nowNanos) {
    samplesInFlight.add(sampleCount);
    return new Sample(sampleCount++, nowNanos, samplesInFlight.size() * SAMPLING_INTERVAL);
  }

  void recordOutcome(Sample sample, Outcome outcome, long nowNanos) {
    long roundTripNanos = nowNanos - sample.sentNanos();
    samplesInFlight.remove(sample.number());
    if (outcome == Outcome.DELIVERED) {
      samplesInFlight.headSet(sample.number()).clear();
      minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    }
    // A loss is known later than a delivery, so a trial awaits all of its own samples.
    long trialIndex = sample.number() - firstTrialSample;
    if (trialIndex < 0 || trialIndex >= getTrialSize()) {
      return;
    }
    lossCount += outcome == Outcome.LOST ? 1 : 0;
    maxInFlightCount = Math.max(maxInFlightCount, sample.inFlightCount());
    if (outcome == Outcome.DELIVERED && sample.inFlightCount() >= size) {
      queueingNanos =
          OptionalLong.of(
              Math.min(queueingNanos.orElse(Long.MAX_VALUE), roundTripNanos - minRoundTripNanos));
    }
    if (++outcomeCount == getTrialSize()) {
      finishTrial();
    }
  }

  /** A trial that begins with a burst must be long enough to fill the window. */
  private int getTrialSize() {
    return Math.max(MIN_TRIAL_SIZE, (int) (2 * size / SAMPLING_INTERVAL));
  }

  /**
   * Without the delay, a sender whose own cores are the limit would see no reason to stop growing.
   */
  private void finishTrial() {
    double lossShare = (double) lossCount / outcomeCount;
    if (lossShare > MAX_LOSS_SHARE || queueingNanos.orElse(0) > MAX_QUEUEING_NANOS) {
      size = Math.max(minSize, DECREASE_FACTOR * Math.min(size, maxInFlightCount));
      isSlowStart &= lossShare <= MAX_LOSS_SHARE;
    } else if (lossShare <= LOW_LOSS_SHARE
        && queueingNanos.orElse(Long.MAX_VALUE) <= LOW_QUEUEING_NANOS) {
      size *= isSlowStart ? SLOW_START_FACTOR : INCREASE_FACTOR;
    }
    firstTrialSample = sampleCount;
    outcomeCount = 0;
    lossCount = 0;
    maxInFlightCount = 0;
    queueingNanos = OptionalLong.empty();
  }
}
