package org.treeplan.protocol.gateway;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private final Runnable checkAllKeys;
  private final Consumer<Predicate<String>> checkKeys;
  private Optional<GatewayListWatcher> watcher = Optional.empty();
  private int revocationHash;

  /**
   * Creates a gateway that has its hosts' keys checked whenever they may have become invalid.
   *
   * @param checkKeys gets a thread-safe filter of the fingerprints to check
   */
  public StandaloneGateway(
      int localPeer,
      Scheduler scheduler,
      Network<Message> network,
      DropCounter drops,
      RandomGenerator random,
      Runnable checkAllKeys,
      Consumer<Predicate<String>> checkKeys) {
    this.localPeer = localPeer;
    this.checkAllKeys = checkAllKeys;
    this.checkKeys = checkKeys;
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
      if (message instanceof Message.RunList list) {
        compareRevocationHash(list.revocationHash());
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

  /** Only the leader announces a new list, and it may be a replica that this gateway lacks. */
  public void fetchListIfLeaderless() {
    if (!hasLeader()) {
      watcher.ifPresent(GatewayListWatcher::fetchList);
    }
  }

  /** Returns whether the ledger's leader has answered recently. */
  public boolean hasLeader() {
    return gateway.hasLeader();
  }

  /** Reads the records of at most {@link Query#MAX_LOOKUP_COUNT} {@code hosts}, linearizably. */
  public CompletableFuture<Reply.Hosts> fetchHosts(int[] hosts) {
    return ledger.fetch(new Query.GetHosts(hosts), Reply.Hosts.class);
  }

  private void compareRevocationHash(int hash) {
    if (!hasLeader()) {
      // While there was no leader, a restore may have replaced the registry.
      checkAllKeys.run();
    } else if (hash != revocationHash) {
      ledger.call(new Query.GetRevokedKeys(), this::checkRevokedKeys);
    }
    revocationHash = hash;
  }

  /** Saves the ledger a lookup of every connected host for each revocation. */
  private void checkRevokedKeys(Reply reply) {
    if (reply instanceof Reply.RevokedKeys revoked) {
      checkKeys.accept(revoked::mayContain);
    } else {
      checkAllKeys.run();
    }
  }
}
