package org.treeplan.node.transport;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.ClusterConfig;

/** The directory of a host, whose only peers are gateways. */
public final class HostDirectory extends ClusterDirectory {
  public HostDirectory(ClusterConfig cluster) {
    super(cluster);
  }

  @Override
  public long getKeyVersion() {
    return 0;
  }

  @Override
  CompletableFuture<Optional<PeerKind>> authorizeOtherPeer(int peer, String keyFingerprint) {
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
