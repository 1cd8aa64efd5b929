package org.treeplan.protocol.timing;

import org.treeplan.protocol.runtime.Scheduler;

/**
 * Separates the prompt answers to simultaneous requests from the late ones. The window closes when
 * all have arrived, or when they slow down: after a short grace period once a quorum is in, and
 * otherwise after a timeout. It stays open for at most twice the time that the quorum took. Both
 * follow the observed latency.
 */
public final class ReplyWindow {
  private static final long MIN_GRACE_NANOS = 10_000_000;

  /** The longest grace period, as a share of the time that the quorum took. */
  private static final double MAX_GRACE_SHARE = 0.25;

  /** A few missing answers are worth less. Each can void those of a whole holder set. */
  private static final double GRACE_PER_MISSING_SHARE = 4;

  private final Scheduler scheduler;
  private final AdaptiveTimeout timeout;
  private int expectedCount;
  private final int promptCount;
  private final int quorum;
  private final boolean expectsAnswers;
  private final Runnable onClosed;
  private final long startNanos;
  private long lastAnswerNanos;
  private long maxSilenceNanos;
  private long quorumNanos;
  private long maxDurationNanos = Long.MAX_VALUE;
  private int answerCount;
  private boolean isOpen = true;
  private boolean isSending;

  /**
   * Opens a window. {@code onClosed} never runs within this call.
   *
   * @param promptCount the answers, of {@code expectedCount}, whose senders are not known to be
   *     slow
   */
  public ReplyWindow(
      Scheduler scheduler,
      AdaptiveTimeout timeout,
      int expectedCount,
      int promptCount,
      double quorum,
      Runnable onClosed) {
    this.scheduler = scheduler;
    this.timeout = timeout;
    this.expectedCount = expectedCount;
    this.promptCount = promptCount;
    this.quorum = Math.max(1, (int) Math.ceil(quorum));
    this.onClosed = onClosed;
    expectsAnswers = quorum > 0;
    startNanos = scheduler.getNanoTime();
    lastAnswerNanos = startNanos;
    maxSilenceNanos =
        expectedCount == 0 ? 0 : expectsAnswers ? timeout.getNanos() : AdaptiveTimeout.MIN_NANOS;
    scheduler.schedule(maxSilenceNanos, this::checkSilence);
  }

  public boolean isOpen() {
    return isOpen;
  }

  /** No timeout closes the window while some of its requests have not been sent. */
  public void setSending(boolean value) {
    isSending = value;
  }

  /** Returns the time since the last answer, even one that was late. */
  public long getSilenceNanos() {
    return scheduler.getNanoTime() - lastAnswerNanos;
  }

  public void recordAnswer() {
    long remainingNanos = Math.max(0, maxSilenceNanos - getSilenceNanos());
    lastAnswerNanos = scheduler.getNanoTime();
    if (++answerCount == quorum) {
      quorumNanos = lastAnswerNanos - startNanos;
      if (expectsAnswers) {
        timeout.recordDuration(quorumNanos);
      }
      maxDurationNanos = quorumNanos + Math.max(MIN_GRACE_NANOS, quorumNanos);
      scheduler.schedule(MIN_GRACE_NANOS, this::checkSilence);
    }
    if (answerCount >= quorum) {
      double missingShare = 1 - (double) answerCount / Math.max(1, promptCount);
      double graceShare = Math.min(MAX_GRACE_SHARE, GRACE_PER_MISSING_SHARE * missingShare);
      maxSilenceNanos = Math.max(MIN_GRACE_NANOS, (long) (graceShare * quorumNanos));
    }
    if (answerCount > quorum) {
      // Answers at less than half of the quorum's rate are those of slow senders, and use up the
      // grace period.
      maxSilenceNanos = Math.min(maxSilenceNanos, remainingNanos + 2 * quorumNanos / quorum);
    }
    if (answerCount == expectedCount && isOpen) {
      close();
    }
  }

  /**
   * Takes an answer to a request that was repeated at its sender's demand. It does not show that
   * the other requests are still queued, so it ends no silence.
   */
  public void recordDemandedAnswer() {
    if (answerCount == --expectedCount && isOpen) {
      close();
    }
  }

  private void checkSilence() {
    if (!isOpen) {
      return;
    }
    long remainingNanos =
        Math.min(
            maxSilenceNanos - getSilenceNanos(),
            maxDurationNanos - (scheduler.getNanoTime() - startNanos));
    if (isSending) {
      scheduler.schedule(MIN_GRACE_NANOS, this::checkSilence);
      return;
    }
    if (remainingNanos > 0) {
      // Further answers shorten the grace period.
      scheduler.schedule(
          answerCount < quorum ? remainingNanos : Math.min(remainingNanos, MIN_GRACE_NANOS),
          this::checkSilence);
      return;
    }
    if (answerCount == 0 && expectsAnswers) {
      timeout.recordExpiry();
    }
    close();
  }

  private void close() {
    isOpen = false;
    onClosed.run();
  }
}
