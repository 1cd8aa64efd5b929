package org.treeplan.protocol.grid;

import static org.treeplan.core.grid.Grid.NO_NODE;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;

/** Ancestry in a list of nodes in which each parent precedes its children. */
record NodeTree(List<Grid.Node> nodes) {
  int getParent(int node) {
    return nodes.get(node).parentIndex();
  }

  boolean isWithin(int node, int ancestor) {
    return findCommonAncestor(node, ancestor) == ancestor;
  }

  int findCommonAncestor(int first, int second) {
    int lower = Math.max(first, second);
    int upper = Math.min(first, second);
    while (lower != upper && upper != NO_NODE) {
      int parent = getParent(lower);
      lower = Math.max(parent, upper);
      upper = Math.min(parent, upper);
    }
    return upper;
  }

  /** Visits {@code node} and its ancestors, except for those that also supply {@code other}. */
  void visitExclusivePath(int node, int other, IntConsumer visitor) {
    int end = findCommonAncestor(node, other);
    for (int index = node; index != end; index = getParent(index)) {
      visitor.accept(index);
    }
  }

  /** Returns, for each node, the {@code agentNodes} in its subtree whose index passes a filter. */
  int[] countSubtreeAgents(int[] agentNodes, IntPredicate agentFilter) {
    int[] counts = new int[nodes.size()];
    for (int agent = 0; agent < agentNodes.length; agent++) {
      if (agentNodes[agent] != NO_NODE && agentFilter.test(agent)) {
        counts[agentNodes[agent]]++;
      }
    }
    for (int node = counts.length - 1; node >= 0; node--) {
      if (getParent(node) != NO_NODE) {
        counts[getParent(node)] += counts[node];
      }
    }
    return counts;
  }

  /**
   * Maps each of {@code indexes} to the index in {@code targets} of that node or its nearest
   * ancestor, by id; or to {@code NO_NODE}.
   */
  int[] mapToAncestors(int[] indexes, List<Grid.Node> targets) {
    Map<String, Integer> targetIndexes = new HashMap<>();
    targets.forEach(node -> targetIndexes.put(node.id(), targetIndexes.size()));
    int[] ancestors = new int[nodes.size()];
    for (int node = 0; node < ancestors.length; node++) {
      int parent = getParent(node);
      ancestors[node] =
          targetIndexes.getOrDefault(
              nodes.get(node).id(), parent == NO_NODE ? NO_NODE : ancestors[parent]);
    }
    return Arrays.stream(indexes)
        .map(node -> node == NO_NODE ? NO_NODE : ancestors[node])
        .toArray();
  }

  List<Grid.Node> selectNodes(IntPredicate filter) {
    return IntStream.range(0, nodes.size()).filter(filter).mapToObj(nodes::get).toList();
  }

  /** Replaces each of {@code indexes} by its lowest ancestor that passes {@code filter}. */
  int[] liftNodes(int[] indexes, IntPredicate filter) {
    int[] selected = IntStream.range(0, nodes.size()).filter(filter).toArray();
    return Arrays.stream(mapToAncestors(indexes, selectNodes(filter)))
        .map(node -> node == NO_NODE ? NO_NODE : selected[node])
        .toArray();
  }

  /** Returns the zone node at which further homes matter least: that with the highest limit. */
  Optional<Integer> selectHost(Stream<Integer> zoneNodes) {
    return zoneNodes.max(Comparator.comparingLong(this::getImportLimitWatts));
  }

  long getImportLimitWatts(int node) {
    return node == NO_NODE ? Long.MAX_VALUE : nodes.get(node).importLimitWatts();
  }
}
