package org.treeplan.migration.frozen.format7;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The operator's whole grid, including the nodes that are too small to be enforced.
 *
 * @param nodes each parent precedes its children
 * @param minHomeCount the smallest group of homes whose total may follow from published totals
 * @param minNodeMovers the {@code min_movers} of a zone with fewer homes, whose total only the
 *     operator reads; 0 if there are no such zones
 * @param inputs outlast a change of the nodes
 */
public record GridDefinition(
    List<Entry> nodes, int minHomeCount, int minNodeMovers, NodeInputs inputs) {

  public static final GridDefinition NONE = new GridDefinition(List.of(), 0);

  /**
   * A node and the agents that are connected directly to it. They are named by id, because an
   * agent's number changes when it is enrolled again.
   */
  public record Entry(Grid.Node node, List<String> agentIds) {}

  public GridDefinition {
    // Validates the parent indexes and the limits, so that no stored grid can fail to open a run.
    var unused = new Grid(nodes.stream().map(Entry::node).toList(), List.of());
  }

  public GridDefinition(List<Entry> nodes, int minHomeCount) {
    this(nodes, minHomeCount, 0);
  }

  public GridDefinition(List<Entry> nodes, int minHomeCount, int minNodeMovers) {
    this(nodes, minHomeCount, minNodeMovers, NodeInputs.NONE);
  }

  public GridDefinition withInputs(NodeInputs other) {
    return new GridDefinition(nodes, minHomeCount, minNodeMovers, other);
  }

  /** Returns the grid of one run, whose nodes have the curves of its date. */
  public GridDefinition resolveInputs(RunRequest request) {
    List<Grid.Node> resolved = inputs.applyTo(listNodes(), request);
    return new GridDefinition(
        IntStream.range(0, nodes.size())
            .mapToObj(node -> new Entry(resolved.get(node), nodes.get(node).agentIds()))
            .toList(),
        minHomeCount,
        minNodeMovers);
  }

  public GridDefinition withoutAgents(Set<String> agentIds) {
    if (agentIds.isEmpty()) {
      return this;
    }
    return new GridDefinition(
        nodes.stream()
            .map(
                entry ->
                    new Entry(
                        entry.node(),
                        entry.agentIds().stream().filter(id -> !agentIds.contains(id)).toList()))
            .toList(),
        minHomeCount,
        minNodeMovers,
        inputs);
  }

  public List<Grid.Node> listNodes() {
    return nodes.stream().map(Entry::node).toList();
  }
}
