package org.treeplan.protocol.message;

/**
 * The member counts after an iteration, for the working tokens. The root learns no member's
 * identity.
 *
 * @param presentCount members that answer polls, however slowly
 * @param joinedCount members whose token names a plan
 * @param activeCount connected members that reply to a move; a bound needs the replies of all
 * @param optOutCount those of {@code activeCount} that also wait
 * @param waitingCount connected members that do not follow their counted plan, or cannot resolve
 *     it; before round 0, those that have plans
 * @param updateCount the members of the update that could be opened now, in all zones
 * @param returnedCount active members that were absent or had other plans before this iteration
 * @param changedCount with a baseline, all changes since its round. Otherwise the members that have
 *     reported other plans or a restart in this iteration
 * @param lateReplyCount summed replies that answer an earlier poll
 * @param slowCount active members that have not answered their last poll promptly
 * @param followsOutage whether a gateway or the leader has just failed, so that absent members may
 *     be reconnecting
 * @param pendingCount members whose replies an update that overlaps the search still awaits; after
 *     it, those that it has lost
 */
public record MemberCounts(
    int presentCount,
    int joinedCount,
    int activeCount,
    int optOutCount,
    int waitingCount,
    int updateCount,
    int returnedCount,
    int changedCount,
    int lateReplyCount,
    int slowCount,
    boolean followsOutage,
    int pendingCount) {
  public static final MemberCounts EMPTY = new MemberCounts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false);

  /** Fewer slow homes seldom have a role, and a bound can do without their replies. */
  private static final double MIN_SLOW_SHARE = 0.03;

  /** Creates counts without pending members. */
  public MemberCounts(
      int presentCount,
      int joinedCount,
      int activeCount,
      int optOutCount,
      int waitingCount,
      int updateCount,
      int returnedCount,
      int changedCount,
      int lateReplyCount,
      int slowCount,
      boolean followsOutage) {
    this(
        presentCount,
        joinedCount,
        activeCount,
        optOutCount,
        waitingCount,
        updateCount,
        returnedCount,
        changedCount,
        lateReplyCount,
        slowCount,
        followsOutage,
        0);
  }

  /** Returns whether a step that awaits members must be expected to take its whole timeout. */
  public boolean hasSlowHomes() {
    return slowCount > MIN_SLOW_SHARE * activeCount;
  }

  public MemberCounts withChangedCount(int count) {
    return withCounts(count, pendingCount);
  }

  public MemberCounts withPendingCount(int count) {
    return withCounts(changedCount, count);
  }

  private MemberCounts withCounts(int newChangedCount, int newPendingCount) {
    return new MemberCounts(
        presentCount,
        joinedCount,
        activeCount,
        optOutCount,
        waitingCount,
        updateCount,
        returnedCount,
        newChangedCount,
        lateReplyCount,
        slowCount,
        followsOutage,
        newPendingCount);
  }
}
