package org.treeplan.migration.frozen.ledger;

import java.util.List;
import java.util.Set;
import org.treeplan.migration.frozen.run.Grid;

/**
 * The operator's whole grid, including the nodes that are too small to be enforced.
 *
 * @param nodes each parent precedes its children
 * @param minHomeCount the smallest group of homes whose total may follow from published totals
 * @param enforcesPublishedNodes whether a node of any size is enforced if its total follows from
 *     the published ones. False in grids that earlier releases stored, whose logged runs must
 *     replay with the same zones
 */
public record GridDefinition(List<Entry> nodes, int minHomeCount, boolean enforcesPublishedNodes) {

  public static final GridDefinition NONE = new GridDefinition(List.of(), 0, false);

  /**
   * A node and the agents that are connected directly to it. They are named by id, because an
   * agent's number changes when it is enrolled again.
   */
  public record Entry(Grid.Node node, List<String> agentIds) {}

  public GridDefinition {
    // Validates the parent indexes and the limits, so that no stored grid can fail to open a run.
    var unused = new Grid(nodes.stream().map(Entry::node).toList(), List.of());
  }

  public GridDefinition withoutAgents(Set<String> agentIds) {
    return new GridDefinition(
        nodes.stream()
            .map(
                entry ->
                    new Entry(
                        entry.node(),
                        entry.agentIds().stream().filter(id -> !agentIds.contains(id)).toList()))
            .toList(),
        minHomeCount,
        enforcesPublishedNodes);
  }

  public List<Grid.Node> listNodes() {
    return nodes.stream().map(Entry::node).toList();
  }
}
