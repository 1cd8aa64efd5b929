package org.treeplan.protocol.root;

import static org.treeplan.protocol.run.Assessment.HOME_COUNT_STEP;
import static org.treeplan.protocol.run.Assessment.STEP_WATTS;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.LimitProof;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.Shortfall;

/**
 * Condenses a withheld total into a few rounded figures: a reduction is at least as reported, and a
 * peak or a rebound at most. No limit shifts the steps to which a total is rounded, so repeated
 * runs with other limits do not refine a figure.
 *
 * @param before the amended result, or the total of the default plans
 */
record Assessor(RunSpec spec, RoundProposal before) {
  /**
   * @param moveCount the moves from {@code before} to {@code after}, of which a home may have
   *     several
   */
  Assessment assessRound(RoundProposal after, long moveCount, int waitingCount) {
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
    long movedCount =
        isFirstRun()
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
        spec.listShortfalls(after.listZoneTotals()).isEmpty(),
        listRoundedShortfalls(after),
        after.stopReport().stream()
            .flatMap(report -> report.proofs().stream())
            .mapToInt(LimitProof::nodeIndex)
            .toArray(),
        /* omittedCount= */ 0);
  }

  private List<Shortfall> listRoundedShortfalls(RoundProposal after) {
    Limits limits = spec.request().search().objective().limits();
    List<Shortfall> shortfalls = new ArrayList<>();
    shortfalls.add(
        new Shortfall(
            Grid.NO_NODE,
            computeShortfallWatts(
                before.total(), after.total(), limits::getLowerWatts, limits::getUpperWatts)));
    Grid grid = spec.getGrid();
    List<long[]> beforeTotals = grid.computeNodeTotals(before.listZoneTotals());
    List<long[]> afterTotals = grid.computeNodeTotals(after.listZoneTotals());
    for (int index = 0; index < grid.nodes().size(); index++) {
      Grid.Node node = grid.nodes().get(index);
      shortfalls.add(
          new Shortfall(
              index,
              computeShortfallWatts(
                  beforeTotals.get(index),
                  afterTotals.get(index),
                  node::getLowerWatts,
                  node::getUpperWatts)));
    }
    return shortfalls.stream().filter(shortfall -> shortfall.watts() > 0).toList();
  }

  /** Takes each slot at the step nearest to its limit. The steps start from a known total. */
  private long computeShortfallWatts(
      long[] beforeWatts, long[] afterWatts, IntToLongFunction lower, IntToLongFunction upper) {
    long maxWatts = 0;
    for (int slot : streamUnfrozenSlots().toArray()) {
      long knownWatts = isFirstRun() ? 0 : beforeWatts[slot];
      long lowWatts = knownWatts + roundDown(afterWatts[slot] - knownWatts, STEP_WATTS);
      long highWatts = knownWatts + roundUp(afterWatts[slot] - knownWatts, STEP_WATTS);
      maxWatts = Math.max(maxWatts, lowWatts - Math.min(lowWatts, upper.applyAsLong(slot)));
      maxWatts = Math.max(maxWatts, Math.max(highWatts, lower.applyAsLong(slot)) - highWatts);
    }
    return roundUp(maxWatts, STEP_WATTS);
  }

  private boolean isFirstRun() {
    return spec.request().findBase().isEmpty();
  }

  private Optional<RunTerms.Reduction> findReduction() {
    return spec.request().terms().reduction();
  }

  private long[] selectWatts(RoundProposal round) {
    Grid grid = spec.getGrid();
    int node = spec.request().terms().findReducedNode(grid);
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
