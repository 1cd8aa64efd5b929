package org.treeplan.testkit.history;

import java.util.List;
import java.util.Map;

/**
 * The node totals of a round, or the sums of one host's selections by node.
 *
 * @param shortfallWatts for a round: per slot, the summed excess over all node limits
 * @param minGroupSize for a round: the fewest agents that are under exactly the same published
 *     nodes
 * @param allowedGroupSize the lowest {@code minGroupSize} that the grid permits for the operator
 */
record NodeSums(
    int round,
    Map<String, List<Long>> wattsByNode,
    List<Long> shortfallWatts,
    long minGroupSize,
    int allowedGroupSize) {}
