package org.treeplan.node.transport;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.registry.HostRecord;

/** Finds replicas in the configuration and hosts in the ledger's registry. */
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

  abstract CompletableFuture<Optional<HostRecord>> findHost(int host);

  abstract CompletableFuture<Boolean> isHostAuthorized(int host, byte[] publicKey);

  @Override
  public final List<Integer> getReplicas() {
    return replicas;
  }

  @Override
  public final CompletableFuture<Optional<InetSocketAddress>> findAddress(int peer) {
    CompletableFuture<Optional<Endpoint>> lookup =
        Certificates.REPLICAS.test(peer)
            ? CompletableFuture.completedFuture(Optional.ofNullable(replicaAddresses.get(peer)))
            : findHost(peer)
                .thenApply(host -> host.flatMap(HostRecord::address).map(Endpoint::parse));
    return lookup.thenApply(
        result ->
            result.map(
                address -> InetSocketAddress.createUnresolved(address.host(), address.port())));
  }

  @Override
  public final CompletableFuture<Boolean> isAuthorized(int peer, byte[] publicKey) {
    return Certificates.REPLICAS.test(peer)
        ? CompletableFuture.completedFuture(replicaAddresses.containsKey(peer))
        : isHostAuthorized(peer, publicKey);
  }

  static boolean acceptsKey(Optional<HostRecord> host, byte[] publicKey) {
    return host.isPresent() && host.get().acceptsKey(publicKey);
  }
}
