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
import org.treeplan.protocol.runtime.Peers;

/** Finds the replicas in the configuration. Subclasses decide on the other peers. */
public abstract class ClusterDirectory implements PeerDirectory {
  private final Map<Integer, Endpoint> replicaAddresses = new LinkedHashMap<>();
  private final List<Integer> replicas;

  ClusterDirectory(ClusterConfig cluster) {
    for (ClusterConfig.Replica replica : cluster.replicas()) {
      replicaAddresses.put(
          Certificates.getReplicaPeer(replicaAddresses.size()), replica.transportAddress());
    }
    replicas = List.copyOf(replicaAddresses.keySet());
  }

  /** Implements {@link #authorizePeer} for a peer that is not a replica of this cluster. */
  abstract CompletableFuture<Authorization> authorizeOtherPeer(int peer, String keyFingerprint);

  @Override
  public final List<Integer> getReplicas() {
    return replicas;
  }

  @Override
  public Optional<Endpoint> findAddress(int peer) {
    return Optional.ofNullable(replicaAddresses.get(peer));
  }

  @Override
  public final CompletableFuture<Authorization> authorizePeer(int peer, String keyFingerprint) {
    return replicaAddresses.containsKey(peer)
        ? CompletableFuture.completedFuture(Authorization.of(PeerKind.OPERATOR))
        : authorizeOtherPeer(peer, keyFingerprint);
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
