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
 * @param minNodeMovers null without small zones
 * @param estimatedCount see {@link RunView#estimatedCount}
 * @param foreignCount see {@link RunView#foreignCount}
 */
public record GridView(
    int minHomeCount,
    @Nullable Integer minNodeMovers,
    int unassignedCount,
    int estimatedCount,
    int foreignCount,
    List<Node> nodes) {
  /** Whether a node's limits are enforced and its total is published. */
  public enum Status {
    ENFORCED,
    /** It has fewer than {@code minHomeCount} homes. */
    TOO_SMALL,
    /**
     * Together with the other totals, its total would reveal that of a smaller group; or too few of
     * its homes accept a small zone.
     */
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

  static GridView create(LedgerState state, int minMovers, NodeAccess access) {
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
    int minNodeMovers = state.getGrid().minNodeMovers();
    return new GridView(
        planner.getMinHomeCount(),
        minNodeMovers == 0 ? null : minNodeMovers,
        planner.countUnassignedAgents(),
        planned.coverage().estimatedHomeCount(),
        planned.coverage().foreignHomeCount(),
        nodes.stream().filter(node -> access.canList(node.nodeId())).toList());
  }

  public List<String> listNodeIds(Status status) {
    return nodes.stream().filter(node -> node.status() == status).map(Node::nodeId).toList();
  }
}
