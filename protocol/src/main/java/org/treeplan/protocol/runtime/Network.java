package org.treeplan.protocol.runtime;

import java.util.List;

/**
 * Authenticated, unreliable delivery between peers, called on the node's {@link Scheduler}. A host
 * has a peer number from 0 up, and a ledger replica a negative one.
 *
 * @param <M> the message type
 */
public interface Network<M> {
  /**
   * Sends {@code message}, which may be lost, delayed, duplicated or reordered. Never blocks,
   * throws or delivers within this call, even if {@code peer} is this node.
   */
  void send(int peer, M message);

  /** Returns the peer numbers of the ledger replicas. */
  List<Integer> getReplicas();
}
