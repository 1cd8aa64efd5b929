package org.treeplan.node.transport;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.config.Endpoint;

/** Addresses and key status of peers. That of a node that listens is thread-safe. */
public interface PeerDirectory {
  /** Returns the peer numbers of the ledger replicas. */
  List<Integer> getReplicas();

  /** Returns the peers at which this node, as a host, may connect. */
  default List<Integer> getGateways() {
    return getReplicas();
  }

  /** Returns the address of {@code peer}, if this node dials it. */
  Optional<Endpoint> findAddress(int peer);

  /** Completes on any thread. Fails if the ledger cannot be asked for now. */
  CompletableFuture<Authorization> authorizePeer(int peer, String keyFingerprint);

  /**
   * Returns a value that changes whenever an authorized key may have become invalid. Called for
   * each read and write, so it must be fast.
   */
  long getKeyVersion();
}
