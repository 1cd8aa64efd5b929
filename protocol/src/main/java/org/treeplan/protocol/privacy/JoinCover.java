package org.treeplan.protocol.privacy;

/**
 * Decides what share of a zone's members hides a join by a change of their own. Not every member
 * that is asked has a change to offer, so the share follows the yield of earlier attempts.
 */
public final class JoinCover {
  /** The changes that are aimed for, per change that is needed. */
  private static final double MARGIN = 1.5;

  /**
   * The connected members of a zone whose changes hide others': those that wait to join, and joined
   * ones.
   *
   * @param hasWaitingMembers whether any member waits to join, even one that hides nobody
   */
  public record Participants(int joinerCount, int activeCount, boolean hasWaitingMembers) {
    public static final Participants NONE = new Participants(0, 0, false);

    public int countAll() {
      return joinerCount + activeCount;
    }
  }

  private final OpeningPolicy policy;

  /** The members that are asked, per change that is needed. */
  private double requestFactor = 2;

  private boolean hadShortfall;

  public JoinCover(OpeningPolicy policy) {
    this.policy = policy;
  }

  /**
   * Returns the share for round 0. It needs cover only if a sum of the same default plans {@code
   * mayHaveBeenOpened}, since the difference of the two would isolate the homes that differ.
   */
  public double computeFirstShare(boolean mayHaveBeenOpened, int joinerCount) {
    return mayHaveBeenOpened && policy.isPrivate()
        ? computeShare(requestFactor * policy.minMovers(), joinerCount)
        : 0;
  }

  /** Returns the share of the joined members that hides later joins. */
  public double computeLateShare(Participants participants) {

    int requiredCount = policy.getMinJoinMovers(participants.countAll());
    int joinerCount = hadShortfall ? 0 : participants.joinerCount();
    double neededCount = requestFactor * (requiredCount - joinerCount);
    // Joiners may be slow, or their holders may fail. The search must undo the cover, so the
    // reserve for that ends at half of the members.
    double reservedCount =
        Math.min(
            requestFactor * MARGIN * requiredCount - joinerCount, participants.activeCount() / 2.0);
    return computeShare(Math.max(neededCount, reservedCount), participants.activeCount());
  }

  /**
   * Records a join with {@code share}, and returns whether it failed and more cover is possible.
   */
  public boolean recordAttempt(double share, int moverCount, int participantCount) {
    int requiredCount = policy.getMinJoinMovers(participantCount);
    hadShortfall = moverCount < requiredCount && share < 1 && policy.isPrivate();
    if (share > 0 && share < 1) {
      requestFactor =
          Math.max(
              1, requestFactor * Math.max(0.5, Math.min(4, MARGIN * requiredCount / moverCount)));
    }
    return hadShortfall;
  }

  private static double computeShare(double requestedCount, int memberCount) {
    double share = requestedCount / Math.max(1, memberCount);
    return Math.max(0, Math.min(1, share));
  }
}
