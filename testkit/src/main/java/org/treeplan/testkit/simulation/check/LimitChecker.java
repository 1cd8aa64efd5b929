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
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunSpec;

/** Compares a final run's shortfall with what a central search achieves. */
public final class LimitChecker {
  /** A limit must be met if some selection stays below it by this share. */
  public static final double SPARE_SHARE = 0.03;

  private LimitChecker() {}

  /**
   * Returns whether {@code run} exceeds a limit although the agents that {@code canMove} have a
   * selection that meets all limits with {@code spareShare} to spare.
   */
  public static boolean missesFeasibleLimit(RunTruth run, IntPredicate canMove, double spareShare) {
    List<GroupLimit> limits = listLimits(run);
    if (run.getRequest().search().objective().limits().isEmpty() && limits.size() == 1) {
      return false;
    }
    SelectionSpace space =
        SelectionSpace.createForResult(run, run.getRequest().getFrozenSlotCount(), canMove);
    return limits.stream()
            .anyMatch(
                limit ->
                    limit.streamShortfalls(space.computeTotal(limit.includesAgent())).sum() > 0)
        && space.canMeet(limits.stream().map(limit -> limit.tighten(spareShare)).toList());
  }

  /** Returns the limit of the total, and then that of each node. */
  private static List<GroupLimit> listLimits(RunTruth run) {
    Limits total = run.getRequest().search().objective().limits();
    List<GroupLimit> limits = new ArrayList<>();
    limits.add(
        createLimit(
            run,
            agent -> true,
            slot -> Math.max(-UNLIMITED_WATTS, total.getLowerWatts(slot)),
            slot -> Math.min(UNLIMITED_WATTS, total.getUpperWatts(slot))));
    RunGrid grid = run.findSpec().map(RunSpec::runGrid).orElse(RunGrid.NONE);
    for (int index = 0; index < grid.grid().nodes().size(); index++) {
      int nodeIndex = index;
      Grid.Node node = grid.grid().nodes().get(index);
      limits.add(
          createLimit(
              run,
              agent ->
                  Arrays.stream(grid.grid().findPath(grid.getZone(agent)))
                      .anyMatch(other -> other == nodeIndex),
              slot -> -node.exportLimitWatts(),
              slot -> node.importLimitWatts()));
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
