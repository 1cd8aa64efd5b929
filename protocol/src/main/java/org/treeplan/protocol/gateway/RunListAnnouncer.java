package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Sends a changed run list to all hosts of a gateway. If every host would answer it with the same
 * query, the gateway prefetches the replies, one batch at a time, and sends each with the list. A
 * host that gets the list without a reply sends the query itself
 * (journal/1920-prefetched-replies.md).
 */
final class RunListAnnouncer {
  private final Scheduler scheduler;
  private final Network<Message> network;
  private final PresenceReporter presence;
  private final QueryGrouper queries;
  private final Supplier<Message.RunList> currentList;
  private final IntUnaryOperator selectReplica;

  /** The hosts that have not been sent the list, because their reply is outstanding. */
  private final BitSet pendingHosts = new BitSet();

  private final List<Runnable> deferredTasks = new ArrayList<>();
  private CancellableScheduler timers;
  private @Nullable Query query;
  private long requestId;

  /** The replica that has the outstanding batch, which ends at {@link #lastRequestedHost}. */
  private int replica;

  private int lastRequestedHost;

  /** A replica that has answered a batch instead of a slow one. It gets the remaining batches. */
  private OptionalInt fallbackReplica = OptionalInt.empty();

  /** {@code selectReplica} maps any number to a reachable replica. */
  RunListAnnouncer(
      Scheduler scheduler,
      Network<Message> network,
      PresenceReporter presence,
      QueryGrouper queries,
      Supplier<Message.RunList> currentList,
      IntUnaryOperator selectReplica) {
    this.scheduler = scheduler;
    this.network = network;
    this.presence = presence;
    this.queries = queries;
    this.currentList = currentList;
    this.selectReplica = selectReplica;
    timers = new CancellableScheduler(scheduler);
    // A reply to an earlier process must match no request of this one.
    requestId = scheduler.getNanoTime();
  }

  /** Sends the current list to every host, with its reply to {@code nextQuery} if there is one. */
  void announceList(Optional<Query> nextQuery) {
    if (nextQuery.isEmpty()) {
      presence.streamHosts().filter(host -> !pendingHosts.get(host)).forEach(this::sendList);
      return;
    }
    query = nextQuery.get();
    requestId++;
    fallbackReplica = OptionalInt.empty();
    presence.streamHosts().forEach(pendingHosts::set);
    requestBatch();
  }

  void sendList(int host) {
    network.sendPaced(host, currentList::get);
  }

  /** Runs {@code task} once all hosts have been sent the list, possibly within this call. */
  void runAfterAnnouncement(Runnable task) {
    if (query == null) {
      network.runAfterPacedMessages(task);
    } else {
      deferredTasks.add(task);
    }
  }

  /** Returns false if {@code reply} answers a request of the host itself. */
  boolean receiveReply(int sender, Message.Caller caller, Reply reply) {
    Query prefetched = query;
    int host = caller.host();
    if (prefetched == null || caller.id() != requestId || !pendingHosts.get(host)) {
      return caller.id() == requestId;
    }
    pendingHosts.clear(host);
    if (sender != replica) {
      fallbackReplica = OptionalInt.of(sender);
    }
    if (reply instanceof Reply.Refused) {
      sendList(host);
    } else {
      network.sendPaced(host, () -> new Message.RunUpdate(currentList.get(), prefetched, reply));
    }
    int nextHost = pendingHosts.nextSetBit(host);
    if ((nextHost < 0 || nextHost > lastRequestedHost) && pendingHosts.previousSetBit(host) < 0) {
      requestBatch();
    }
    return true;
  }

  void onReplicaDisconnected(int lostReplica) {
    if (query != null && lostReplica == replica) {
      finishAnnouncement();
    }
  }

  private void requestBatch() {
    List<Message.Caller> callers =
        pendingHosts.stream()
            .limit(Query.MAX_LOOKUP_COUNT)
            .mapToObj(host -> new Message.Caller(host, requestId))
            .toList();
    if (query == null || callers.isEmpty()) {
      finishAnnouncement();
      return;
    }
    lastRequestedHost = callers.get(callers.size() - 1).host();
    replica = selectReplica.applyAsInt(fallbackReplica.orElse(lastRequestedHost));
    queries.sendQueries(replica, query, callers);
    timers.cancel();
    timers = new CancellableScheduler(scheduler);
    timers.schedule(
        Timeouts.RESEND_NANOS + Timeouts.computeQueueingNanos(currentList.get().hostCount()) / 2,
        this::finishAnnouncement);
  }

  private void finishAnnouncement() {
    timers.cancel();
    query = null;
    pendingHosts.stream().forEach(this::sendList);
    pendingHosts.clear();
    List<Runnable> tasks = List.copyOf(deferredTasks);
    deferredTasks.clear();
    tasks.forEach(network::runAfterPacedMessages);
  }
}
