package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Selects the nodes to enforce. Every sum or difference of their totals and the whole roster's is a
 * combination of zones, so each zone must be empty or have {@code minHomeCount} homes.
 */
final class NodeSelector {
  /** A node, or at the last index the whole roster. */
  private static final class Subtree {
    final int index;

    /** The enforced descendants that have no enforced node between them and this one. */
    final List<Subtree> enforcedChildren = new ArrayList<>();

    /** The agents of the subtree that hide others. */
    int homeCount;

    /** Those of them that are under no enforced descendant. */
    int zoneHomeCount;

    /** The agents, hiding or not, that are connected directly to this node. */
    int directAgentCount;

    /** The agents of the subtree, hiding or not. */
    int agentCount;

    boolean hasZone;

    Subtree(int index) {
      this.index = index;
    }

    void mergeZone(Subtree descendant) {
      zoneHomeCount += descendant.zoneHomeCount;
      hasZone |= descendant.hasZone;
      enforcedChildren.addAll(descendant.enforcedChildren);
    }
  }

  private final List<Grid.Node> nodes;
  private final int minHomeCount;
  private final List<Subtree> subtrees;
  private final BitSet enforced = new BitSet();
  private final BitSet enforcedWithoutRemainder;

  /**
   * Selects among {@code nodes}.
   *
   * @param agentNodes the node of each roster index, or {@link Grid#NO_NODE}
   * @param countsTowardMinMovers whether a roster index counts toward the size of a group
   * @param isCandidate whether a node index may be enforced
   */
  NodeSelector(
      List<Grid.Node> nodes,
      int[] agentNodes,
      IntPredicate countsTowardMinMovers,
      IntPredicate isCandidate,
      int minHomeCount) {
    this.nodes = nodes;
    this.minHomeCount = minHomeCount;
    subtrees = IntStream.rangeClosed(0, nodes.size()).mapToObj(Subtree::new).toList();
    for (int agent = 0; agent < agentNodes.length; agent++) {
      Subtree subtree = getSubtree(agentNodes[agent]);
      subtree.hasZone = true;
      subtree.directAgentCount++;
      subtree.agentCount++;
      subtree.homeCount += countsTowardMinMovers.test(agent) ? 1 : 0;
      subtree.zoneHomeCount = subtree.homeCount;
    }
    for (int node = nodes.size() - 1; node >= 0; node--) {
      Subtree subtree = getSubtree(node);
      Subtree parent = getSubtree(nodes.get(node).parentIndex());
      parent.homeCount += subtree.homeCount;
      parent.agentCount += subtree.agentCount;
      if (hasEnoughHomes(node) && isCandidate.test(node)) {
        enlargeZone(subtree);
        enforced.set(node);
        parent.enforcedChildren.add(subtree);
      } else {
        parent.mergeZone(subtree);
      }
    }
    enforcedWithoutRemainder = (BitSet) enforced.clone();
    enlargeZone(getSubtree(Grid.NO_NODE));
  }

  /**
   * Returns whether {@code node} is enforced, or would be without the agents under no such node.
   */
  boolean isEnforcedWithoutRemainder(int node) {
    return enforcedWithoutRemainder.get(node);
  }

  /**
   * Also enforces each candidate with agents that divides no zone. Its total is a sum of zone
   * totals, so it reveals nothing more. A node that holds every home is one.
   */
  void enforcePublishedNodes(IntPredicate isCandidate) {
    int rootIndex = nodes.size();

    // The agents of each subtree that are under no enforced descendant.
    int[] zoneAgentCounts =
        subtrees.stream().mapToInt(subtree -> subtree.directAgentCount).toArray();
    for (int node = rootIndex - 1; node >= 0; node--) {
      int parent = getSubtree(nodes.get(node).parentIndex()).index;

      zoneAgentCounts[parent] += isEnforced(node) ? 0 : zoneAgentCounts[node];
    }
    // The size of the zone that those agents are in.
    int[] zoneSizes = zoneAgentCounts.clone();
    for (int node = 0; node < rootIndex; node++) {
      if (!isEnforced(node)) {
        zoneSizes[node] = zoneSizes[getSubtree(nodes.get(node).parentIndex()).index];
        boolean dividesZone = zoneAgentCounts[node] > 0 && zoneAgentCounts[node] < zoneSizes[node];
        enforced.set(node, countAgents(node) > 0 && !dividesZone && isCandidate.test(node));
      }
    }
  }

  boolean isEnforced(int node) {
    return enforced.get(node);
  }

  private boolean hasEnoughHomes(int node) {
    return countHomes(node) >= minHomeCount;
  }

  private int countAgents(int node) {
    return getSubtree(node).agentCount;
  }

  private int countHomes(int node) {
    return getSubtree(node).homeCount;
  }

  /**
   * Deselects descendants until the zone is large enough. One with a zone of its own suffices, and
   * the one with the highest import limit per home is the least likely to be congested.
   */
  private void enlargeZone(Subtree subtree) {
    Comparator<Subtree> order =
        Comparator.<Subtree, Boolean>comparing(child -> child.hasZone)
            .thenComparingDouble(
                child -> (double) nodes.get(child.index).importLimitWatts() / child.homeCount);
    while (subtree.hasZone
        && subtree.zoneHomeCount < minHomeCount
        && !subtree.enforcedChildren.isEmpty()) {
      Subtree child = Collections.max(subtree.enforcedChildren, order);
      subtree.enforcedChildren.remove(child);
      enforced.clear(child.index);
      subtree.mergeZone(child);
    }
  }

  private Subtree getSubtree(int node) {
    return subtrees.get(node == Grid.NO_NODE ? nodes.size() : node);
  }
}
