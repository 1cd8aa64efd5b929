package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.registry.Checks;

/**
 * The body of {@code PUT /v1/grid}, with its nodes in any order.
 *
 * @param minNodeMovers see {@link GridDefinition#minNodeMovers}; null for no small zones
 */
public record GridBody(
    @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<Node> nodes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer minNodeMovers) {
  /** Every iteration visits all nodes above each zone. A real grid has fewer than ten levels. */
  private static final int MAX_DEPTH = 100;

  public GridBody(List<Node> nodes) {
    this(nodes, null);
  }

  /** A node, and the homes that are connected directly to it. */
  public record Node(
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) String nodeId,
      @Nullable String parentId,
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) long importLimitWatts,
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) long exportLimitWatts,
      @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL) List<String> agentIds) {}

  /** Returns the stored form, or throws an {@code INVALID} refusal that names the cause. */
  public GridDefinition createDefinition(Predicate<String> isKnownAgent) {
    validateAgents(isKnownAgent);
    return RunRequests.refuseInvalid(
        () -> {
          if (minNodeMovers != null) {
            requireMinNodeMovers("min_node_movers", minNodeMovers);
          }
          return new GridDefinition(
              sortNodes(),
              GridDefinition.MIN_HOME_COUNT,
              Objects.requireNonNullElse(minNodeMovers, 0));
        });
  }

  /** Throws {@link IllegalArgumentException} unless a small zone can have {@code minMovers}. */
  public static void requireMinNodeMovers(String name, int minMovers) {
    Arguments.requireRange(
        name, minMovers, GridDefinition.MIN_NODE_MOVERS, GridDefinition.MIN_HOME_COUNT / 2);
  }

  /** Returns the nodes in their order, except that each one's ancestors precede it. */
  private List<GridDefinition.Entry> sortNodes() {
    Map<String, Node> nodesById = validateNodes();
    Map<String, Integer> indexes = new HashMap<>();
    List<GridDefinition.Entry> entries = new ArrayList<>();
    int[] depths = new int[nodes.size()];
    for (Node last : nodes) {
      for (String id : findPath(last, nodesById, indexes.keySet())) {
        Node node = Objects.requireNonNull(nodesById.get(id));
        int parentIndex = indexes.getOrDefault(node.parentId(), Grid.NO_NODE);
        depths[entries.size()] = parentIndex == Grid.NO_NODE ? 1 : depths[parentIndex] + 1;
        Arguments.requireRange(
            "level of node " + InputErrors.quoteText(id), depths[entries.size()], 1, MAX_DEPTH);
        indexes.put(id, entries.size());
        entries.add(
            new GridDefinition.Entry(
                new Grid.Node(id, parentIndex, node.importLimitWatts(), node.exportLimitWatts()),
                node.agentIds()));
      }
    }
    return entries;
  }

  /** Returns the ids from the top down to {@code last}, without {@code sortedIds}. */
  private static List<String> findPath(
      Node last, Map<String, Node> nodesById, Set<String> sortedIds) {
    Set<String> visited = new LinkedHashSet<>();
    String id = last.nodeId();
    while (id != null && !sortedIds.contains(id)) {
      if (!visited.add(id)) {
        throw InputErrors.createError(
            "parent_id forms a cycle through "
                + InputErrors.quoteItems(
                    visited.stream().dropWhile(Predicate.not(id::equals)).toList()));
      }
      id = Objects.requireNonNull(nodesById.get(id)).parentId();
    }
    List<String> path = new ArrayList<>(visited);
    Collections.reverse(path);
    return path;
  }

  private Map<String, Node> validateNodes() {
    Map<String, Node> nodesById = new HashMap<>();
    for (Node node : nodes) {
      Checks.requireName("node_id", node.nodeId());
      String name = InputErrors.quoteText(node.nodeId());
      Arguments.requireRange(
          "import_limit_watts of node " + name,
          node.importLimitWatts(),
          0,
          Objective.MAX_CURVE_VALUE);
      Arguments.requireRange(
          "export_limit_watts of node " + name,
          node.exportLimitWatts(),
          0,
          Objective.MAX_CURVE_VALUE);
      if (nodesById.put(node.nodeId(), node) != null) {
        throw InputErrors.createError("node_id " + name + " occurs twice");
      }
    }
    for (Node node : nodes) {
      if (node.parentId() != null && !nodesById.containsKey(node.parentId())) {
        throw InputErrors.createError(
            "parent_id %s of node %s is not a node_id"
                .formatted(
                    InputErrors.quoteText(node.parentId()), InputErrors.quoteText(node.nodeId())));
      }
    }
    return nodesById;
  }

  private void validateAgents(Predicate<String> isKnownAgent) {
    Set<String> agentIds = new HashSet<>();
    for (Node node : nodes) {
      for (String agentId : node.agentIds()) {
        if (!agentIds.add(agentId)) {
          throw InputErrors.createError(
              "agent_id " + InputErrors.quoteText(agentId) + " occurs twice");
        }
      }
    }
    requireKnownAgents(isKnownAgent);
  }

  void requireKnownAgents(Predicate<String> isKnownAgent) {
    List<String> unknownIds =
        nodes.stream()
            .flatMap(node -> node.agentIds().stream())
            .filter(isKnownAgent.negate())
            .toList();
    if (!unknownIds.isEmpty()) {
      throw InputErrors.createError(
          "the grid has an unknown agent_id: " + InputErrors.quoteItems(unknownIds));
    }
  }
}
