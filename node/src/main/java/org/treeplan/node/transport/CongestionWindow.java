package org.treeplan.node.transport;

import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Limits the messages that a gateway has in flight to all its hosts together. TCP cannot do that,
 * because each connection has only one packet in flight (journal/1922-congestion-window.md).
 *
 * <p>One message in {@link #SAMPLING_INTERVAL} is a sample. Its acknowledgement shows that all
 * earlier messages have left the shared queues, so slow and offline hosts hold no part of the
 * window, and a stalled network stops the sender. The size follows the loss in trials of consecutive
 * samples.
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

  private static final int MIN_SIZE_PER_SHARD = 256;
  private static final int SAMPLES_PER_TRIAL = 96;

  /** The links of homes lose 1-2% at any rate. The size rises up to this loss. */
  private static final double LOW_LOSS_SHARE = 0.025;

  private static final double MAX_LOSS_SHARE = 0.05;
  private static final double SLOW_START_FACTOR = 1.5;
  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.7;

  private final double minSize;
  private final NavigableSet<Long> samplesInFlight = new TreeSet<>();
  private double size;
  private long sampleCount;
  private long firstTrialSample;
  private int outcomeCount;
  private int lossCount;
  private boolean wasFull;
  private boolean isSlowStart = true;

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

  /** Returns the number of a new sample, which must get exactly one outcome. */
  long addSample() {
    samplesInFlight.add(sampleCount);
    wasFull |= isFull();
    return sampleCount++;
  }

  void recordOutcome(long sample, Outcome outcome) {
    samplesInFlight.remove(sample);
    if (outcome == Outcome.DELIVERED) {
      samplesInFlight.headSet(sample).clear();
    }
    // A loss is known later than a delivery, so a trial awaits all of its own samples.
    if (sample >= firstTrialSample && sample < firstTrialSample + SAMPLES_PER_TRIAL) {
      lossCount += outcome == Outcome.LOST ? 1 : 0;
      if (++outcomeCount == SAMPLES_PER_TRIAL) {
        finishTrial();
      }
    }
  }

  private void finishTrial() {
    double lossShare = (double) lossCount / SAMPLES_PER_TRIAL;
    if (lossShare > MAX_LOSS_SHARE) {
      size = Math.max(minSize, DECREASE_FACTOR * size);
      isSlowStart = false;
    } else if (lossShare <= LOW_LOSS_SHARE && wasFull) {
      size *= isSlowStart ? SLOW_START_FACTOR : INCREASE_FACTOR;
    }
    firstTrialSample = sampleCount;
    outcomeCount = 0;
    lossCount = 0;
    wasFull = false;
  }
}
