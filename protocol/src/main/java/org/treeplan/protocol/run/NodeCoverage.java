package org.treeplan.protocol.run;

import java.util.BitSet;

/**
 * Whose plans the totals of a run's enforced nodes hold, and who may read them.
 *
 * @param restrictedNodes the nodes whose totals, or whose differences from other totals, cover too
 *     few homes to be published, and those whose estimated load has a fallback curve
 * @param displacedAgents the roster indexes whose zone is under other enforced nodes than their
 *     connection
 * @param estimatedCounts per node, its homes that are in none of its zones, and count against its
 *     limits at their standard profiles; empty without displaced agents
 * @param foreignCounts per node, the homes in its zones that are not connected to it; likewise
 * @param estimatedHomeCount the homes that any of {@code estimatedCounts} includes
 * @param foreignHomeCount the homes that any of {@code foreignCounts} includes
 */
public record NodeCoverage(
    BitSet restrictedNodes,
    BitSet displacedAgents,
    int[] estimatedCounts,
    int[] foreignCounts,
    int estimatedHomeCount,
    int foreignHomeCount) {
  public static final NodeCoverage NONE =
      new NodeCoverage(new BitSet(), new BitSet(), new int[0], new int[0], 0, 0);

  public int getEstimatedCount(int node) {
    return estimatedCounts.length == 0 ? 0 : estimatedCounts[node];
  }

  public int getForeignCount(int node) {
    return foreignCounts.length == 0 ? 0 : foreignCounts[node];
  }

  NodeCoverage withoutAgents() {
    return new NodeCoverage(
        restrictedNodes,
        new BitSet(),
        estimatedCounts,
        foreignCounts,
        estimatedHomeCount,
        foreignHomeCount);
  }
}
