package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.grid.GridPlanner;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunGrid;

/**
 * The stored grid as a run would enforce it now, as JSON.
 *
 * @param unassignedCount enrolled homes that are connected to no node
 */
public record GridView(int minHomeCount, int unassignedCount, List<Node> nodes) {
  /** Whether a node's limits are enforced and its total is published. */
  public enum Status {
    ENFORCED,
    /** It has fewer than {@code minHomeCount} homes. */
    TOO_SMALL,
    /** Together with the other totals, its total would reveal that of a smaller group. */
    OMITTED;

    @JsonValue
    public String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A node with the number of homes that it supplies. */
  public record Node(
      String nodeId,
      @Nullable String parentId,
      long importLimitWatts,
      long exportLimitWatts,
      int homeCount,
      Status status) {}

  static GridView create(LedgerState state, int minMovers) {
    RunOptions options = new RunOptions();
    options.minMovers = minMovers;
    GridPlanner planner = state.createGridPlanner(options.createTreeSettings(0));
    RunGrid planned = planner.planRun();
    Set<String> enforcedIds =
        planned.grid().nodes().stream().map(Grid.Node::id).collect(Collectors.toSet());
    Set<String> omittedIds = Set.copyOf(planned.omittedNodeIds());
    List<Grid.Node> stored = state.getGrid().listNodes();
    List<Node> nodes = new ArrayList<>();
    for (Grid.Node node : stored) {
      Status cause = omittedIds.contains(node.id()) ? Status.OMITTED : Status.TOO_SMALL;
      nodes.add(
          new Node(
              node.id(),
              NodeView.findParentId(stored, node),
              node.importLimitWatts(),
              node.exportLimitWatts(),
              planner.countHomes(nodes.size()),
              enforcedIds.contains(node.id()) ? Status.ENFORCED : cause));
    }
    return new GridView(planner.getMinHomeCount(), planner.countUnassignedAgents(), nodes);
  }

  public List<String> listNodeIds(Status status) {
    return nodes.stream().filter(node -> node.status() == status).map(Node::nodeId).toList();
  }
}
