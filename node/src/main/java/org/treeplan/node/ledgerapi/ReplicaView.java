package org.treeplan.node.ledgerapi;

import java.util.List;
import java.util.Locale;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.raft.ReplicaHealth;

/**
 * A ledger replica as the responding replica sees it, as JSON.
 *
 * @param state its Raft role, or {@code recovering}, {@code failed} or {@code unreachable}
 * @param detail why it is not serving; empty if it is
 */
public record ReplicaView(String url, String state, long appliedIndex, String detail) {
  /** The response of {@code GET /v1/replicas}, in replica index order. */
  public record Listing(List<ReplicaView> replicas, List<Warning> warnings) {}

  static Listing createListing(List<ReplicaHealth> replicas, ClusterConfig cluster) {
    return new Listing(
        replicas.stream().map(replica -> create(replica, cluster)).toList(),
        ReplicaWarnings.listWarnings(replicas));
  }

  private static ReplicaView create(ReplicaHealth replica, ClusterConfig cluster) {
    return new ReplicaView(
        cluster.listApiAddresses().get(replica.index()).toHttpsUrl(),
        replica.role().name().toLowerCase(Locale.ROOT),
        replica.appliedIndex(),
        replica.detail());
  }
}
