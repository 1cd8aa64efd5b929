package org.treeplan.protocol.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;

/**
 * A limit that is not met in a slot that the run can change.
 *
 * @param nodeIndex of the grid node, or {@link Grid#NO_NODE} for the limits on the total
 * @param watts the distance from the limit in the worst slot
 */
public record Shortfall(int nodeIndex, long watts) {
  /** Returns the id of a node of {@code grid}, or an empty string for {@link Grid#NO_NODE}. */
  public static String getNodeId(Grid grid, int nodeIndex) {
    return nodeIndex == Grid.NO_NODE ? "" : grid.nodes().get(nodeIndex).id();
  }

  public static Map<String, Long> indexByNodeId(Grid grid, List<Shortfall> shortfalls) {
    return shortfalls.stream()
        .collect(Collectors.toMap(unmet -> getNodeId(grid, unmet.nodeIndex()), Shortfall::watts));
  }

  /** Returns the shortfalls of {@code zoneTotals}: that of the total first, then the nodes'. */
  public static List<Shortfall> listShortfalls(
      RunRequest request, Grid grid, List<long[]> zoneTotals) {
    Freeze freeze = request.getFreeze();
    List<Shortfall> shortfalls = new ArrayList<>();
    listTotalViolations(request, Aggregate.sum(zoneTotals), /* isFrozen= */ false).stream()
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

  static List<Limits.Violation> listTotalViolations(
      RunRequest request, long[] total, boolean isFrozen) {
    return request.search().objective().limits().findViolations(total).stream()
        .filter(violation -> request.getFreeze().isFrozen(violation.slot()) == isFrozen)
        .toList();
  }
}
