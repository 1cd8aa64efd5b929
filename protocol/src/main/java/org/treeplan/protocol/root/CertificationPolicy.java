package org.treeplan.protocol.root;

/**
 * Decides when a converged search takes an iteration that awaits every connected member. Such an
 * iteration gives each of them a turn, and its bound covers them all.
 */
final class CertificationPolicy {
  private static final int IMMEDIATE_ATTEMPT_COUNT = 3;
  private static final long FIRST_BACKOFF_MILLIS = 500;

  private boolean isNeeded = true;
  private int attemptCount;

  /** In milliseconds until the final entry. */
  private long nextAttemptMillis = Long.MAX_VALUE;

  /** Returns whether an attempt is due, and counts it if so. */
  boolean claimAttempt(long millisUntilFinal) {
    if (!isNeeded || millisUntilFinal > nextAttemptMillis) {
      return false;
    }
    if (++attemptCount >= IMMEDIATE_ATTEMPT_COUNT) {
      nextAttemptMillis =
          millisUntilFinal - (FIRST_BACKOFF_MILLIS << (attemptCount - IMMEDIATE_ATTEMPT_COUNT));
    }
    return true;
  }

  void recordMove(boolean wasAttempt, boolean wasComplete) {
    isNeeded = !wasComplete;
    if (!wasAttempt) {
      attemptCount = 0;
      nextAttemptMillis = Long.MAX_VALUE;
    }
  }
}
