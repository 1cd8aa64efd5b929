package org.treeplan.migration.frozen.format7;

/**
 * A proof that a limit cannot be met by the homes that were connected.
 *
 * @param nodeIndex of the grid node, or {@link Grid#NO_NODE} for the limits of the objective
 * @param minShortfallWatts every selection is at least this far outside the limit in some slot
 * @param coveredAgentCount the agents that the proof lets choose any plan; all others are fixed
 * @param waitingCount the fixed agents that were connected, but did not follow their counted plans
 */
public record LimitProof(
    int nodeIndex, long minShortfallWatts, int coveredAgentCount, int waitingCount) {}
