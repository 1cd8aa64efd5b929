package org.treeplan.protocol.message;

/**
 * The member counts after an iteration. The root learns no member's identity.
 *
 * @param presentCount members that answer polls, however slowly
 * @param joinedCount members that are active, or whose working token names one of their plan sets
 * @param activeCount members that are connected and can move; a bound must cover them all
 * @param waitingCount present members with an offset
 * @param returnedCount active members that were absent or had other plans before this iteration
 * @param arrivalCount members that have got an offset or a revised shift in this iteration
 * @param lateReplyCount summed replies that answer an earlier poll
 * @param batchSize after round 0, the offsets that could be opened now
 * @param exposedBatchSize those of the zones in which all are of sites that have accepted exposure
 * @param changedCount members that have reported other plans or a restart in this iteration
 * @param revisedCount active members whose working shift was none of their latest plans' before
 *     this iteration
 * @param revisedDefaultCount those of {@code waitingCount} whose anchor is a default plan
 * @param uncountedCount connected members that have lost their counted plans, or withhold newer
 *     ones
 */
public record MemberCounts(
    int presentCount,
    int joinedCount,
    int activeCount,
    int waitingCount,
    int returnedCount,
    int arrivalCount,
    int lateReplyCount,
    int batchSize,
    int exposedBatchSize,
    int changedCount,
    int revisedCount,
    int revisedDefaultCount,
    int uncountedCount) {
  public static final MemberCounts EMPTY = new MemberCounts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Returns whether the working total counts a connected member at none of its latest plans. */
  public boolean hasEstimates() {
    return waitingCount > 0 || revisedCount > 0 || uncountedCount > 0;
  }
}
