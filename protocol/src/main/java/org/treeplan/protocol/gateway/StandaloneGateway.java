package org.treeplan.protocol.gateway;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.agent.GatewayListWatcher;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * A {@link GatewayNode} without a replica beside it, which therefore asks the ledger about its
 * hosts. Runs on one {@link Scheduler}.
 */
public final class StandaloneGateway {
  private final int localPeer;
  private final GatewayNode gateway;
  private final LedgerClient ledger;
  private final Runnable onKeysChanged;
  private Optional<GatewayListWatcher> watcher = Optional.empty();
  private int revocationHash;

  /** {@code onKeysChanged} runs whenever the key of a connected host may have become invalid. */
  public StandaloneGateway(
      int localPeer,
      Scheduler scheduler,
      Network<Message> network,
      DropCounter drops,
      RandomGenerator random,
      Runnable onKeysChanged) {
    this.localPeer = localPeer;
    this.onKeysChanged = onKeysChanged;
    gateway = new GatewayNode(scheduler, network, drops);
    ledger =
        new LedgerClient(
            scheduler,
            network::getReplicas,
            () -> localPeer,
            (replica, request, isRetry) ->
                network.send(replica, new Message.Forwarded(localPeer, request)),
            random);
  }

  /**
   * Calls {@code listener} on the scheduler with each list of gateways and replicas that follows
   * {@code known}. Call it before {@link #start}.
   */
  public void watchGateways(Reply.Gateways known, Consumer<Reply.Gateways> listener) {
    watcher = Optional.of(new GatewayListWatcher(ledger, known, listener));
  }

  /** Thread-safe. */
  public void start() {
    gateway.start();
  }

  /** Handles a message from {@code peer}, which is a host or a replica. */
  public void receive(int peer, Message message) {
    if (Peers.isHost(peer)) {
      gateway.receiveFromHost(peer, message);
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.peer() == localPeer
        && forwarded.call() instanceof Call.LedgerResponse response) {
      ledger.receive(peer, response);
    } else {
      // While there was no leader, a restore may have replaced the registry.
      if (message instanceof Message.RunList list
          && (list.revocationHash() != revocationHash || !hasLeader())) {
        revocationHash = list.revocationHash();
        onKeysChanged.run();
      }
      gateway.receiveFromReplica(peer, message);
      if (message instanceof Message.RunList list) {
        watcher.ifPresent(present -> present.compareHash(list.gatewayListHash()));
      }
    }
  }

  /** Must be called when the last connection to {@code peer} has closed. */
  public void onDisconnected(int peer) {
    gateway.onDisconnected(peer);
  }

  /** Returns whether the ledger's leader has answered recently. */
  public boolean hasLeader() {
    return gateway.hasLeader();
  }

  /** Reads the records of at most {@link Query#MAX_LOOKUP_COUNT} {@code hosts}, linearizably. */
  public CompletableFuture<Reply.Hosts> fetchHosts(int[] hosts) {
    return ledger.fetch(new Query.GetHosts(hosts), Reply.Hosts.class);
  }
}
