package org.treeplan.protocol.runtime;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Authenticated, unreliable delivery between peers, called on the node's {@link Scheduler}. See
 * {@link Peers} for their numbers.
 *
 * @param <M> the message type
 */
public interface Network<M> {
  /**
   * Sends {@code message}, which may be lost, delayed, duplicated or reordered. Never blocks,
   * throws or delivers within this call, even if {@code peer} is this node.
   */
  void send(int peer, M message);

  /**
   * Sends one of many simultaneous messages to hosts, at a rate that the network carries. Those of
   * {@link #send} may overtake it. {@code createMessage} runs when its turn has come, unless it is
   * dropped.
   */
  default void sendPaced(int host, Supplier<M> createMessage) {
    send(host, createMessage.get());
  }

  /** Runs {@code task} once the earlier paced messages are sent, possibly within this call. */
  default void runAfterPacedMessages(Runnable task) {
    task.run();
  }

  /** Returns the peer numbers of the ledger replicas. */
  List<Integer> getReplicas();

  /** Returns the peers that accept hosts: the replicas, and then any standalone gateways. */
  default List<Integer> getGateways() {
    return getReplicas();
  }

  /** Returns the software versions of this node and its hosts, if this network exchanges any. */
  default Optional<SoftwareReport> createSoftwareReport() {
    return Optional.empty();
  }

  /** Returns why a peer has refused this node since a connection last opened. Thread-safe. */
  default Optional<HostRefusal> findRefusal() {
    return Optional.empty();
  }

  /**
   * Closes the connection to {@code peer}, if any, and discards the messages that are queued for
   * it.
   */
  void disconnect(int peer);
}
