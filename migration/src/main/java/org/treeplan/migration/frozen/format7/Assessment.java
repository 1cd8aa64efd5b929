package org.treeplan.migration.frozen.format7;

import java.util.List;

/**
 * What the root reports about a total that it withholds. Every power is a multiple of 5 kW. The
 * changes are those of the {@link RunTerms.Reduction}'s node, if it has one, and compare with the
 * amended result or the default plans.
 *
 * @param peakBeforeWatts of the unfrozen slots, like {@code peakWatts}
 * @param minReductionWatts the least fall in a slot of the reduction; 0 without one
 * @param reboundWatts the largest rise in any other slot
 * @param movedCount at least the number of homes that move; a multiple of {@code HOME_COUNT_STEP}
 * @param waitingCount the homes whose latest plans the total lacks
 * @param shortfalls omits those that the rounding of the total hides
 * @param infeasibleNodes the indexes, as in {@link Shortfall}, of the limits that no selection
 *     meets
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
    int[] infeasibleNodes) {}
