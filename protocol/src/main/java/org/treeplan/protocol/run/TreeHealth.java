package org.treeplan.protocol.run;

/**
 * The root's latest report on its tree. It is advisory and does not pass through the log.
 *
 * @param rootAgent an agent number, or -1 before the first report
 * @param rootChildAgents the agent numbers of the collectors directly below the root
 * @param replyCount members that replied in the last iteration
 * @param maskedJoinerCount joiners whose sum has not been opened yet
 * @param latencyMicros typical time from a collector's poll to its members' replies
 * @param hasRejectedJoins whether a search with the late joiners converged above the committed cost
 * @param teams spares a new root from finding the failed teams again
 */
public record TreeHealth(
    int rootAgent,
    int[] rootChildAgents,
    int cohortCount,
    int failedCohortCount,
    int replyCount,
    int maskedJoinerCount,
    long latencyMicros,
    int iterationCount,
    boolean converged,
    boolean hasRejectedJoins,
    TeamChoice teams) {
  public static final TreeHealth UNKNOWN =
      new TreeHealth(-1, new int[0], 0, 0, 0, 0, 0, 0, false, false, TeamChoice.UNKNOWN);
}
