package org.treeplan.migration.frozen.format7;

import static org.treeplan.migration.frozen.format7.Grid.NO_NODE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Forms the zones of a grid that permits small ones, from the lowest nodes upwards. A node gets a
 * zone of the homes below it that have none yet, if they are twice its {@code min_movers}.
 * Otherwise they go on to its parent. The last few join the zone of another node.
 *
 * <p>A <em>strict</em> agent does not accept the {@code min_movers} of a small zone. Agents with
 * the same node and strictness always end in the same zone, so an amendment splits none.
 */
final class SmallZoneBuilder {
  /**
   * The sizes of zones.
   *
   * @param smallMinMovers that of a zone with fewer than {@code minHomeCount} homes, none strict
   * @param minMovers that of the others
   */
  record Rules(int smallMinMovers, int minMovers, int minHomeCount) {}

  /** Agents that stay together. {@code homeCount} counts those that hide others. */
  private static final class Group {
    final int connectedNode;
    final boolean isStrict;
    int homeCount;
    int zoneNode;

    Group(int connectedNode, boolean isStrict) {
      this.connectedNode = connectedNode;
      this.isStrict = isStrict;
    }
  }

  private record Zone(List<Group> groups, int minMovers) {}

  private final NodeTree tree;
  private final Rules rules;
  private final IntPredicate isCandidate;
  private final Group[] agentGroups;
  private final NavigableMap<Integer, Zone> zonesByNode = new TreeMap<>();

  /**
   * Forms the zones.
   *
   * @param isCandidate whether a node may be enforced
   * @param permitsStrictZone whether strict agents may get a zone at a node
   */
  SmallZoneBuilder(
      NodeTree tree,
      Rules rules,
      int[] agentNodes,
      IntPredicate isStrict,
      IntPredicate countsTowardMinMovers,
      IntPredicate isCandidate,
      IntPredicate permitsStrictZone) {
    this.tree = tree;
    this.rules = rules;
    this.isCandidate = isCandidate;
    agentGroups = new Group[agentNodes.length];
    // By node index plus 1, the groups of the subtree that have no zone.
    List<List<Group>> pending =
        Stream.<List<Group>>generate(ArrayList::new).limit(tree.nodes().size() + 1L).toList();
    for (int agent = 0; agent < agentNodes.length; agent++) {
      int node = agentNodes[agent];
      agentGroups[agent] = getGroup(pending.get(node + 1), node, isStrict.test(agent));
      agentGroups[agent].homeCount += countsTowardMinMovers.test(agent) ? 1 : 0;
    }
    for (int node = tree.nodes().size() - 1; node >= 0; node--) {
      if (isCandidate.test(node)) {
        formZone(node, pending.get(node + 1), permitsStrictZone.test(node));
      }
      pending.get(tree.getParent(node) + 1).addAll(pending.get(node + 1));
    }
    formZone(NO_NODE, pending.get(0), true);
    if (!pending.get(0).isEmpty()) {
      placeRemainder(pending.get(0));
    }
    lowerZones();
    zonesByNode.forEach((node, zone) -> zone.groups().forEach(group -> group.zoneNode = node));
  }

  Zoning getZoning() {
    int[] zoneNodes = Arrays.stream(agentGroups).mapToInt(group -> group.zoneNode).toArray();
    int[] counts = tree.countSubtreeAgents(zoneNodes, agent -> true);
    return new Zoning(
        zoneNodes,
        node -> counts[node] > 0 && isCandidate.test(node),
        zonesByNode.values().stream().mapToInt(Zone::minMovers).toArray());
  }

  private static Group getGroup(List<Group> groups, int node, boolean isStrict) {
    for (Group group : groups) {
      if (group.isStrict == isStrict) {
        return group;
      }
    }
    groups.add(new Group(node, isStrict));
    return groups.get(groups.size() - 1);
  }

  /** Removes the groups of the node's zone, if it gets one, from {@code pending}. */
  private void formZone(int node, List<Group> pending, boolean permitsStrictZone) {
    List<Group> lenient = pending.stream().filter(group -> !group.isStrict).toList();
    for (List<Group> groups :
        List.of(permitsStrictZone ? List.copyOf(pending) : lenient, lenient)) {
      if (isLargeEnough(groups)) {
        putZone(node, groups);
        pending.removeAll(new HashSet<>(groups));
        return;
      }
    }
  }

  /**
   * Adds {@code remainder} to the zone in which it matters least: one that keeps its {@code
   * min_movers}, near its nodes, under the highest limit. If none is large enough, it merges zones
   * at the top.
   */
  private void placeRemainder(List<Group> remainder) {
    Function<Integer, List<Group>> merge =
        node -> Stream.concat(getZone(node).groups().stream(), remainder.stream()).toList();
    Stream<Integer> hosts =
        zonesByNode.keySet().stream().filter(node -> isLargeEnough(merge.apply(node)));
    // A zone that keeps its min_movers precedes any other.
    TreeMap<Long, List<Integer>> hostsByRank =
        hosts.collect(
            Collectors.groupingBy(
                node ->
                    countWrongTotals(remainder, node)
                        + (selectMinMovers(merge.apply(node)) == getZone(node).minMovers()
                            ? 0L
                            : Integer.MAX_VALUE),
                TreeMap::new,
                Collectors.toList()));
    Optional<Integer> host =
        hostsByRank.values().stream().findFirst().flatMap(nodes -> tree.selectHost(nodes.stream()));
    if (host.isPresent()) {
      putZone(host.get(), merge.apply(host.get()));
      return;
    }
    while (!isLargeEnough(remainder) && !zonesByNode.isEmpty()) {
      int node = tree.selectHost(zonesByNode.keySet().stream()).orElseThrow();
      remainder.addAll(getZone(node).groups());
      zonesByNode.remove(node);
    }
    putZone(NO_NODE, remainder);
  }

  /** Returns the pairs of a home and a node whose total would lack it or have it in excess. */
  private long countWrongTotals(List<Group> groups, int zoneNode) {
    long[] count = {0};
    for (Group group : groups) {
      tree.visitExclusivePath(group.connectedNode, zoneNode, node -> count[0] += group.homeCount);
      tree.visitExclusivePath(zoneNode, group.connectedNode, node -> count[0] += group.homeCount);
    }
    return count[0];
  }

  /** Moves each zone to the lowest node without one that has all its agents. */
  private void lowerZones() {
    for (int node : List.copyOf(zonesByNode.descendingKeySet())) {
      Zone zone = getZone(node);
      int lowest =
          zone.groups().stream()
              .mapToInt(group -> group.connectedNode)
              .reduce(tree::findCommonAncestor)
              .orElse(node);
      if (tree.isWithin(lowest, node)) {
        while (lowest != node && (zonesByNode.containsKey(lowest) || !isCandidate.test(lowest))) {
          lowest = tree.getParent(lowest);
        }
        zonesByNode.remove(node);
        zonesByNode.put(lowest, zone);
      }
    }
  }

  private Zone getZone(int node) {
    return Objects.requireNonNull(zonesByNode.get(node));
  }

  private void putZone(int node, List<Group> groups) {
    zonesByNode.put(node, new Zone(groups, selectMinMovers(groups)));
  }

  private boolean isLargeEnough(List<Group> groups) {
    return countHomes(groups) >= 2L * selectMinMovers(groups);
  }

  private int selectMinMovers(List<Group> groups) {
    return countHomes(groups) >= rules.minHomeCount()
            || groups.stream().anyMatch(group -> group.isStrict)
        ? Math.max(rules.minMovers(), rules.smallMinMovers())
        : rules.smallMinMovers();
  }

  private static int countHomes(List<Group> groups) {
    return groups.stream().mapToInt(group -> group.homeCount).sum();
  }
}
