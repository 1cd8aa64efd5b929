package org.treeplan.migration.frozen.run;

/**
 * A proof that a limit cannot be met by the homes that were connected.
 *
 * @param nodeIndex of the grid node, or {@link Grid#NO_NODE} for the limits of the objective
 * @param minShortfallWatts every selection is at least this far outside the limit in some slot
 */
public record LimitProof(int nodeIndex, long minShortfallWatts) {}
