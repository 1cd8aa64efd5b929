package org.treeplan.protocol.message;

/**
 * The member counts after an iteration. The root learns no member's identity.
 *
 * @param presentCount members that answer polls, however slowly
 * @param joinedCount members whose working token names one of their plans
 * @param activeCount joined members that are connected and can move; a bound must cover them all
 * @param waitingCount present members with plans that the run does not count yet
 * @param rejectedCount waiting members that are left out of the next sum of joins
 * @param returnedCount active members that were absent before this iteration
 * @param lateReplyCount summed replies that answer an earlier poll
 * @param openedJoinCount joins and revisions in the opened sums
 * @param canRetryJoin whether a join that was not opened may succeed if it is repeated at once
 */
public record Census(
    int presentCount,
    int joinedCount,
    int activeCount,
    int waitingCount,
    int rejectedCount,
    int returnedCount,
    int lateReplyCount,
    int openedJoinCount,
    boolean canRetryJoin) {

  /** Returns the number of joins that a sum could hold now. */
  public int countPendingJoins() {
    return waitingCount - rejectedCount;
  }
}
