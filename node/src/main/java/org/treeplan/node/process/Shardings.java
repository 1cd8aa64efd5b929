package org.treeplan.node.process;

import org.treeplan.node.transport.ShardedTransport.Sharding;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Peers;

/** How gateways and replicas spread their connections over this machine's cores. */
final class Shardings {
  /** The relay loop does about a tenth of a poll's work, so more shards would wait for it. */
  private static final int CORE_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  /** A burst of handshakes leaves a quarter of the cores to the established connections. */
  static final int HANDSHAKE_THREAD_COUNT = CORE_COUNT - CORE_COUNT / 4;

  /** A gateway sends a host only what it has decoded or copied for it. */
  static final Sharding<Message> HOSTS =
      new Sharding<>("treeplan-hosts", CORE_COUNT, Peers::isHost, message -> true);

  /** The standalone gateways at a replica. A poll consists of copies, and is most of the bytes. */
  static final Sharding<Message> GATEWAYS =
      new Sharding<>(
          "treeplan-gateways",
          Math.max(1, CORE_COUNT / 2),
          peer -> !Peers.isHost(peer) && !Peers.isReplica(peer),
          Message.RelayPoll.class::isInstance);

  private Shardings() {}
}
