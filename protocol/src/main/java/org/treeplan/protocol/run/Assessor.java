package org.treeplan.protocol.run;

import static org.treeplan.protocol.run.Assessment.HOME_COUNT_STEP;
import static org.treeplan.protocol.run.Assessment.STEP_WATTS;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;

/**
 * Condenses a conditional run's total into a few rounded figures: a reduction is at least as
 * reported, and a peak or a rebound at most. No limit shifts the steps to which a total is rounded,
 * so repeated runs with other limits do not refine a figure.
 *
 * @param before the totals from which the run starts
 * @param beforeWatts {@link Totals#selectWatts} of the amended result
 */
public record Assessor(RunRequest request, Totals before, long[] beforeWatts) {
  public Assessor(RunRequest request, Totals before) {
    this(request, before, before.selectWatts(request.terms()));
  }

  /** One total per zone of {@code grid}. */
  public record Totals(Grid grid, List<long[]> zoneTotals) {
    /** Requires that {@code run} has a round. */
    public static Totals createFromResult(RunStatus run) {
      return new Totals(run.runGrid().grid(), run.latestRound().orElseThrow().listZoneTotals());
    }

    /** Returns the total of the reduction's node, or else that of all homes. */
    public long[] selectWatts(RunTerms terms) {
      int node = terms.findReducedNode(grid);
      return node == Grid.NO_NODE
          ? Aggregate.sum(zoneTotals)
          : grid.computeNodeTotals(zoneTotals).get(node);
    }
  }

  /**
   * Compares {@code after}, which must have the zones of {@link #before} if it misses a limit.
   *
   * @param homes its {@code movedCount} need not be rounded
   * @param infeasibleNodes see {@link Assessment}
   */
  public Assessment assessTotals(Totals after, Assessment.HomeCounts homes, int[] infeasibleNodes) {
    long[] afterWatts = after.selectWatts(request.terms());
    IntPredicate isReduced =
        slot -> request.terms().reduction().filter(asked -> asked.containsSlot(slot)).isPresent();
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
    boolean meetsLimits =
        Shortfall.listShortfalls(request, after.grid(), after.zoneTotals()).isEmpty();
    return new Assessment(
        computePeakWatts(beforeWatts),
        computePeakWatts(afterWatts),
        falls.getCount() == 0 ? 0 : roundDown(falls.getMin(), STEP_WATTS),
        roundDown((long) Math.floor(falls.getAverage()), STEP_WATTS),
        roundUp(reboundWatts, STEP_WATTS),
        (int) roundUp(homes.movedCount(), HOME_COUNT_STEP),
        homes.waitingCount(),
        meetsLimits,
        meetsLimits ? List.of() : listRoundedShortfalls(after),
        infeasibleNodes,
        homes.fixedCount());
  }

  private List<Shortfall> listRoundedShortfalls(Totals after) {
    Limits limits = request.search().objective().limits();
    List<Shortfall> shortfalls = new ArrayList<>();
    shortfalls.add(
        new Shortfall(
            Grid.NO_NODE,
            computeShortfallWatts(
                Aggregate.sum(before.zoneTotals()),
                Aggregate.sum(after.zoneTotals()),
                limits::getLowerWatts,
                limits::getUpperWatts)));
    Grid grid = after.grid();
    List<long[]> beforeTotals = grid.computeNodeTotals(before.zoneTotals());
    List<long[]> afterTotals = grid.computeNodeTotals(after.zoneTotals());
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

  /** Takes each slot at the step nearest to its limit. The steps start from the known total. */
  private long computeShortfallWatts(
      long[] startWatts, long[] afterWatts, IntToLongFunction lower, IntToLongFunction upper) {
    long maxWatts = 0;
    for (int slot : streamUnfrozenSlots().toArray()) {
      long changeWatts = afterWatts[slot] - startWatts[slot];
      long lowWatts = startWatts[slot] + roundDown(changeWatts, STEP_WATTS);
      long highWatts = startWatts[slot] + roundUp(changeWatts, STEP_WATTS);
      maxWatts = Math.max(maxWatts, lowWatts - Math.min(lowWatts, upper.applyAsLong(slot)));
      maxWatts = Math.max(maxWatts, Math.max(highWatts, lower.applyAsLong(slot)) - highWatts);
    }
    return roundUp(maxWatts, STEP_WATTS);
  }

  private long computePeakWatts(long[] watts) {
    return roundUp(
        streamUnfrozenSlots().mapToLong(slot -> watts[slot]).max().orElse(0), STEP_WATTS);
  }

  private IntStream streamUnfrozenSlots() {
    return IntStream.range(request.getFreeze().firstSlot(), request.getFreeze().endSlot());
  }

  private static long roundDown(long value, long step) {
    return Math.floorDiv(value, step) * step;
  }

  private static long roundUp(long value, long step) {
    return -roundDown(-value, step);
  }
}
