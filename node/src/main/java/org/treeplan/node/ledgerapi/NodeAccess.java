package org.treeplan.node.ledgerapi;

import io.javalin.http.Context;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.treeplan.core.grid.Grid;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;

/**
 * Decides what the caller of a route may learn of a run's nodes.
 *
 * <pre>
 * credential   lists                            reads the totals of       home ids
 * operator     every node                       every node                yes
 * read-only    every node                       those not restricted      yes
 * grid         its nodes and their descendants  those not restricted      no
 * </pre>
 *
 * <p>Only the operator reads a lookahead. A shortfall, a baseline or any other function of a node's
 * total needs {@link #canReadTotal}.
 *
 * @param ownNodeIds the nodes that a grid credential lists; ignored for the other roles
 */
record NodeAccess(Role role, Set<String> ownNodeIds) {
  static final NodeAccess OPERATOR = new NodeAccess(Role.OPERATOR, Set.of());

  /** For logs and metrics. */
  static final NodeAccess READER = new NodeAccess(Role.READ_ONLY, Set.of());

  /** Returns the access of the bearer token of {@code context}, under the stored grid. */
  static NodeAccess forCaller(Context context, LedgerState state) {
    ApiCredential credential =
        Requests.requirePrincipal(
            LedgerAccess.findCredential(state, Requests.getBearerToken(context)));
    Set<String> ids = new HashSet<>(credential.nodeIds());
    List<Grid.Node> nodes = ids.isEmpty() ? List.of() : state.getGrid().listNodes();
    for (Grid.Node node : nodes) {
      if (ids.contains(NodeView.findParentId(nodes, node))) {
        ids.add(node.id());
      }
    }
    return new NodeAccess(credential.role(), ids);
  }

  boolean canList(String nodeId) {
    return role != Role.GRID || ownNodeIds.contains(nodeId);
  }

  List<String> filterNodeIds(List<String> nodeIds) {
    return nodeIds.stream().filter(this::canList).toList();
  }

  /** {@code node} is an index among the enforced nodes of {@code grid}. */
  boolean canReadTotal(RunGrid grid, int node) {
    return canList(grid.grid().nodes().get(node).id()) && !isWithheld(grid, node);
  }

  /** Returns whether the total of {@code node} covers too few homes for this caller. */
  boolean isWithheld(RunGrid grid, int node) {
    return role != Role.OPERATOR && grid.coverage().restrictedNodes().get(node);
  }

  /**
   * Returns the slots of {@code watts} after the delivery day, or none. The next date's result has
   * the same hours, so the two differ by the nights of the homes that it does not count.
   */
  long[] selectLookahead(RunRequest request, long[] watts) {
    return role == Role.OPERATOR
        ? Arrays.copyOfRange(watts, request.getDaySlotCount(), request.getSlotCount())
        : new long[0];
  }

  boolean canReadHomeIds() {
    return role != Role.GRID;
  }
}
