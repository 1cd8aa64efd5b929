package org.treeplan.migration.frozen.run;

import java.util.List;
import java.util.Optional;

/**
 * A run as the operator sees it.
 *
 * @param joinedCount agents that are counted at one of their plans; before round 0, those that are
 *     ready to be
 * @param waitingCount agents whose late or revised plans are not admitted yet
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
    long finalizedAtMillis,
    RunGrid runGrid) {
  /**
   * Returns why a final run has ended. It has met its deadline unless its search had stopped. The
   * search of ledger format 4 or older did not record that, so its reason is unknown.
   */
  public Optional<StopReport> findStopReport() {
    boolean isReasonUnknown =
        !health.countsOffsets()
            && latestRound
                .filter(round -> round.iteration() > 0 && round.stopReport().isEmpty())
                .isPresent();
    return phase == RunPhase.FINAL && !isReasonUnknown
        ? latestRound
            .flatMap(Round::stopReport)
            .map(report -> health.hasUncoveredChanges() ? report.withoutClaims() : report)
            .or(() -> Optional.of(new StopReport(StopReason.DEADLINE, List.of())))
        : Optional.empty();
  }
}
