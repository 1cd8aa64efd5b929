package org.treeplan.migration.frozen.format7;

import static org.treeplan.migration.frozen.format7.Grid.NO_NODE;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Forms zones of at least {@code minHomeCount} homes. It gives up a node's limit to keep the other
 * totals exact, whereas {@link SmallZoneBuilder} estimates some homes to keep every limit.
 */
record LargeZoneBuilder(NodeTree tree, RosterPolicy policy, int minHomeCount) {
  /**
   * Agents under no enforced node that are too few for a sum of their own join another zone.
   * Otherwise one home that the grid lacks would deselect a whole branch.
   */
  Zoning formZones(int[] agentNodes, IntPredicate isCandidate) {
    NodeSelector selector = selectNodes(agentNodes, isCandidate);
    int[] lowestNodes = tree.liftNodes(agentNodes, selector::isEnforcedWithoutRemainder);
    long remainderCount = Arrays.stream(lowestNodes).filter(node -> node == NO_NODE).count();
    Optional<Integer> host =
        remainderCount == 0 || remainderCount >= 2L * policy.settings().minMovers()
            ? Optional.empty()
            : tree.selectHost(Arrays.stream(lowestNodes).filter(node -> node != NO_NODE).boxed());
    if (host.isEmpty()) {
      return new Zoning(agentNodes, selector::isEnforced, new int[0]);
    }
    int[] joined = new int[agentNodes.length];
    Arrays.setAll(joined, agent -> lowestNodes[agent] == NO_NODE ? host.get() : agentNodes[agent]);
    return new Zoning(joined, selectNodes(joined, isCandidate)::isEnforced, new int[0]);
  }

  /** Selects the candidates whose totals reveal no smaller group. */
  NodeSelector selectNodes(int[] agentNodes, IntPredicate isCandidate) {
    var selector =
        new NodeSelector(
            tree.nodes(), agentNodes, policy::countsTowardMinMovers, isCandidate, minHomeCount);
    selector.enforcePublishedNodes(isCandidate);
    return selector;
  }
}
