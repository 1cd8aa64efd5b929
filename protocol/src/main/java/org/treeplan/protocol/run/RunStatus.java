package org.treeplan.protocol.run;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;

/**
 * A run as the operator sees it.
 *
 * @param joinedCount agents that are counted at one of their plans; before round 0, those that are
 *     ready to be
 * @param waitingCount agents whose latest plans lack their counted plan
 * @param latestTotal that of {@link #latestRound}
 * @param details may read from disk
 * @param gateClosureMillis when the search begins, unless the root postpones that
 * @param startedAtMillis the time of round 0, or 0
 * @param finalizedAtMillis the time of the final entry, or 0
 * @param isConverted whether a release before ledger format 7 stored the run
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
    Optional<long[]> latestTotal,
    long gateClosureMillis,
    long startedAtMillis,
    long finalizedAtMillis,
    Supplier<Details> details,
    boolean isConverted) {
  /** The parts that grow with the grid. */
  public record Details(Optional<Round> latestRound, RunGrid runGrid) {}

  public Optional<Round> latestRound() {
    return details.get().latestRound();
  }

  public RunGrid runGrid() {
    return details.get().runGrid();
  }

  /**
   * Returns why a final run has ended. It has met its deadline unless its search had stopped. A
   * converted run has only the report that it was stored with.
   */
  public Optional<StopReport> findStopReport() {
    if (phase != RunPhase.FINAL) {
      return Optional.empty();
    }
    Optional<StopReport> stored =
        latestRound()
            .flatMap(Round::stopReport)
            .map(report -> health.hasUncoveredChanges() ? report.withoutClaims() : report);
    if (stored.isPresent() || isConverted) {
      return stored;
    }
    boolean hasRestoredLimits = request.terms().isRolling() && listShortfalls().isEmpty();
    return Optional.of(
        new StopReport(hasRestoredLimits ? StopReason.LIMITS_MET : StopReason.DEADLINE, List.of()));
  }

  /** Returns those of the latest round; none without one. */
  public List<Shortfall> listShortfalls() {
    return latestRound()
        .map(round -> Shortfall.listShortfalls(request, runGrid().grid(), round.listZoneTotals()))
        .orElse(List.of());
  }

  /** Returns the frozen or the unfrozen slots in which the latest total is outside its limits. */
  public List<Limits.Violation> listTotalViolations(boolean isFrozen) {
    return latestTotal
        .map(total -> Shortfall.listTotalViolations(request, total, isFrozen))
        .orElse(List.of());
  }
}
