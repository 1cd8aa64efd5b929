package org.treeplan.migration.frozen.format7;

/**
 * The counts of a {@link RunAttendance}, which a final run keeps after its agents are discarded.
 *
 * @param conditionCounts at twice the ordinal of an {@link AgentCondition}, plus 1 for joined
 *     agents
 * @param statusCounts by the ordinal of an {@link AgentStatus}
 */
public record AttendanceCounts(
    int[] conditionCounts, int[] statusCounts, int[] zoneWaitingCounts) {}
