package org.treeplan.migration.frozen.run;

import java.util.List;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Objective;

/** The enforced nodes of a stored run, and the lowest node of each of its zones. */
public record Grid(List<Node> nodes, List<Integer> zoneNodes) {
  public static final int NO_NODE = -1;
  public static final Grid NONE = new Grid(List.of(), List.of());

  public record Node(String id, int parentIndex, long importLimitWatts, long exportLimitWatts) {}

  public Grid {
    zoneNodes = zoneNodes.isEmpty() ? List.of(NO_NODE) : zoneNodes;
  }

  public boolean isEmpty() {
    return nodes.isEmpty();
  }

  public int getZoneCount() {
    return zoneNodes.size();
  }

  /** Returns the cost of a round, which is defined as in the current release. */
  public Cost computeCost(Objective objective, long[] total, List<long[]> zoneTotals) {
    return new org.treeplan.core.grid.Grid(
            nodes.stream()
                .map(
                    node ->
                        new org.treeplan.core.grid.Grid.Node(
                            node.id(),
                            node.parentIndex(),
                            node.importLimitWatts(),
                            node.exportLimitWatts()))
                .toList(),
            zoneNodes)
        .computeCost(objective, total, zoneTotals);
  }
}
