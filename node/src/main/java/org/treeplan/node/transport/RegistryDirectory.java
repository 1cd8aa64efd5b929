package org.treeplan.node.transport;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.runtime.Peers;

/** The directory of a replica, which reads its own copy of the registry. */
public final class RegistryDirectory extends ClusterDirectory {
  private final Ledger ledger;
  private final LedgerState state;

  public RegistryDirectory(ClusterConfig cluster, Ledger ledger) {
    super(cluster);
    this.ledger = ledger;

    state = ledger.getLocalState();
  }

  @Override
  public long getKeyVersion() {
    return state.getRevocationHash();
  }

  @Override
  List<ReplicaRecord> getReplicaRecords() {
    return state.readRegistry(registry -> registry.getReplicaSet().replicas());
  }

  /** A home can connect before this replica has applied its enrollment. */
  @Override
  CompletableFuture<Authorization> authorizeOtherPeer(int peer, String keyFingerprint) {
    return peer < state.readRegistry(Registry::getHostCount)
        ? CompletableFuture.completedFuture(authorizeLocally(peer, keyFingerprint))
        : ledger
            .read(latest -> latest)
            .handle((latest, failure) -> authorizeLocally(peer, keyFingerprint));
  }

  private Authorization authorizeLocally(int peer, String keyFingerprint) {
    return state.readRegistry(
        registry ->
            Peers.isHost(peer)
                ? authorizeHost(
                        registry.findHost(peer), keyFingerprint, state.getFirstEnrolledHost())
                    .orElse(
                        registry.isRevokedKey(keyFingerprint)
                            ? Authorization.REVOKED
                            : Authorization.UNKNOWN)
                : authorizeGateway(registry.listGateways(), peer, keyFingerprint));
  }
}
