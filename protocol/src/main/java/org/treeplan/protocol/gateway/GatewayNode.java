package org.treeplan.protocol.gateway;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * The operator's side of the homes' connections. It relays polls, carries calls between hosts and
 * replicas, and lets no host reach another. It holds no key and no state that must survive. Runs on
 * one {@link Scheduler}.
 */
public final class GatewayNode implements Gateway {

  /** The replies to a larger group are a burst, and wait for the earlier polls. */
  private static final int MAX_UNPACED_COUNT = 32;

  private final Scheduler scheduler;
  private final Network<Message> network;
  private final DropCounter drops;
  private final ReplicaSelector replicas;
  private final PresenceReporter presence;
  private final QueryGrouper queries;
  private final RunListAnnouncer announcer;
  private final Map<Long, Relay> relays = new HashMap<>();

  /** The hosts whose probe has had no answer, for lack of a leader. */
  private final BitSet probingHosts = new BitSet();

  private Message.@Nullable RunList runList;
  private long runListNanos;

  public GatewayNode(Scheduler scheduler, Network<Message> network, DropCounter drops) {
    this.scheduler = scheduler;
    this.network = network;
    this.drops = drops;
    replicas = new ReplicaSelector(scheduler);
    presence = new PresenceReporter(scheduler, network, this::hasLeader);
    queries = new QueryGrouper(scheduler, network, presence);
    announcer =
        new RunListAnnouncer(
            scheduler, network, presence, queries, this::getCurrentRunList, this::selectReplica);
  }

  @Override
  public void start() {
    scheduler.execute(presence::repeatReport);
  }

  @Override
  public void receive(int peer, Message message) {
    if (Peers.isHost(peer)) {
      receiveFromHost(peer, message);
    } else {
      receiveFromReplica(peer, message);
    }
  }

  void receiveFromHost(int host, Message message) {
    presence.recordActivity(host);
    if (message instanceof Message.MemberAnswer answer) {
      Relay relay = relays.get(answer.run());
      if (relay == null) {
        drops.recordDrop(DropReason.UNKNOWN_RUN);
      } else {
        relay.receiveAnswer(host, answer);
      }
    } else if (message instanceof Message.PollRequest request) {
      Optional.ofNullable(relays.get(request.run()))
          .ifPresent(relay -> relay.receivePollRequest(host, request.agents()));
    } else if (message instanceof Message.Watch watch) {
      if (watch.isFirst()) {
        // The replicas may still route to the gateway that this host has just left.
        presence.scheduleReport();
      }
      findRunList().ifPresentOrElse(list -> network.send(host, list), () -> probingHosts.set(host));
    } else if (message instanceof Message.Forwarded forwarded
        && Peers.isReplica(forwarded.peer())
        && forwarded.call() instanceof Call.LedgerRequest request) {
      queries.forwardRequest(selectReplica(forwarded.peer()), host, request);
    } else if (message instanceof Message.Forwarded forwarded
        && network.getReplicas().contains(forwarded.peer())
        && forwarded.call() instanceof Call.RoleResponse) {
      network.send(forwarded.peer(), new Message.Forwarded(host, forwarded.call()));
    } else {
      drops.recordDrop(DropReason.WRONG_SENDER);
    }
  }

  void receiveFromReplica(int replica, Message message) {
    if (message instanceof Message.RelayPoll poll) {
      // The time for which a poll waits to be sent is no silence of its members.
      announcer.runAfterAnnouncement(() -> startPoll(replica, poll));
    } else if (message instanceof Message.Forwarded forwarded && Peers.isHost(forwarded.peer())) {
      if (forwarded.call() instanceof Call.LedgerResponse response) {
        deliverReply(
            replica,
            new Message.Caller(forwarded.peer(), response.id()),
            response.reply(),
            /* isPaced= */ false);
      } else if (presence.hasHost(forwarded.peer())) {
        network.send(forwarded.peer(), new Message.Forwarded(replica, forwarded.call()));
      }
    } else if (message instanceof Message.GroupReply reply) {
      deliverGroupReply(replica, reply);
    } else if (message instanceof Message.RunList list) {
      replicas.recordLeader(replica);
      receiveRunList(list);
    } else if (message instanceof Message.PresenceRequest) {
      presence.sendCompleteReport(replica);
    } else {
      drops.recordDrop(DropReason.WRONG_SENDER);
    }
  }

  @Override
  public void onDisconnected(int peer) {
    if (Peers.isHost(peer)) {
      probingHosts.clear(peer);
      presence.removeHost(peer);
    } else if (Peers.isReplica(peer)) {
      replicas.recordFailure(peer);
      queries.redirectQueries(peer, selectReplica(peer));
      announcer.onReplicaDisconnected(peer);
    }
  }

  /**
   * Returns whether the ledger's leader has answered recently. Its answer queues behind the hosts'
   * requests.
   */
  public boolean hasLeader() {
    return runList != null
        && scheduler.getNanoTime() - runListNanos
            < Timeouts.LEADER_SILENCE_NANOS + Timeouts.computeQueueingNanos(runList.hostCount());
  }

  private void deliverGroupReply(int replica, Message.GroupReply group) {
    int start = 0;
    for (Message.Recipient recipient : group.recipients()) {
      int end = start + recipient.rowCount();
      deliverReply(
          replica,
          recipient.caller(),
          group.reply().selectRows(start, end, recipient.fallbackWatts()),
          group.recipients().size() > MAX_UNPACED_COUNT);
      start = end;
    }
  }

  private void deliverReply(int replica, Message.Caller caller, Reply reply, boolean isPaced) {
    if (!queries.recordResponse(caller, reply)
        || announcer.receiveReply(replica, caller, reply)
        || !presence.hasHost(caller.host())) {
      return;
    }
    Message response = new Message.Forwarded(replica, new Call.LedgerResponse(caller.id(), reply));
    if (isPaced) {
      network.sendPaced(caller.host(), () -> response);
    } else {
      network.send(caller.host(), response);
    }
  }

  private void startPoll(int coordinator, Message.RelayPoll poll) {
    relays
        .computeIfAbsent(
            poll.poll().getRun(), unused -> new Relay(scheduler, network, presence::hasHost, drops))
        .startPoll(coordinator, poll);
  }

  /** A host that was offline may know only replicas that have been removed. */
  private int selectReplica(int requested) {
    List<Integer> current = network.getReplicas();
    return replicas.selectReplica(
        current.contains(requested)
            ? requested
            : current.get(Math.floorMod(requested, current.size())),
        current);
  }

  private void receiveRunList(Message.RunList list) {
    boolean hadLeader = hasLeader();
    Message.RunList previous = runList;
    boolean hasChanged = previous == null || hasNewsForHosts(previous, list);
    runList = list;
    runListNanos = scheduler.getNanoTime();
    relays.keySet().removeIf(run -> !isUnfinished(list, run));
    if (hasChanged || !hadLeader) {

      if (hasChanged) {
        announcer.announceList(Optional.ofNullable(previous).flatMap(list::findNextQuery));
      } else {
        probingHosts.stream().forEach(announcer::sendList);
      }
      probingHosts.clear();
      presence.scheduleReport();
    }
  }

  /** A run list to every host costs half as much as a poll, and delays the next one. */
  private static boolean hasNewsForHosts(Message.RunList previous, Message.RunList list) {
    return previous.gatewayListHash() != list.gatewayListHash()
        || previous.runs().size() != list.runs().size()
        || IntStream.range(0, list.runs().size())
            .anyMatch(index -> list.runs().get(index).hasNewsForHosts(previous.runs().get(index)));
  }

  private static boolean isUnfinished(Message.RunList list, long key) {
    return list.runs().stream().anyMatch(run -> run.run() == key && run.phase().isActive());
  }

  /** A gateway that is cut off from the leader stays silent, so that its hosts choose another. */
  private Optional<Message.RunList> findRunList() {
    return hasLeader() ? Optional.of(getCurrentRunList()) : Optional.empty();
  }

  /** Returns the latest list, with the ledger's time as of now. */
  private Message.RunList getCurrentRunList() {
    Message.RunList list = Objects.requireNonNull(runList);
    return new Message.RunList(
        list.runs(),
        list.runCount(),
        list.ledgerTimeMillis()
            + TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - runListNanos),
        list.revocationHash(),
        list.gatewayListHash(),
        list.hostCount(),
        list.restoredAtMillis());
  }
}
