package org.treeplan.protocol.run;

import java.util.List;

/**
 * What the root reports about a total that it withholds. Every power is a multiple of {@link
 * #STEP_WATTS}. The changes are those of the {@link RunTerms.Reduction}'s node, if it has one, and
 * compare with the amended result or the default plans.
 *
 * @param peakBeforeWatts of the unfrozen slots, like {@code peakWatts}
 * @param minReductionWatts the least fall in a slot of the reduction; 0 without one
 * @param reboundWatts the largest rise in any other slot
 * @param movedCount at least the number of homes that move; a multiple of {@link #HOME_COUNT_STEP}
 * @param waitingCount the homes whose latest plans the total lacks
 * @param infeasibleNodes those of {@code shortfalls} that no selection can avoid
 * @param defaultWatts the total of the default plans, if the run then reveals a total in place of
 *     that; otherwise empty
 */
public record Assessment(
    long peakBeforeWatts,
    long peakWatts,
    long minReductionWatts,
    long meanReductionWatts,
    long reboundWatts,
    int movedCount,
    int waitingCount,
    List<Shortfall> shortfalls,
    int[] infeasibleNodes,
    long[] defaultWatts) {
  public static final long STEP_WATTS = 5_000;
  public static final int HOME_COUNT_STEP = 10;
}
