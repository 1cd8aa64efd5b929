package org.treeplan.protocol.privacy;

/**
 * Decides what share of the members hides a join by a change of their own. The share starts as low
 * as may suffice, and doubles whenever a sum has too few movers.
 */
public final class JoinCover {
  /** The changes that are asked for, per change that is needed. */
  private static final int MARGIN = 2;

  /** The connected members whose changes hide others': those that wait to join, and joined ones. */
  public record Participants(int joinerCount, int activeCount) {
    public int countAll() {
      return joinerCount + activeCount;
    }
  }

  private final OpeningPolicy policy;
  private int shortfallCount;

  public JoinCover(OpeningPolicy policy) {
    this.policy = policy;
  }

  /**
   * Returns the share for round 0. It needs cover only if a sum of the same default plans {@code
   * mayHaveBeenOpened}, since the difference of the two would isolate the homes that differ.
   */
  public double computeFirstShare(boolean mayHaveBeenOpened, int joinerCount) {
    return mayHaveBeenOpened && policy.isPrivate()
        ? computeShare(policy.minMovers(), joinerCount)
        : 0;
  }

  /** Returns the share of the joined members that hides later joins. */
  public double computeLateShare(Participants participants) {
    int requiredCount = policy.getMinJoinMovers(participants.countAll());
    return computeShare(
        shortfallCount == 0 ? requiredCount - participants.joinerCount() : requiredCount,
        participants.activeCount());
  }

  /**
   * Records a join with {@code share}, and returns whether it failed and more cover is possible.
   */
  public boolean recordAttempt(double share, boolean hadEnoughMovers) {
    boolean canRetry = !hadEnoughMovers && share < 1 && policy.isPrivate();
    shortfallCount = canRetry ? shortfallCount + 1 : 0;
    return canRetry;
  }

  private double computeShare(int missingCount, int memberCount) {
    double share =
        Math.scalb((double) MARGIN * missingCount / Math.max(1, memberCount), shortfallCount);
    return Math.max(0, Math.min(1, share));
  }
}
