package org.treeplan.protocol.root;

/**
 * Decides when the root approves the moves of revised homes whatever they cost. Their counted
 * shifts are none of their plans, so a total that keeps them understates the cost. Fewer than
 * {@code minMovers} of them cannot be opened alone, and move with the search's proposals.
 */
final class RevisionPolicy {
  /** An attempt can lose a cohort, or be withheld for too few changes of the lookahead. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final int minMovers;
  private final AbstentionPolicy retention;
  private int pendingCount;
  private int attemptCount;

  RevisionPolicy(int minMovers) {
    this.minMovers = minMovers;
    retention = new AbstentionPolicy(minMovers);
  }

  /** Records that the next round should have the new shifts of {@code homeCount} homes. */
  void requireShifts(int homeCount) {
    pendingCount = homeCount;
  }

  /** The homes of a new batch get all attempts again. */
  void recordBatch() {
    attemptCount = 0;
  }

  /**
   * Returns false if the moves are rejected. Some random homes then keep their counted shifts for
   * one attempt.
   */
  boolean recordAttempt(int moverCount, boolean canPublish) {
    if (!canPublish && retention.claimRetry(moverCount)) {
      return false;
    }
    retention.recordApproval();
    pendingCount -= moverCount;
    attemptCount++;
    return true;
  }

  float getRetentionProbability() {
    return retention.getProbability();
  }

  boolean isDue() {
    return pendingCount >= minMovers && attemptCount < MAX_ATTEMPT_COUNT;
  }
}
