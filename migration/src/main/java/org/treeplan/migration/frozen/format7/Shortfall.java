package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;

/**
 * A limit that is not met in a slot that the run can change.
 *
 * @param nodeIndex of the grid node, or {@link Grid#NO_NODE} for the limits on the total
 * @param watts the distance from the limit in the worst slot
 */
public record Shortfall(int nodeIndex, long watts) {

  /** Returns the shortfalls of {@code zoneTotals}: that of the total first, then the nodes'. */
  public static List<Shortfall> listShortfalls(
      RunRequest request, Grid grid, List<long[]> zoneTotals) {
    Freeze freeze = request.getFreeze();
    List<Shortfall> shortfalls = new ArrayList<>();
    request.search().objective().limits().findViolations(Aggregate.sum(zoneTotals)).stream()
        .filter(violation -> !freeze.isFrozen(violation.slot()))
        .mapToLong(Limits.Violation::computeDistanceWatts)
        .max()
        .ifPresent(watts -> shortfalls.add(new Shortfall(Grid.NO_NODE, watts)));
    for (Grid.Violation violation :
        grid.findViolations(zoneTotals, freeze.firstSlot(), freeze.endSlot())) {
      long watts = violation.shortfallWatts().stream().mapToLong(Math::abs).max().orElseThrow();
      shortfalls.add(new Shortfall(violation.nodeIndex(), watts));
    }
    return shortfalls;
  }
}
