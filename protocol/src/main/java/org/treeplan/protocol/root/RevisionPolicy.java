package org.treeplan.protocol.root;

import org.treeplan.protocol.run.RunSpec;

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

  /** Under prices, the search cannot make up for the cost of a default plan. */
  private final boolean mayTakeDefaultPlans;

  private int pendingCount;
  private int attemptCount;
  private float abstentionProbability;

  RevisionPolicy(RunSpec spec) {
    minMovers = spec.request().tree().minMovers();
    mayTakeDefaultPlans = !spec.request().search().objective().isPrice();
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
   * Returns false if the moves are rejected. If {@link #mayTakeDefaultPlans}, twice {@code
   * minMovers} random homes then take their default plans instead, and at last all. Otherwise, or
   * if that fails too, some keep their counted shifts for one attempt.
   */
  boolean recordAttempt(int moverCount, boolean canPublish) {
    if (!canPublish && mayTakeDefaultPlans && abstentionProbability < 1) {
      abstentionProbability =
          abstentionProbability > 0 ? 1 : Math.min(1, 2f * minMovers / moverCount);
      return false;
    }
    if (!canPublish && retention.claimRetry(moverCount)) {
      return false;
    }
    retention.recordApproval();
    abstentionProbability = 0;
    pendingCount -= moverCount;
    attemptCount++;
    return true;
  }

  float getAbstentionProbability() {
    return abstentionProbability;
  }

  float getRetentionProbability() {
    return retention.getProbability();
  }

  boolean isDue() {
    return pendingCount >= minMovers && attemptCount < MAX_ATTEMPT_COUNT;
  }
}
