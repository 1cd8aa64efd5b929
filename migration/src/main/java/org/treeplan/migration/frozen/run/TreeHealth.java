package org.treeplan.migration.frozen.run;

/**
 * The coordinator's latest report on a run. It is advisory and does not pass through the log.
 * Agents are named by agent number.
 *
 * @param rootAgent -1 before the first report
 * @param rootChildAgents the collectors directly below the root
 * @param replyCount joined members that answer polls
 * @param offsetCount present members with an offset
 * @param latencyMicros the duration of the latest iteration
 * @param faultyAgents the devices that are excluded
 * @param countsOffsets false in a report of ledger format 4, where only members that have not
 *     joined count as waiting
 * @param hasUncoveredChanges whether a home has returned or changed its plans since the root
 *     decided on the latest round
 */
public record TreeHealth(
    int rootAgent,
    int[] rootChildAgents,
    int cohortCount,
    int failedCohortCount,
    int replyCount,
    int offsetCount,
    long latencyMicros,
    int iterationCount,
    boolean converged,
    int[] faultyAgents,
    boolean countsOffsets,
    boolean hasUncoveredChanges) {
  public static final TreeHealth UNKNOWN =
      new TreeHealth(-1, new int[0], 0, 0, 0, 0, 0, 0, false, new int[0], false, false);
}
