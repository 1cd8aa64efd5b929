package org.treeplan.node.ledgerapi;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Assessor;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.Shortfall;

/**
 * An {@link Assessment} as JSON. Its powers are those of the reduction's node, if it has one.
 *
 * @param minReductionWatts null without a reduction, like {@code meanReductionWatts}
 * @param movedCount no more homes than this move
 * @param fixedCount the homes that the verdict takes at their counted plans: offline, without plans
 *     or waiting
 */
public record AssessmentView(
    boolean meetsLimits,
    long peakBeforeWatts,
    long peakWatts,
    @Nullable Long minReductionWatts,
    @Nullable Long meanReductionWatts,
    long reboundWatts,
    int movedCount,
    int waitingCount,
    int fixedCount,
    List<UnmetLimit> unmetLimits) {
  /**
   * A limit that the best selection misses.
   *
   * @param nodeId null for the limits on the total
   * @param infeasible whether no selection of the connected homes meets it
   */
  public record UnmetLimit(@Nullable String nodeId, long shortfallWatts, boolean infeasible) {}

  /**
   * Returns the assessment of {@code run}, which for a run with a round is that of the latest. The
   * root reports its moves before each round, so their count covers it.
   */
  static Optional<Assessment> findFigures(LedgerState state, RunStatus run) {
    Optional<Assessment> reported = state.findAssessment(run.id());
    if (reported.isEmpty() || run.latestRound().isEmpty()) {
      return reported;
    }
    Assessment figures = reported.get();
    var homes =
        new Assessment.HomeCounts(
            figures.movedCount(), figures.waitingCount(), figures.fixedCount());
    return state
        .findAmendedTotals(run.id())
        .map(
            before ->
                new Assessor(run.request(), before)
                    .assessTotals(Assessor.Totals.createFromResult(run), homes, new int[0]))
        .or(() -> reported.filter(unused -> state.findBase(run).isPresent()));
  }

  /** Returns empty if the caller may not read the total that the figures are about. */
  static Optional<AssessmentView> create(RunStatus run, Assessment figures, NodeAccess access) {
    Optional<RunTerms.Reduction> reduction = run.request().terms().reduction();
    Grid grid = run.runGrid().grid();
    IntPredicate canRead = node -> node == Grid.NO_NODE || access.canReadTotal(run.runGrid(), node);
    if (!canRead.test(run.request().terms().findReducedNode(grid))) {
      return Optional.empty();
    }
    return Optional.of(
        new AssessmentView(
            figures.meetsLimits(),
            figures.peakBeforeWatts(),
            figures.peakWatts(),
            reduction.map(unused -> figures.minReductionWatts()).orElse(null),
            reduction.map(unused -> figures.meanReductionWatts()).orElse(null),
            figures.reboundWatts(),
            figures.movedCount(),
            figures.waitingCount(),
            Math.max(figures.fixedCount(), figures.waitingCount()),
            figures.shortfalls().stream()
                .filter(unmet -> canRead.test(unmet.nodeIndex()))
                .map(unmet -> describeLimit(grid, unmet, figures))
                .toList()));
  }

  private static UnmetLimit describeLimit(Grid grid, Shortfall unmet, Assessment figures) {
    int node = unmet.nodeIndex();
    return new UnmetLimit(
        node == Grid.NO_NODE ? null : grid.nodes().get(node).id(),
        unmet.watts(),
        IntStream.of(figures.infeasibleNodes()).anyMatch(other -> other == node));
  }
}
