package org.treeplan.migration.frozen.ledger;

import static org.treeplan.migration.frozen.run.Grid.NO_NODE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.migration.frozen.run.Grid;

/**
 * Places the zones of a result in the current grid. Only their totals are known, so all agents of a
 * zone get one node, even if the grid now connects some of them elsewhere.
 */
final class ZonePlacement {
  private final List<Grid.Node> nodes;
  private final int[] placedNodes;
  private final BitSet inexactNodes = new BitSet();

  /**
   * Places the zones among {@code nodes}, in which each parent precedes its children.
   *
   * @param agentNodes the current node of each agent
   * @param agentZones the zone of each agent in the result, or -1 for a new agent
   * @param zoneNodes for each zone, its node in the result or the nearest remaining ancestor
   * @param isRemoved whether an agent has left, so that the grid cannot list it
   */
  ZonePlacement(
      List<Grid.Node> nodes,
      int[] agentNodes,
      int[] agentZones,
      int[] zoneNodes,
      IntPredicate isRemoved) {
    this.nodes = nodes;
    int[] connectedAgents =
        IntStream.range(0, agentNodes.length)
            .filter(agent -> agentZones[agent] >= 0 && !isRemoved.test(agent))
            .toArray();
    Map<Integer, Integer> commonNodes = new HashMap<>();
    for (int agent : connectedAgents) {
      commonNodes.merge(agentZones[agent], agentNodes[agent], this::findCommonAncestor);
    }
    // A zone that only some agents have left keeps its node, whose limit then still has an effect.
    for (int agent : connectedAgents) {
      int zoneNode = zoneNodes[agentZones[agent]];
      if (isWithin(agentNodes[agent], zoneNode)) {
        commonNodes.computeIfPresent(
            agentZones[agent], (zone, node) -> isWithin(node, zoneNode) ? node : zoneNode);
      }
    }
    placedNodes =
        IntStream.range(0, agentNodes.length)
            .map(
                agent ->
                    agentZones[agent] < 0
                        ? agentNodes[agent]
                        : commonNodes.getOrDefault(agentZones[agent], zoneNodes[agentZones[agent]]))
            .toArray();
    for (int agent : connectedAgents) {
      int ancestor = findCommonAncestor(agentNodes[agent], placedNodes[agent]);
      markInexact(agentNodes[agent], ancestor);
      markInexact(placedNodes[agent], ancestor);
    }
  }

  int[] getAgentNodes() {
    return placedNodes;
  }

  /**
   * Returns whether the agents placed below {@code node} are those that the grid connects there.
   */
  boolean isExact(int node) {
    return !inexactNodes.get(node);
  }

  private void markInexact(int firstNode, int endNode) {
    for (int node = firstNode; node != endNode; node = nodes.get(node).parentIndex()) {
      inexactNodes.set(node);
    }
  }

  private boolean isWithin(int node, int ancestor) {
    return findCommonAncestor(node, ancestor) == ancestor;
  }

  private int findCommonAncestor(int first, int second) {
    int lower = Math.max(first, second);
    int upper = Math.min(first, second);
    while (lower != upper && upper != NO_NODE) {
      int parent = nodes.get(lower).parentIndex();
      lower = Math.max(parent, upper);
      upper = Math.min(parent, upper);
    }
    return upper;
  }
}
