package org.treeplan.protocol.run;

import java.util.List;

/**
 * What the root reports about the total of a conditional run. Every power is a multiple of {@link
 * #STEP_WATTS}. The changes are those of the {@link RunTerms.Reduction}'s node, if it has one, and
 * compare with the amended result.
 *
 * @param peakBeforeWatts of the unfrozen slots, like {@code peakWatts}
 * @param minReductionWatts the least fall in a slot of the reduction; 0 without one
 * @param reboundWatts the largest rise in any other slot
 * @param movedCount at least the number of homes that move; a multiple of {@link #HOME_COUNT_STEP}
 * @param waitingCount the homes whose latest plans the total lacks
 * @param shortfalls omits those that the rounding of the total hides
 * @param infeasibleNodes the indexes, as in {@link Shortfall}, of the limits that no selection
 *     meets
 * @param fixedCount the homes that the search cannot move: offline, without plans or waiting
 */
public record Assessment(
    long peakBeforeWatts,
    long peakWatts,
    long minReductionWatts,
    long meanReductionWatts,
    long reboundWatts,
    int movedCount,
    int waitingCount,
    boolean meetsLimits,
    List<Shortfall> shortfalls,
    int[] infeasibleNodes,
    int fixedCount) {
  public static final long STEP_WATTS = 5_000;
  public static final int HOME_COUNT_STEP = 10;

  /** The components of an assessment that no total gives. */
  public record HomeCounts(int movedCount, int waitingCount, int fixedCount) {}
}
