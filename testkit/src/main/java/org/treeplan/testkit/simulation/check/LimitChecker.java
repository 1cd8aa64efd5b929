package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.check.GroupLimit.UNLIMITED_WATTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.testkit.simulation.Violation;

/** Compares a final run's shortfall with what a central search achieves. */
public final class LimitChecker {
  /** A limit must be met if some selection stays below it by this share. */
  public static final double SPARE_SHARE = 0.03;

  private LimitChecker() {}

  /**
   * Requires that a final run which exceeds a limit says so, and has neither called a feasible
   * limit infeasible nor missed one that the agents which {@code canMove} meet with {@link
   * #SPARE_SHARE}. The last holds for the default budget and zones of at least 1,000 agents.
   */
  static void checkFinal(RunTruth run, StopReason reason, IntPredicate canMove) {
    List<GroupLimit> limits = listLimits(run);
    if (run.getRequest().search().objective().limits().isEmpty() && limits.size() == 1) {
      return;
    }
    SelectionSpace space =
        SelectionSpace.createForResult(run, run.getRequest().getFrozenSlotCount(), canMove);
    long shortfallWatts =
        limits.stream()
            .flatMapToLong(
                limit -> limit.streamShortfalls(space.computeTotal(limit.includesAgent())))
            .sum();
    boolean isCorrect =
        switch (reason) {
          case OPTIMAL, STALLED, LIMITS_MET -> shortfallWatts == 0;
          case LIMIT_INFEASIBLE -> !space.canMeet(limits);
          case BUDGET, DEADLINE ->
              shortfallWatts == 0
                  || !mustMeetLimits(run)
                  || !space.canMeet(
                      limits.stream().map(limit -> limit.tighten(SPARE_SHARE)).toList());
        };
    Violation.require(
        isCorrect,
        Violation.Invariant.PERSISTENT,
        () ->
            "run %s stops as %s with a shortfall of %s W; a central search %s its limits"
                .formatted(
                    run.getId(),
                    reason,
                    shortfallWatts,
                    space.canMeet(limits) ? "meets" : "misses"));
  }

  /**
   * Returns whether {@code zoneTotals} worsen a limit that the round violates: in its worst slot,
   * or in any slot of an amendment. An amendment's first round can only widen the bounds of round
   * 0.
   */
  static boolean raisesWorstShortfall(RunTruth run, int roundNumber, List<long[]> zoneTotals) {
    List<long[]> initialTotals = listZoneTotals(run, run.getRounds().get(roundNumber).round());
    List<long[]> acceptedTotals =
        roundNumber == 0 && run.findBase().isPresent() && run.getRounds().size() > 1
            ? listZoneTotals(run, run.getRounds().get(1).round())
            : initialTotals;
    return !run.getRequest().search().isClassic()
        && listLimits(run).stream()
            .anyMatch(
                limit -> {
                  long[] initialWatts = computeShortfalls(run, limit, initialTotals);
                  long[] acceptedWatts = computeShortfalls(run, limit, acceptedTotals);
                  Arrays.setAll(
                      initialWatts, slot -> Math.max(initialWatts[slot], acceptedWatts[slot]));
                  long[] watts = computeShortfalls(run, limit, zoneTotals);
                  long worstWatts = Arrays.stream(initialWatts).max().orElse(0);
                  boolean boundsEachSlot = run.findBase().isPresent();
                  return worstWatts > 0
                      && IntStream.range(0, watts.length)
                          .anyMatch(
                              slot ->
                                  watts[slot] > (boundsEachSlot ? initialWatts[slot] : worstWatts));
                });
  }

  /** A run without a grid has one zone. */
  static List<long[]> listZoneTotals(RunTruth run, Round round) {
    return run.getGrid().grid().isEmpty() ? List.of(round.total()) : round.listZoneTotals();
  }

  private static long[] computeShortfalls(RunTruth run, GroupLimit limit, List<long[]> zoneTotals) {
    List<long[]> includedTotals =
        IntStream.range(0, run.getLatestRound().agentCount())
            .filter(limit.includesAgent())
            .map(run.getGrid()::getZone)
            .distinct()
            .mapToObj(zoneTotals::get)
            .toList();
    return limit.streamShortfalls(Aggregate.sum(includedTotals)).toArray();
  }

  private static boolean mustMeetLimits(RunTruth run) {
    int[] zoneSizes = run.getGrid().zoneSizes();
    return run.getRequest().search().maxIterations() >= SearchSettings.DEFAULT_MAX_ITERATIONS
        && Arrays.stream(zoneSizes).min().orElse(run.getLatestRound().agentCount())
            >= GridDefinition.MIN_HOME_COUNT;
  }

  /** Returns the limit of the total, and then that of each node. */
  static List<GroupLimit> listLimits(RunTruth run) {
    Limits total = run.getRequest().search().objective().limits();
    List<GroupLimit> limits = new ArrayList<>();
    limits.add(
        createLimit(
            run,
            agent -> true,
            slot -> Math.max(-UNLIMITED_WATTS, total.getLowerWatts(slot)),
            slot -> Math.min(UNLIMITED_WATTS, total.getUpperWatts(slot))));
    RunGrid grid = run.getGrid();
    for (int index = 0; index < grid.grid().nodes().size(); index++) {
      int nodeIndex = index;
      Grid.Node node = grid.grid().nodes().get(index);
      limits.add(
          createLimit(
              run,
              agent ->
                  Arrays.stream(grid.grid().findPath(grid.getZone(agent)))
                      .anyMatch(other -> other == nodeIndex),
              slot -> -node.getExportLimitWatts(slot) - node.getOtherLoadWatts(slot),
              slot -> node.getImportLimitWatts(slot) - node.getOtherLoadWatts(slot)));
    }
    return limits;
  }

  private static GroupLimit createLimit(
      RunTruth run,
      IntPredicate includesAgent,
      IntToLongFunction lowerWatts,
      IntToLongFunction upperWatts) {
    int slotCount = run.getRequest().getSlotCount();
    int frozenCount = run.getRequest().getFrozenSlotCount();
    return new GroupLimit(
        includesAgent,
        IntStream.range(0, slotCount)
            .mapToLong(slot -> slot < frozenCount ? -UNLIMITED_WATTS : lowerWatts.applyAsLong(slot))
            .toArray(),
        IntStream.range(0, slotCount)
            .mapToLong(slot -> slot < frozenCount ? UNLIMITED_WATTS : upperWatts.applyAsLong(slot))
            .toArray());
  }
}
