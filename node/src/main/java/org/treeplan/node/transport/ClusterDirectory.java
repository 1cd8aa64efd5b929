package org.treeplan.node.transport;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.registry.GatewayRecord;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.Peers;

/** Finds the replicas. Subclasses provide their current list, and decide on the other peers. */
public abstract class ClusterDirectory implements PeerDirectory {
  /** Is derived from {@code records}, which are empty for the configured replicas. */
  private record Replicas(
      List<ReplicaRecord> records, List<Integer> peers, Map<Integer, Endpoint> addresses) {}

  private final ClusterConfig cluster;
  private volatile Replicas replicas;

  ClusterDirectory(ClusterConfig cluster) {
    this.cluster = cluster;
    replicas = indexReplicas(cluster, List.of());
  }

  /** Returns the replicas that the ledger has recorded, or none if the configured ones apply. */
  abstract List<ReplicaRecord> getReplicaRecords();

  /** Implements {@link #authorizePeer} for a peer that is not a replica of this cluster. */
  abstract CompletableFuture<Authorization> authorizeOtherPeer(int peer, String keyFingerprint);

  @Override
  public final List<Integer> getReplicas() {
    return refreshReplicas().peers();
  }

  @Override
  public Optional<Endpoint> findAddress(int peer) {
    return Peers.isReplica(peer)
        ? Optional.ofNullable(refreshReplicas().addresses().get(peer))
        : Optional.empty();
  }

  @Override
  public final CompletableFuture<Authorization> authorizePeer(int peer, String keyFingerprint) {
    return Peers.isReplica(peer) && refreshReplicas().addresses().containsKey(peer)
        ? CompletableFuture.completedFuture(Authorization.of(PeerKind.OPERATOR))
        : authorizeOtherPeer(peer, keyFingerprint);
  }

  private Replicas refreshReplicas() {
    List<ReplicaRecord> records = getReplicaRecords();
    Replicas current = replicas;
    if (!records.equals(current.records())) {
      current = indexReplicas(cluster, records);
      replicas = current;
    }
    return current;
  }

  private static Replicas indexReplicas(ClusterConfig cluster, List<ReplicaRecord> records) {
    Map<Integer, Endpoint> addresses = new LinkedHashMap<>();
    for (ReplicaRecord replica : cluster.withReplicas(records).listReplicaRecords()) {
      addresses.put(
          Certificates.getReplicaPeer(replica.number()),
          Endpoint.parse(replica.transportAddress()));
    }
    return new Replicas(records, List.copyOf(addresses.keySet()), addresses);
  }

  static Optional<Authorization> authorizeHost(
      Optional<HostRecord> host, String keyFingerprint, int firstEnrolledHost) {
    return host.filter(entry -> entry.keyFingerprint().equals(Optional.of(keyFingerprint)))
        .map(entry -> entry.number() < firstEnrolledHost ? PeerKind.OPERATOR : PeerKind.HOME)
        .map(Authorization::of);
  }

  static Authorization authorizeGateway(
      List<GatewayRecord> gateways, int peer, String keyFingerprint) {
    return gateways.stream()
        .filter(gateway -> !Peers.isHost(peer) && Peers.getGatewayPeer(gateway.number()) == peer)
        .findAny()
        .filter(gateway -> gateway.keyFingerprint().equals(keyFingerprint))
        .map(gateway -> Authorization.of(PeerKind.OPERATOR))
        .orElse(Authorization.UNKNOWN);
  }
}
