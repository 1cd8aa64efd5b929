package org.treeplan.node.transport;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.tls.Certificates;
import org.treeplan.protocol.registry.HostRecord;

/** The directory of a replica, which reads its own copy of the registry. */
public final class RegistryDirectory extends ClusterDirectory {
  private final IntFunction<Optional<HostRecord>> registry;

  public RegistryDirectory(ClusterConfig cluster, IntFunction<Optional<HostRecord>> registry) {
    super(cluster);
    this.registry = registry;
  }

  @Override
  public boolean isRevokedLocally(int peer, byte[] publicKey) {
    return !Certificates.REPLICAS.test(peer) && !acceptsKey(registry.apply(peer), publicKey);
  }

  @Override
  CompletableFuture<Optional<HostRecord>> findHost(int host) {
    return CompletableFuture.completedFuture(registry.apply(host));
  }

  @Override
  CompletableFuture<Boolean> isHostAuthorized(int host, byte[] publicKey) {
    return CompletableFuture.completedFuture(acceptsKey(registry.apply(host), publicKey));
  }
}
