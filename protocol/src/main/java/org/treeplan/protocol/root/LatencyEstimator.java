package org.treeplan.protocol.root;

import java.util.List;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.TreeSettings;

/**
 * Derives the timeouts of an iteration from the latencies that the cohorts measured in earlier
 * ones.
 */
final class LatencyEstimator {
  static final long INITIAL_LATENCY_NANOS = 200_000_000;

  private static final long MIN_LATENCY_NANOS = 8_000_000;
  private static final long MAX_LATENCY_NANOS = 5_000_000_000L;

  /**
   * Silence may also mean that the polled homes are offline, so it raises the estimate only this
   * far.
   */
  private static final long MAX_UNMEASURED_LATENCY_NANOS = 800_000_000;

  /** Long enough for a home that takes 5 s to reply. */
  private static final long LONG_MEMBER_TIMEOUT_NANOS = 6_000_000_000L;

  private static final double MEMBER_TIMEOUT_FACTOR = 1.5;
  private static final double HOP_TIMEOUT_FACTOR = 0.75;

  private static final double TOLERATED_LATE_REPLIES_PER_COHORT = 0.1;
  private static final double MAX_SLACK = 3;

  /** Grace periods end an iteration that closes early, so its timeouts can be generous. */
  private static final double EARLY_CLOSING_SLACK = 2.5;

  private long latencyNanos;

  /** Stretches the timeouts while latencies are so uneven that many roles just miss them. */
  private double slack = 1;

  LatencyEstimator(long latencyNanos) {
    this.latencyNanos = latencyNanos;
  }

  long getLatencyNanos() {
    return latencyNanos;
  }

  /** Moves halfway to the median cohort's latency; doubles if no relay replied in time. */
  void update(AgentMessage.Report report, Timing timing) {
    List<AgentMessage.Batch> batches = report.batches();
    boolean tooTight =
        timing.closeFraction() == 1
            && report.lateReplyCount() > TOLERATED_LATE_REPLIES_PER_COHORT * batches.size();
    slack = Math.max(1, Math.min(slack * (tooTight ? 1.3 : 0.93), MAX_SLACK));
    long[] samples =
        batches.stream()
            .mapToLong(AgentMessage.Batch::latencyNanos)
            .filter(sample -> sample > 0)
            .sorted()
            .toArray();
    long next = 2 * latencyNanos;
    if (samples.length > 0) {
      long median = samples[(samples.length - 1) / 2];
      // The upper bound discards the handshakes of the first iteration at once.
      next = Math.min(next, Math.min((latencyNanos + median) / 2, 3 * median / 2));
    } else {
      next = Math.max(latencyNanos, Math.min(next, MAX_UNMEASURED_LATENCY_NANOS));
    }
    latencyNanos = Math.max(MIN_LATENCY_NANOS, Math.min(next, MAX_LATENCY_NANOS));
  }

  /** Returns timeouts that leave out stragglers. */
  Timing createTiming(double closeFraction) {
    double scale = closeFraction < 1 ? EARLY_CLOSING_SLACK : slack;
    return new Timing(
        (long) (MEMBER_TIMEOUT_FACTOR * scale * latencyNanos),
        (long) (HOP_TIMEOUT_FACTOR * scale * latencyNanos),
        closeFraction);
  }

  /**
   * Returns timeouts that include slow members, with a member timeout of at most {@code limitNanos}
   * if possible.
   */
  Timing createLongTiming(long limitNanos) {

    long memberTimeoutNanos = Math.min(limitNanos, LONG_MEMBER_TIMEOUT_NANOS);
    return new Timing(
        Math.max(3 * latencyNanos, memberTimeoutNanos),
        Math.max(2 * latencyNanos, memberTimeoutNanos / 8),
        1);
  }

  /**
   * Returns timeouts of {@code stepNanos} or more per step, for roles that are still connecting.
   */
  Timing createSetupTiming(long stepNanos) {
    long timeoutNanos = Math.max(stepNanos, 4 * latencyNanos);
    return new Timing(
        timeoutNanos,
        Math.max(stepNanos, 3 * latencyNanos / 2),
        TreeSettings.DEFAULT_CLOSE_FRACTION);
  }
}
