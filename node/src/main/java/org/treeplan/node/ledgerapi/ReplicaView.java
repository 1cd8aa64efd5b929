package org.treeplan.node.ledgerapi;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.raft.ReplicaHealth;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * A ledger replica as the responding replica sees it, as JSON.
 *
 * @param state its Raft role, or {@code recovering}, {@code failed} or {@code unreachable}
 * @param voter false until a new or a silent replica has caught up
 * @param detail why it is not serving or syncing; otherwise empty
 */
public record ReplicaView(
    int number,
    String url,
    String apiAddress,
    String transportAddress,
    String raftAddress,
    String state,
    boolean voter,
    long appliedIndex,
    String detail) {
  /**
   * The response of {@code GET /v1/replicas}, in number order.
   *
   * @param removedVoters the numbers of removed replicas that must keep running for the moment
   */
  public record Listing(
      List<ReplicaView> replicas, List<Integer> removedVoters, List<Warning> warnings) {}

  static Listing createListing(List<ReplicaHealth> healths, List<ReplicaRecord> replicas) {
    List<ReplicaView> views = new ArrayList<>();
    List<Integer> removedVoters = new ArrayList<>();
    for (ReplicaHealth health : healths) {
      replicas.stream()
          .filter(replica -> replica.number() == health.index())
          .findAny()
          .ifPresentOrElse(
              replica -> views.add(create(replica, health)),
              () -> removedVoters.add(health.index()));
    }
    return new Listing(views, removedVoters, ReplicaWarnings.listWarnings(healths));
  }

  private static ReplicaView create(ReplicaRecord replica, ReplicaHealth health) {
    return new ReplicaView(
        replica.number(),
        Endpoint.parse(replica.apiAddress()).toHttpsUrl(),
        replica.apiAddress(),
        replica.transportAddress(),
        replica.raftAddress(),
        health.role().name().toLowerCase(Locale.ROOT),
        health.isVoter(),
        health.appliedIndex(),
        health.detail());
  }
}
