package org.treeplan.node.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Addresses and certificate status of peers. Called on the event loop; futures never fail. */
public interface PeerDirectory {
  /** Returns the peer numbers of the ledger replicas. */
  List<Integer> getReplicas();

  /** Completes with the possibly unresolved address of {@code peer}, if it can be dialed. */
  CompletableFuture<Optional<InetSocketAddress>> findAddress(int peer);

  /** Completes with false if {@code peer} is removed or its X.509-encoded TLS key is revoked. */
  CompletableFuture<Boolean> isAuthorized(int peer, byte[] publicKey);

  /**
   * Returns whether local state shows the key as revoked. Called for each read and write, so it
   * must be fast.
   */
  default boolean isRevokedLocally(int peer, byte[] publicKey) {
    return false;
  }
}
