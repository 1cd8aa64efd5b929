package org.treeplan.migration.frozen.ledger;

import static org.treeplan.migration.frozen.run.Grid.NO_NODE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.migration.frozen.run.Grid;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.RunGrid;
import org.treeplan.migration.frozen.run.RunSpec;

/** Derives a run's grid from the operator's grid and a roster. Deterministic. */
public final class GridPlanner {
  private final List<Grid.Node> nodes;
  private final RosterPolicy policy;
  private final int minHomeCount;
  private final boolean enforcesPublishedNodes;

  /** For each roster index, an index into {@link #nodes}, or {@code NO_NODE}. */
  private final int[] agentNodes;

  private final NodeSelector selector;

  /** Creates a planner for the roster of {@code policy}. */
  public GridPlanner(
      GridDefinition definition, RosterPolicy policy, IntFunction<String> agentIdsByNumber) {
    this.policy = policy;
    nodes = definition.listNodes();
    enforcesPublishedNodes = definition.enforcesPublishedNodes();
    // Sums are opened within a zone, so a zone must be able to provide min_movers.
    minHomeCount = Math.max(definition.minHomeCount(), 2 * policy.settings().minMovers());
    Map<String, Integer> nodesByAgentId = new HashMap<>();
    for (int node = 0; node < nodes.size(); node++) {
      for (String agentId : definition.nodes().get(node).agentIds()) {
        nodesByAgentId.put(agentId, node);
      }
    }
    agentNodes =
        IntStream.range(0, policy.roster().getSize())
            .map(policy.roster()::getAgentNumber)
            .map(number -> nodesByAgentId.getOrDefault(agentIdsByNumber.apply(number), NO_NODE))
            .toArray();
    selector = selectNodes(nodes, agentNodes, node -> true);
  }

  public RunGrid planRun() {
    return createGrid(nodes, agentNodes, selector);
  }

  /**
   * Returns the current grid, as far as the zone totals of {@code base} determine its nodes'
   * totals. A node of {@code base} that has gained or lost a part of a zone is enforced for its
   * earlier agents, and listed as omitted too.
   */
  public RunGrid planContinuation(RunSpec base, IntPredicate isRemovedNumber) {
    RosterIndex baseRoster = base.createRosterIndex();
    Grid baseGrid = base.getGrid();
    var placement =
        new ZonePlacement(
            nodes,
            agentNodes,
            IntStream.range(0, agentNodes.length)
                .map(agent -> baseRoster.findIndex(policy.roster().getAgentNumber(agent)))
                .map(baseIndex -> baseIndex < 0 ? -1 : base.getZone(baseIndex))
                .toArray(),
            mapToAncestors(
                baseGrid.nodes(),
                baseGrid.zoneNodes().stream().mapToInt(Integer::intValue).toArray(),
                nodes),
            agent -> isRemovedNumber.test(policy.roster().getAgentNumber(agent)));
    Set<String> baseIds = indexById(baseGrid.nodes()).keySet();
    int[] leaves = placement.getAgentNodes();
    NodeSelector selection =
        selectNodes(
            nodes,
            leaves,
            node -> placement.isExact(node) || baseIds.contains(nodes.get(node).id()));
    return createGrid(nodes, leaves, selection)
        .addOmittedNodes(
            listOtherIds(Set.of(), node -> selection.isEnforced(node) && !placement.isExact(node)));
  }

  /**
   * Returns the grid of an amendment before ledger format 6: the nodes of {@code base}, with their
   * current limits. Only the totals of its zones are known, so a zone can be merged, but no agent
   * can leave it. A new node is added only if it holds every agent.
   */
  public RunGrid planAmendment(RunSpec base) {
    Map<String, Integer> indexes = indexById(nodes);
    List<Grid.Node> inherited = new ArrayList<>();
    for (Grid.Node node : base.getGrid().nodes()) {
      Integer index = indexes.get(node.id());
      inherited.add(copyWithParent(index == null ? node : nodes.get(index), node.parentIndex()));
    }
    RosterIndex baseRoster = base.createRosterIndex();
    int[] inheritedNodes = mapToAncestors(nodes, agentNodes, inherited);
    for (int agent = 0; agent < inheritedNodes.length; agent++) {
      int baseIndex = baseRoster.findIndex(policy.roster().getAgentNumber(agent));
      if (baseIndex >= 0) {
        inheritedNodes[agent] = base.getGrid().zoneNodes().get(base.getZone(baseIndex));
      }
    }
    List<Grid.Node> tree = new ArrayList<>();
    for (Grid.Node node : listNewTopNodes(base)) {
      tree.add(copyWithParent(node, tree.size() - 1));
    }
    // Adding this to NO_NODE gives the lowest new node.
    int shift = tree.size();
    inherited.forEach(node -> tree.add(copyWithParent(node, node.parentIndex() + shift)));
    int[] leaves = Arrays.stream(inheritedNodes).map(node -> node + shift).toArray();
    return createGrid(
        tree, leaves, selectNodes(tree, leaves, node -> indexes.containsKey(tree.get(node).id())));
  }

  /** Returns the nodes that hold every agent and that {@code base} lacks, from the top down. */
  private List<Grid.Node> listNewTopNodes(RunSpec base) {
    Set<String> baseIds = indexById(base.getGrid().nodes()).keySet();
    return IntStream.range(0, enforcesPublishedNodes ? nodes.size() : 0)
        .filter(node -> selector.countAgents(node) == agentNodes.length)
        .mapToObj(nodes::get)
        .filter(node -> !baseIds.contains(node.id()))
        .toList();
  }

  private NodeSelector selectNodes(List<Grid.Node> tree, int[] leaves, IntPredicate isCandidate) {
    var selection =
        new NodeSelector(tree, leaves, policy::countsTowardMinMovers, isCandidate, minHomeCount);
    if (enforcesPublishedNodes) {
      selection.enforcePublishedNodes(isCandidate);
    }
    return selection;
  }

  private RunGrid createGrid(List<Grid.Node> tree, int[] leaves, NodeSelector selection) {
    List<Grid.Node> selected =
        IntStream.range(0, tree.size()).filter(selection::isEnforced).mapToObj(tree::get).toList();
    int[] parents =
        mapToAncestors(
            tree, selected.stream().mapToInt(Grid.Node::parentIndex).toArray(), selected);
    int[] lowestNodes = mapToAncestors(tree, leaves, selected);
    int[] zoneNodes = Arrays.stream(lowestNodes).distinct().sorted().toArray();
    Set<String> selectedIds = indexById(selected).keySet();
    return RunGrid.create(
        new Grid(
            IntStream.range(0, parents.length)
                .mapToObj(node -> copyWithParent(selected.get(node), parents[node]))
                .toList(),
            Arrays.stream(zoneNodes).boxed().toList()),
        Arrays.stream(lowestNodes).map(node -> Arrays.binarySearch(zoneNodes, node)).toArray(),
        listOtherIds(selectedIds, selector::hasEnoughHomes),
        listOtherIds(selectedIds, node -> !selector.hasEnoughHomes(node)));
  }

  private List<String> listOtherIds(Set<String> selectedIds, IntPredicate nodeFilter) {
    return IntStream.range(0, nodes.size())
        .filter(nodeFilter)
        .mapToObj(node -> nodes.get(node).id())
        .filter(id -> !selectedIds.contains(id))
        .toList();
  }

  /**
   * Maps each of {@code indexes} into {@code tree} to the index in {@code targets} of that node or
   * its nearest ancestor, by id; or to {@code NO_NODE}.
   */
  private static int[] mapToAncestors(
      List<Grid.Node> tree, int[] indexes, List<Grid.Node> targets) {
    Map<String, Integer> targetIndexes = indexById(targets);
    int[] ancestors = new int[tree.size()];
    for (int node = 0; node < ancestors.length; node++) {
      int parent = tree.get(node).parentIndex();
      ancestors[node] =
          Objects.requireNonNullElse(
              targetIndexes.get(tree.get(node).id()),
              parent == NO_NODE ? NO_NODE : ancestors[parent]);
    }
    return Arrays.stream(indexes)
        .map(node -> node == NO_NODE ? NO_NODE : ancestors[node])
        .toArray();
  }

  private static Map<String, Integer> indexById(List<Grid.Node> tree) {
    Map<String, Integer> indexes = new HashMap<>();
    for (int node = 0; node < tree.size(); node++) {
      indexes.put(tree.get(node).id(), node);
    }
    return indexes;
  }

  private static Grid.Node copyWithParent(Grid.Node node, int parentIndex) {
    return new Grid.Node(node.id(), parentIndex, node.importLimitWatts(), node.exportLimitWatts());
  }
}
