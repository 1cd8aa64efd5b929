package org.treeplan.migration.frozen.format7;

import java.util.function.IntPredicate;

/**
 * The zones of a run.
 *
 * @param agentNodes for each roster index, the node of its zone or an unenforced one below that
 * @param minMovers see {@link RunGrid#zoneMinMovers}
 */
record Zoning(int[] agentNodes, IntPredicate isEnforced, int[] minMovers) {}
