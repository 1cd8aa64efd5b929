package org.treeplan.protocol.root;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.SearchProblem;
import org.treeplan.protocol.run.RunRequest;

/**
 * The problem that an amendment solves before its first round, if its update has exceeded a cap
 * that the amended result meets, and that result misses the same limit in other slots.
 *
 * <p>All slots of a limit share one summed shortfall, so moving load from the cap's slots into the
 * missed ones gains nothing, and no later round could restore the cap. This problem lacks the
 * missed caps, and has any other missed upper limit raised to the updated total.
 */
final class CapRestoration {
  /**
   * The upper limit of one node or of the total, over the unfrozen slots.
   *
   * @param uncappedWatts the limit that stays if a cap is dropped, as far as the root knows it
   */
  private record UpperLimit(
      IntToLongFunction limitWatts,
      IntToLongFunction uncappedWatts,
      IntPredicate isCapped,
      long[] baseWatts,
      long[] updatedWatts) {
    boolean needsRestoration() {
      return streamSlots().anyMatch(this::isMissed)
          && streamSlots()
              .filter(isCapped)
              .anyMatch(slot -> !isMissed(slot) && isExceeded(updatedWatts, slot));
    }

    long[] computeRelaxedWatts() {
      return streamSlots().mapToLong(this::computeRelaxedWatts).toArray();
    }

    private long computeRelaxedWatts(int slot) {
      long watts = limitWatts.applyAsLong(slot);
      if (!isMissed(slot)) {
        return watts;
      }
      watts = Math.max(watts, updatedWatts[slot]);
      return isCapped.test(slot) ? Math.max(watts, uncappedWatts.applyAsLong(slot)) : watts;
    }

    private boolean isMissed(int slot) {
      return isExceeded(baseWatts, slot);
    }

    private boolean isExceeded(long[] watts, int slot) {
      return watts[slot] > limitWatts.applyAsLong(slot);
    }

    private IntStream streamSlots() {
      return IntStream.range(0, Aggregate.getSlotCount(baseWatts));
    }
  }

  private CapRestoration() {}

  /** Relaxes {@code problem}. The totals are per zone, without the frozen slots. */
  static Optional<SearchProblem> findProblem(
      RunRequest request, SearchProblem problem, List<long[]> base, List<long[]> updated) {
    int frozenCount = request.getFrozenSlotCount();
    Objective objective = problem.settings().objective();
    Limits limits = objective.limits();
    UpperLimit total =
        new UpperLimit(
            slot -> Math.min(Objective.MAX_CURVE_VALUE, limits.getUpperWatts(slot)),
            slot -> Objective.MAX_CURVE_VALUE,
            slot ->
                request.terms().getTotalCapWatts(frozenCount + slot) < Objective.MAX_CURVE_VALUE,
            Aggregate.sum(base),
            Aggregate.sum(updated));
    Grid grid = problem.grid();
    List<UpperLimit> nodeLimits = listNodeLimits(request, grid, base, updated);
    if (!total.needsRestoration() && nodeLimits.stream().noneMatch(UpperLimit::needsRestoration)) {
      return Optional.empty();
    }
    List<Grid.Node> nodes = new ArrayList<>();
    for (Grid.Node node : grid.nodes()) {
      long[] importWatts = nodeLimits.get(nodes.size()).computeRelaxedWatts();
      Arrays.setAll(importWatts, slot -> importWatts[slot] + node.getOtherLoadWatts(slot));
      nodes.add(node.withSlots(node.slots().withImportWatts(importWatts)));
    }
    Limits relaxed =
        limits.isEmpty() ? limits : new Limits(limits.lowerWatts(), total.computeRelaxedWatts());
    return Optional.of(
        problem.withLimits(objective.withLimits(relaxed), new Grid(nodes, grid.zoneNodes())));
  }

  /** The root knows the periods of the nodes' caps, but not their nodes. */
  private static List<UpperLimit> listNodeLimits(
      RunRequest request, Grid grid, List<long[]> base, List<long[]> updated) {
    int frozenCount = request.getFrozenSlotCount();
    IntPredicate isCapped =
        slot ->
            request.terms().nodeCaps().stream()
                .anyMatch(
                    cap ->
                        frozenCount + slot >= cap.firstSlot()
                            && frozenCount + slot < cap.getEndSlot());
    List<long[]> baseTotals = grid.computeNodeTotals(base);
    List<long[]> updatedTotals = grid.computeNodeTotals(updated);
    List<UpperLimit> limits = new ArrayList<>();
    for (Grid.Node node : grid.nodes()) {
      limits.add(
          new UpperLimit(
              node::getUpperWatts,
              slot -> node.importLimitWatts() - node.getOtherLoadWatts(slot),
              isCapped,
              baseTotals.get(limits.size()),
              updatedTotals.get(limits.size())));
    }
    return limits;
  }
}
