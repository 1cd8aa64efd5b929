package org.treeplan.protocol.root;

import static org.treeplan.protocol.run.Assessment.HOME_COUNT_STEP;
import static org.treeplan.protocol.run.Assessment.STEP_WATTS;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.LimitProof;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.Shortfall;

/**
 * Condenses a withheld total into a few rounded figures. Each is rounded against the operator's
 * interest, so a reduction is at least as reported, and a shortfall or a rebound at most.
 *
 * @param before the amended result, or the total of the default plans
 */
record Assessor(RunSpec spec, RoundProposal before) {
  /**
   * @param moveCount the moves from {@code before} to {@code after}, of which a home may have
   *     several
   * @param isRevealed whether {@code after} becomes a round
   */
  Assessment assessRound(
      RoundProposal after, long moveCount, int waitingCount, boolean isRevealed) {
    long[] beforeWatts = selectWatts(before);
    long[] afterWatts = selectWatts(after);
    IntPredicate isReduced =
        slot -> findReduction().filter(window -> window.containsSlot(slot)).isPresent();
    LongSummaryStatistics falls =
        streamUnfrozenSlots()
            .filter(isReduced)
            .mapToLong(slot -> beforeWatts[slot] - afterWatts[slot])
            .summaryStatistics();
    long reboundWatts =
        streamUnfrozenSlots()
            .filter(isReduced.negate())
            .mapToLong(slot -> afterWatts[slot] - beforeWatts[slot])
            .reduce(0, Math::max);
    boolean isFirstRun = spec.request().findBase().isEmpty();
    long movedCount =
        isFirstRun
            ? Aggregate.getMovedCount(after.total())
            : Math.min(moveCount, spec.roster().getAgentCount());
    return new Assessment(
        computePeakWatts(beforeWatts),
        computePeakWatts(afterWatts),
        falls.getCount() == 0 ? 0 : roundDown(falls.getMin(), STEP_WATTS),
        roundDown((long) Math.floor(falls.getAverage()), STEP_WATTS),
        roundUp(reboundWatts, STEP_WATTS),
        (int) roundUp(movedCount, HOME_COUNT_STEP),
        waitingCount,
        spec.listShortfalls(after.listZoneTotals()).stream()
            .map(unmet -> new Shortfall(unmet.nodeIndex(), roundUp(unmet.watts(), STEP_WATTS)))
            .toList(),
        after.stopReport().stream()
            .flatMap(report -> report.proofs().stream())
            .mapToInt(LimitProof::nodeIndex)
            .toArray(),
        isFirstRun && isRevealed
            ? Arrays.stream(Aggregate.getWatts(before.total()))
                .map(watts -> roundDown(watts + STEP_WATTS / 2, STEP_WATTS))
                .toArray()
            : new long[0]);
  }

  private Optional<RunTerms.Reduction> findReduction() {
    return spec.request().terms().reduction();
  }

  private long[] selectWatts(RoundProposal round) {
    Grid grid = spec.getGrid();
    List<String> ids = grid.nodes().stream().map(Grid.Node::id).toList();
    int node =
        findReduction().flatMap(RunTerms.Reduction::nodeId).map(ids::indexOf).orElse(Grid.NO_NODE);
    return node == Grid.NO_NODE
        ? round.total()
        : grid.computeNodeTotals(round.listZoneTotals()).get(node);
  }

  private long computePeakWatts(long[] watts) {
    return roundUp(
        streamUnfrozenSlots().mapToLong(slot -> watts[slot]).max().orElse(0), STEP_WATTS);
  }

  private IntStream streamUnfrozenSlots() {
    return IntStream.range(
        spec.request().getFreeze().firstSlot(), spec.request().getFreeze().endSlot());
  }

  private static long roundDown(long value, long step) {
    return Math.floorDiv(value, step) * step;
  }

  private static long roundUp(long value, long step) {
    return -roundDown(-value, step);
  }
}
