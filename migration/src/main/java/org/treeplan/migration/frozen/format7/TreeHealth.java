package org.treeplan.migration.frozen.format7;

/**
 * The coordinator's latest report on a run. It is advisory and does not pass through the log.
 * Agents are named by agent number.
 *
 * @param rootAgent -1 before the first report
 * @param rootChildAgents the collectors directly below the root
 * @param replyCount joined members that answer polls
 * @param waitingCount connected members that do not follow their counted plan; before round 0,
 *     those that have plans
 * @param latencyMicros the duration of the latest iteration
 * @param faultyAgents the devices that are excluded
 * @param hasUncoveredChanges whether a home has returned or changed its plans since the root
 *     decided on the latest round
 * @param revertedCount those of {@code waitingCount} whose update the root has opened and reverted,
 *     because it raised the cost
 * @param hasOnlyLongPlans whether the latest plans of every member that has reported any go past
 *     midnight
 */
public record TreeHealth(
    int rootAgent,
    int[] rootChildAgents,
    int cohortCount,
    int failedCohortCount,
    int replyCount,
    int waitingCount,
    long latencyMicros,
    int iterationCount,
    boolean converged,
    int[] faultyAgents,
    boolean hasUncoveredChanges,
    int revertedCount,
    boolean hasOnlyLongPlans) {}
