package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Places the zones of a result in the current grid. Only their totals are known, so all agents of a
 * zone get one node, even if the grid now connects some of them elsewhere.
 */
final class ZonePlacement {
  private final int[] placedNodes;
  private final BitSet inexactNodes = new BitSet();

  /**
   * Places the zones among the nodes of {@code tree}.
   *
   * @param agentNodes the current node of each agent
   * @param agentZones the zone of each agent in the result, or -1 for a new agent
   * @param zoneNodes for each zone, its node in the result or the nearest remaining ancestor
   * @param isRemoved whether an agent has left, so that the grid cannot list it
   * @param isDisplaced whether the result has counted an agent away from its node
   */
  ZonePlacement(
      NodeTree tree,
      int[] agentNodes,
      int[] agentZones,
      int[] zoneNodes,
      IntPredicate isRemoved,
      IntPredicate isDisplaced) {
    int[] connectedAgents =
        IntStream.range(0, agentNodes.length)
            .filter(
                agent ->
                    agentZones[agent] >= 0 && !isRemoved.test(agent) && !isDisplaced.test(agent))
            .toArray();
    Map<Integer, Integer> commonNodes = new HashMap<>();
    for (int agent : connectedAgents) {
      commonNodes.merge(agentZones[agent], agentNodes[agent], tree::findCommonAncestor);
    }
    IntStream.range(0, agentNodes.length)
        .filter(isDisplaced)
        .map(agent -> agentZones[agent])
        .forEach(zone -> commonNodes.merge(zone, zoneNodes[zone], tree::findCommonAncestor));
    // A zone that only some agents have left keeps its node, whose limit then still has an effect.
    for (int agent : connectedAgents) {
      int zoneNode = zoneNodes[agentZones[agent]];
      if (tree.isWithin(agentNodes[agent], zoneNode)) {
        commonNodes.computeIfPresent(
            agentZones[agent], (zone, node) -> tree.isWithin(node, zoneNode) ? node : zoneNode);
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
      tree.visitExclusivePath(agentNodes[agent], placedNodes[agent], inexactNodes::set);
      tree.visitExclusivePath(placedNodes[agent], agentNodes[agent], inexactNodes::set);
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
}
