package org.treeplan.node.ledgerapi;

import java.util.List;

/**
 * A ledger replica as the responding replica sees it, as JSON.
 *
 * @param state its Raft role, or {@code recovering}, {@code failed} or {@code unreachable}
 * @param detail why it is not serving; empty if it is
 */
public record ReplicaView(String url, String state, long appliedIndex, String detail) {
  /** The response of {@code GET /v1/replicas}, in replica index order. */
  public record Listing(List<ReplicaView> replicas) {}
}
