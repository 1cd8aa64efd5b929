package org.treeplan.protocol.root;

import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides how long each move iteration waits: until most members have replied, until a timeout that
 * leaves out stragglers, or long enough for slow homes.
 */
final class MoveTimingPolicy {
  /** Iterations with long timeouts after slow homes woke the root. */
  private static final int LONG_ITERATION_COUNT = 2;

  /**
   * Only these iterations close on a fraction of the replies. They gain the most and tolerate
   * losses, whereas the certificate needs full attendance.
   */
  private static final int EARLY_ITERATION_COUNT = 16;

  /** With less time to optimize, long iterations must not displace the early ones. */
  private static final long SHORT_WINDOW_MILLIS = 20_000;

  /**
   * A search that has not converged takes a long iteration when the remaining time falls to this
   * share.
   */
  private static final double OVERDUE_SHARE = 0.75;

  /** With an offline home, a long iteration itself uses up to 15% of the remaining time. */
  private static final double REPEATED_OVERDUE_SHARE = 0.6;

  /** Plain I-EPOS waits for every agent, so its timeouts only detect failures. */
  private static final long CLASSIC_STEP_TIMEOUT_NANOS = 2_000_000_000;

  private final Epoch epoch;
  private final LatencyEstimator latency;
  private int remainingLongIterations;

  /** The time until the final entry at which a long iteration is next overdue. */
  private long overdueAtRemainingNanos;

  MoveTimingPolicy(Epoch epoch, LatencyEstimator latency) {
    this.epoch = epoch;
    this.latency = latency;
    overdueAtRemainingNanos = (long) (OVERDUE_SHARE * epoch.getNanosUntilFinal());
  }

  /**
   * Returns the timing of the iteration that follows {@code iterationCount} others.
   *
   * @param hasUnheardHomes whether a joined home has had no turn yet
   */
  Timing createTiming(int iterationCount, boolean hasUnheardHomes) {
    RunSpec spec = epoch.getContext().getSpec();
    if (spec.request().search().isClassic()) {
      return latency.createSetupTiming(CLASSIC_STEP_TIMEOUT_NANOS);
    }
    boolean isEarly = iterationCount < EARLY_ITERATION_COUNT;
    boolean isShortRun =
        spec.getFinalizeAtMillis() - spec.request().startAtMillis() < SHORT_WINDOW_MILLIS;
    if (hasLongIterations()
        || (hasUnheardHomes && !(isEarly && isShortRun) && claimOverdueTurn())) {
      return latency.createLongTiming(epoch.getSlowMemberLimitNanos());
    }
    return latency.createTiming(isEarly ? spec.request().tree().closeFraction() : 1);
  }

  void requestLongIterations() {
    remainingLongIterations = LONG_ITERATION_COUNT;
  }

  boolean hasLongIterations() {
    return remainingLongIterations > 0;
  }

  void recordIteration() {
    remainingLongIterations = Math.max(0, remainingLongIterations - 1);
  }

  private boolean claimOverdueTurn() {
    long remainingNanos = epoch.getNanosUntilFinal();
    boolean isOverdue = remainingNanos < overdueAtRemainingNanos;
    if (isOverdue) {
      overdueAtRemainingNanos = (long) (REPEATED_OVERDUE_SHARE * remainingNanos);
    }
    return isOverdue;
  }
}
