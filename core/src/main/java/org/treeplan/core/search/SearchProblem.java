package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.ApproximateCost;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

/**
 * The constants of one run's search. Neither the objective nor any total has frozen slots.
 *
 * @param isAmendment whether the search starts from an earlier result, and should move few homes
 * @param frozenLookaheadCount how many of the last slots are frozen, and so have no node limits
 */
public record SearchProblem(
    SearchSettings settings,
    Grid grid,
    int cohortCount,
    int minMovers,
    boolean isAmendment,
    int frozenLookaheadCount) {
  public SearchProblem(
      SearchSettings settings, Grid grid, int cohortCount, int minMovers, boolean isAmendment) {
    this(settings, grid, cohortCount, minMovers, isAmendment, 0);
  }

  /** Returns the cost of the totals of all zones. */
  public ApproximateCost computeCost(List<long[]> zoneTotals) {
    ApproximateCost cost =
        ApproximateCost.createFunction(getObjective()).apply(Aggregate.sum(zoneTotals));
    return new ApproximateCost(
        grid.computeViolationWatts(
            zoneTotals, 0, Aggregate.getSlotCount(zoneTotals.get(0)) - frozenLookaheadCount),
        cost.limitViolationWatts(),
        cost.value());
  }

  Objective getObjective() {
    return settings.objective();
  }

  /** Returns whether each home's best plan is independent of the other homes' plans. */
  boolean isSeparable() {
    return getObjective().isSeparable() && grid.isEmpty();
  }

  /** Returns the grid's nodes, and then the objective's limits as a node above all zones. */
  List<NodeLimit> listLimits(List<long[]> zoneTotals) {
    int slotCount = Aggregate.getSlotCount(zoneTotals.get(0));
    List<NodeLimit> limits = new ArrayList<>();
    for (int index = 0; index < grid.nodes().size(); index++) {
      Grid.Node node = grid.nodes().get(index);
      long[] lowerWatts = new long[slotCount];
      long[] upperWatts = new long[slotCount];
      Arrays.fill(lowerWatts, -node.exportLimitWatts());
      Arrays.fill(upperWatts, node.importLimitWatts());
      Arrays.fill(
          lowerWatts, slotCount - frozenLookaheadCount, slotCount, -Objective.MAX_CURVE_VALUE);
      Arrays.fill(
          upperWatts, slotCount - frozenLookaheadCount, slotCount, Objective.MAX_CURVE_VALUE);
      limits.add(
          NodeLimit.create(
              index, findZones(index), new Limits(lowerWatts, upperWatts), zoneTotals));
    }
    if (!getObjective().limits().isEmpty()) {
      limits.add(
          NodeLimit.create(
              Grid.NO_NODE, findZones(Grid.NO_NODE), getObjective().limits(), zoneTotals));
    }
    return limits;
  }

  /** Returns the zones that {@code node} supplies; all for {@link Grid#NO_NODE}. */
  BitSet findZones(int node) {
    BitSet zones = new BitSet();
    IntStream.range(0, grid.getZoneCount())
        .filter(
            zone ->
                node == Grid.NO_NODE
                    || Arrays.stream(grid.findPath(zone)).anyMatch(other -> other == node))
        .forEach(zones::set);
    return zones;
  }
}
