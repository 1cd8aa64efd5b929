package org.treeplan.protocol.run;

import java.util.Optional;

/**
 * A run as the operator sees it.
 *
 * @param joinedCount agents whose join is recorded and, once round 0 exists, admitted
 * @param waitingCount agents that sent a join but are still counted at their standard profile
 * @param startedAtMillis the time of round 0, or 0
 * @param finalizedAtMillis the time of the final entry, or 0
 */
public record RunStatus(
    int number,
    String id,
    RunRequest request,
    RunPhase phase,
    int agentCount,
    int joinedCount,
    int waitingCount,
    int epoch,
    TreeHealth health,
    Optional<Round> latestRound,
    long startedAtMillis,
    long finalizedAtMillis) {}
