package org.treeplan.protocol.grid;

import static org.treeplan.core.grid.Grid.NO_NODE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.topology.RosterIndex;

/** Derives a run's grid from the operator's grid and a roster. Deterministic. */
public final class GridPlanner {
  /** What the planner needs to know of the agents, by number. */
  public interface Homes {
    String getId(int number);

    /** Returns the lowest {@code min_movers} that an agent accepts. */
    int getFloor(int number);

    /** Returns whether the agent's profile is a curve of its own, which only the operator reads. */
    boolean hasFallback(int number);

    /** Returns the sum of the agents' standard profiles in each slot that the run may count. */
    long[] sumProfiles(IntStream numbers);
  }

  private final NodeTree tree;
  private final RosterPolicy policy;
  private final Homes homes;
  private final int minHomeCount;
  private final int minNodeMovers;

  /** For each roster index, the node that it is connected to, or {@code NO_NODE}. */
  private final int[] connectedNodes;

  private final int[] homeCounts;
  private final LargeZoneBuilder largeZones;

  /** Creates a planner for the roster of {@code policy}. */
  public GridPlanner(GridDefinition definition, RosterPolicy policy, Homes homes) {
    this.policy = policy;
    this.homes = homes;
    tree = new NodeTree(definition.listNodes());
    minNodeMovers = definition.minNodeMovers();

    // Sums are opened within a zone, so a zone must be able to provide min_movers.
    minHomeCount = Math.max(definition.minHomeCount(), 2 * policy.settings().minMovers());
    largeZones = new LargeZoneBuilder(tree, policy, minHomeCount);
    Map<String, Integer> nodesByAgentId =
        new HashMap<>(
            2 * definition.nodes().stream().mapToInt(entry -> entry.agentIds().size()).sum());
    for (int node = 0; node < definition.nodes().size(); node++) {
      Integer boxedNode = node;
      for (String agentId : definition.nodes().get(node).agentIds()) {
        nodesByAgentId.put(agentId, boxedNode);
      }
    }
    connectedNodes =
        IntStream.range(0, policy.roster().getSize())
            .map(agent -> nodesByAgentId.getOrDefault(homes.getId(getNumber(agent)), NO_NODE))
            .toArray();
    homeCounts = tree.countSubtreeAgents(connectedNodes, policy::countsTowardMinMovers);
  }

  /** Returns the homes in the subtree of the definition's node with index {@code node}. */
  public int countHomes(int node) {
    return homeCounts[node];
  }

  /** Returns the fewest homes with which a node can be enforced. */
  public int getMinHomeCount() {
    return getMinHomeCount(minNodeMovers);
  }

  /** Returns the roster's agents that the definition connects to no node. */
  public int countUnassignedAgents() {
    return (int) Arrays.stream(connectedNodes).filter(node -> node == NO_NODE).count();
  }

  public RunGrid planRun() {
    Zoning zoning =
        minNodeMovers == 0
            ? largeZones.formZones(connectedNodes, node -> true)
            : formSmallZones(
                minNodeMovers,
                connectedNodes,
                agent -> homes.getFloor(getNumber(agent)) > minNodeMovers,
                node -> true,
                this::isLarge);
    return createGrid(zoning, connectedNodes, minNodeMovers, node -> true);
  }

  /**
   * Returns the current grid, as far as the zone totals of {@code base} determine its nodes'
   * totals. A node of {@code base} that has gained or lost a part of a zone is enforced for its
   * earlier agents, and listed as omitted too. If new agents are too few for zones at their own
   * nodes, they join zones of {@code base} rather than end the enforcement of any of its nodes.
   */
  public RunGrid planContinuation(RunSpec base, IntPredicate isRemovedNumber) {
    RosterIndex baseRoster = base.createRosterIndex();
    int[] baseIndexes = mapAgents(agent -> baseRoster.findIndex(getNumber(agent)));
    int[] baseZones =
        mapAgents(agent -> baseIndexes[agent] < 0 ? -1 : base.getZone(baseIndexes[agent]));
    BitSet displaced = base.runGrid().coverage().displacedAgents();
    IntPredicate wasDisplaced =
        agent -> baseIndexes[agent] >= 0 && displaced.get(baseIndexes[agent]);
    RunGrid separate = continueZones(base, baseZones, wasDisplaced, isRemovedNumber);
    Set<String> baseIds = listIds(base.getGrid().nodes());
    if (countNodes(separate, baseIds) == baseIds.size()
        || Arrays.stream(baseIndexes).allMatch(index -> index >= 0)) {
      return separate;
    }
    RunGrid joined =
        continueZones(
            base,
            assignNewAgents(base, baseZones),
            wasDisplaced.or(agent -> baseIndexes[agent] < 0),
            isRemovedNumber);
    return countNodes(joined, baseIds) > countNodes(separate, baseIds) ? joined : separate;
  }

  private static long countNodes(RunGrid grid, Set<String> ids) {
    return grid.grid().nodes().stream().map(Grid.Node::id).filter(ids::contains).count();
  }

  /** Returns {@code baseZones} with a zone of {@code base} for each agent that has none. */
  private int[] assignNewAgents(RunSpec base, int[] baseZones) {
    int[] zoneNodes = mapZoneNodes(base.getGrid(), tree.nodes());
    Map<List<Integer>, Integer> zonesByNodeAndFloor = new HashMap<>();
    return mapAgents(
        agent ->
            baseZones[agent] >= 0
                ? baseZones[agent]
                : zonesByNodeAndFloor.computeIfAbsent(
                    List.of(connectedNodes[agent], homes.getFloor(getNumber(agent))),
                    key -> selectZone(base, zoneNodes, key.get(0), key.get(1))));
  }

  /**
   * Prefers a zone whose {@code min_movers} meets {@code floor}, then the one that is nearest to
   * {@code node}, then the highest limit. An agent refuses any other, and stays at its profile.
   */
  private int selectZone(RunSpec base, int[] zoneNodes, int node, int floor) {
    Comparator<Integer> order =
        Comparator.<Integer, Boolean>comparing(zone -> base.getMinMovers(zone) >= floor)
            .thenComparing(zone -> tree.isWithin(node, zoneNodes[zone]))
            .thenComparing(zone -> tree.findCommonAncestor(node, zoneNodes[zone]))
            .thenComparing(zone -> tree.getImportLimitWatts(zoneNodes[zone]));
    return IntStream.range(0, zoneNodes.length).boxed().max(order).orElseThrow();
  }

  /**
   * Forms zones that split none of {@code base}.
   *
   * @param baseZones for each agent, its zone in {@code base}, or -1 to place it at its own node
   * @param wasDisplaced whether an agent stays in that zone wherever it is connected
   */
  private RunGrid continueZones(
      RunSpec base, int[] baseZones, IntPredicate wasDisplaced, IntPredicate isRemovedNumber) {
    Grid baseGrid = base.getGrid();
    var placement =
        new ZonePlacement(
            tree,
            connectedNodes,
            baseZones,
            mapZoneNodes(baseGrid, tree.nodes()),
            agent -> isRemovedNumber.test(getNumber(agent)),
            wasDisplaced);
    Set<String> baseIds = listIds(baseGrid.nodes());
    int[] placedNodes = placement.getAgentNodes();
    IntPredicate isCandidate =
        node -> placement.isExact(node) || baseIds.contains(tree.nodes().get(node).id());

    // Zones only merge, and none gets a lower min_movers than it had. A merge cannot be undone and
    // would lift the nodes' caps, so small zones outlast a grid that no longer permits them.
    OptionalInt baseMinMovers = Arrays.stream(base.runGrid().zoneMinMovers()).min();
    int smallMinMovers =
        baseMinMovers.isEmpty() ? 0 : Math.max(minNodeMovers, baseMinMovers.getAsInt());
    IntPredicate isStrict =
        agent ->
            smallMinMovers
                < (baseZones[agent] < 0
                    ? homes.getFloor(getNumber(agent))
                    : base.getMinMovers(baseZones[agent]));
    Set<Integer> strictZoneNodes =
        IntStream.range(0, placedNodes.length)
            .filter(agent -> smallMinMovers > 0 && baseZones[agent] >= 0 && isStrict.test(agent))
            .mapToObj(agent -> placedNodes[agent])
            .collect(Collectors.toSet());
    Zoning zoning =
        smallMinMovers == 0
            ? largeZones.formZones(placedNodes, isCandidate)
            : formSmallZones(
                smallMinMovers,
                placedNodes,
                isStrict,
                isCandidate,
                node -> isLarge(node) || strictZoneNodes.contains(node));
    BitSet dividingNodes = findDividingNodes(base.runGrid(), baseZones, zoning.agentNodes());
    return createGrid(
            zoning,
            mapAgents(agent -> (wasDisplaced.test(agent) ? connectedNodes : placedNodes)[agent]),
            smallMinMovers,
            node -> !dividingNodes.get(node))
        .addOmittedNodes(
            listOtherIds(
                Set.of(), node -> zoning.isEnforced().test(node) && !placement.isExact(node)));
  }

  /**
   * Returns the nodes that hold only a part of a group of homes that {@code base} has published as
   * one. The frozen slots of their totals would give that part's load.
   */
  private BitSet findDividingNodes(RunGrid base, int[] baseZones, int[] agentNodes) {
    BitSet restricted = base.coverage().restrictedNodes();
    BitSet dividing = new BitSet();
    if (restricted.isEmpty()) {
      return dividing;
    }
    int[] groups =
        mapZoneNodes(
            base.grid(),
            new NodeTree(base.grid().nodes()).selectNodes(node -> !restricted.get(node)));
    int[] agents =
        IntStream.range(0, baseZones.length).filter(row -> baseZones[row] >= 0).toArray();
    Map<Integer, Integer> commonNodes = new HashMap<>();
    for (int agent : agents) {
      commonNodes.merge(groups[baseZones[agent]], agentNodes[agent], tree::findCommonAncestor);
    }
    for (int agent : agents) {
      tree.visitExclusivePath(
          agentNodes[agent],
          commonNodes.getOrDefault(groups[baseZones[agent]], NO_NODE),
          dividing::set);
    }
    return dividing;
  }

  private Zoning formSmallZones(
      int smallMinMovers,
      int[] agentNodes,
      IntPredicate isStrict,
      IntPredicate isCandidate,
      IntPredicate permitsStrictZone) {
    return new SmallZoneBuilder(
            tree,
            new SmallZoneBuilder.Rules(smallMinMovers, policy.settings().minMovers(), minHomeCount),
            agentNodes,
            isStrict,
            policy::countsTowardMinMovers,
            isCandidate,
            permitsStrictZone)
        .getZoning();
  }

  /**
   * Creates the run's grid.
   *
   * @param limitedNodes for each agent, the lowest node against whose limits it must count
   * @param mayPublish whether the total of a node may be published, if it covers enough homes
   */
  private RunGrid createGrid(
      Zoning zoning, int[] limitedNodes, int smallMinMovers, IntPredicate mayPublish) {
    int[] indexes = IntStream.range(0, tree.nodes().size()).filter(zoning.isEnforced()).toArray();
    List<Grid.Node> selected = tree.selectNodes(zoning.isEnforced());
    int[] parents =
        tree.mapToAncestors(Arrays.stream(indexes).map(tree::getParent).toArray(), selected);
    var enforced =
        new NodeTree(
            IntStream.range(0, parents.length)
                .mapToObj(node -> selected.get(node).withParent(parents[node]))
                .toList());
    int[] lowestNodes = tree.mapToAncestors(zoning.agentNodes(), selected);
    int[] zoneNodes = Arrays.stream(lowestNodes).distinct().sorted().toArray();
    var displacement =
        new Displacement(enforced, tree.mapToAncestors(limitedNodes, selected), lowestNodes);
    IntPredicate isPublished =
        smallMinMovers == 0
            ? mayPublish
            : largeZones.selectNodes(zoning.agentNodes(), zoning.isEnforced().and(mayPublish))
                ::isEnforced;
    BitSet restricted = new BitSet();
    IntStream.range(0, indexes.length)
        .forEach(
            node ->
                restricted.set(
                    node,
                    !isPublished.test(indexes[node])
                        || displacement
                            .streamEstimatedAgents(node)
                            .map(this::getNumber)
                            .anyMatch(homes::hasFallback)));
    Set<String> selectedIds = listIds(selected);
    IntPredicate hasEnoughHomes = node -> homeCounts[node] >= getMinHomeCount(smallMinMovers);
    return RunGrid.create(
            new Grid(
                displacement.addProfiles(agents -> homes.sumProfiles(agents.map(this::getNumber))),
                Arrays.stream(zoneNodes).boxed().toList()),
            Arrays.stream(lowestNodes).map(node -> Arrays.binarySearch(zoneNodes, node)).toArray(),
            listOtherIds(selectedIds, hasEnoughHomes),
            listOtherIds(selectedIds, hasEnoughHomes.negate()))
        .withPolicy(
            selected.isEmpty() ? new int[0] : zoning.minMovers(),
            displacement.createCoverage(restricted));
  }

  private int getMinHomeCount(int smallMinMovers) {
    return smallMinMovers == 0 ? minHomeCount : 2 * smallMinMovers;
  }

  private boolean isLarge(int node) {
    return homeCounts[node] >= minHomeCount;
  }

  private static int[] mapZoneNodes(Grid grid, List<Grid.Node> targets) {
    return new NodeTree(grid.nodes())
        .mapToAncestors(grid.zoneNodes().stream().mapToInt(Integer::intValue).toArray(), targets);
  }

  private int[] mapAgents(IntUnaryOperator function) {
    return IntStream.range(0, connectedNodes.length).map(function).toArray();
  }

  private int getNumber(int agent) {
    return policy.roster().getAgentNumber(agent);
  }

  private List<String> listOtherIds(Set<String> selectedIds, IntPredicate nodeFilter) {
    return tree.selectNodes(nodeFilter).stream()
        .map(Grid.Node::id)
        .filter(id -> !selectedIds.contains(id))
        .toList();
  }

  private static Set<String> listIds(List<Grid.Node> nodes) {
    return nodes.stream().map(Grid.Node::id).collect(Collectors.toSet());
  }
}
