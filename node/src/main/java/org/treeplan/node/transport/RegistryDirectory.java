package org.treeplan.node.transport;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.runtime.Peers;

/** The directory of a replica, which reads its own copy of the registry. */
public final class RegistryDirectory extends ClusterDirectory {
  private final LedgerState state;

  public RegistryDirectory(ClusterConfig cluster, LedgerState state) {
    super(cluster);
    this.state = state;
  }

  @Override
  public long getKeyVersion() {
    return state.getRevocationCount();
  }

  @Override
  CompletableFuture<Optional<PeerKind>> authorizeOtherPeer(int peer, String keyFingerprint) {
    return CompletableFuture.completedFuture(
        state.readRegistry(
            registry ->
                Peers.isHost(peer)
                    ? authorizeHost(
                        registry.findHost(peer), keyFingerprint, state.getFirstEnrolledHost())
                    : authorizeGateway(registry.listGateways(), peer, keyFingerprint)));
  }
}
