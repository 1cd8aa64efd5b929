package org.treeplan.protocol.gateway;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Passes the hosts' requests to the replicas, and merges equal queries into one, so that a
 * replica's work and traffic per home are a few values. A group is sent after all of its queries
 * have arrived, so its reply is as recent as their own would be (journal/1561-grouped-queries.md).
 */
final class QueryGrouper {
  private static final long DELAY_NANOS_PER_HOST = 10_000;
  private static final long MAX_DELAY_NANOS = 20_000_000;

  private static final int MAX_UNANSWERED_COUNT = 1 << 17;

  private record Key(int replica, Query query) {}

  private record SentQuery(Key key, long sentNanos) {}

  private final Scheduler scheduler;
  private final Network<Message> network;
  private final PresenceReporter presence;

  /** The request id of each host in a group. */
  private final Map<Key, NavigableMap<Integer, Long>> groups = new LinkedHashMap<>();

  /** The queries without a reply, oldest first. */
  private final Map<Message.Caller, SentQuery> unanswered = new LinkedHashMap<>();

  private boolean isScheduled;

  QueryGrouper(Scheduler scheduler, Network<Message> network, PresenceReporter presence) {
    this.scheduler = scheduler;
    this.network = network;
    this.presence = presence;
  }

  void forwardRequest(int replica, int host, Call.LedgerRequest request) {
    if (request.request() instanceof Query query && query.canBeGrouped()) {
      var key = new Key(replica, query);
      recordQuery(new Message.Caller(host, request.id()), key);
      if (addToGroup(key, host, request.id())) {
        return;
      }
    }
    network.send(replica, new Message.Forwarded(host, request));
  }

  /**
   * Sends the unanswered queries of {@code lostReplica} elsewhere, long before their hosts would.
   */
  void redirectQueries(int lostReplica, int otherReplica) {
    unanswered.entrySet().stream()
        .filter(
            entry -> entry.getValue().key().replica() == lostReplica && otherReplica != lostReplica)
        .map(Map.Entry::copyOf)
        .toList()
        .forEach(
            entry ->
                forwardRequest(
                    otherReplica,
                    entry.getKey().host(),
                    new Call.LedgerRequest(entry.getKey().id(), entry.getValue().key().query())));
  }

  void recordResponse(Message.Caller caller) {
    unanswered.remove(caller);
  }

  private void recordQuery(Message.Caller caller, Key key) {
    long nowNanos = scheduler.getNanoTime();
    Iterator<SentQuery> oldestFirst = unanswered.values().iterator();
    while (oldestFirst.hasNext()
        && (nowNanos - oldestFirst.next().sentNanos() > Timeouts.MAX_LATENCY_NANOS
            || unanswered.size() >= MAX_UNANSWERED_COUNT)) {
      oldestFirst.remove();
    }
    unanswered.remove(caller);
    unanswered.put(caller, new SentQuery(key, nowNanos));
  }

  /** Returns false if the group already has a request of {@code host}. */
  private boolean addToGroup(Key key, int host, long id) {
    NavigableMap<Integer, Long> ids = groups.computeIfAbsent(key, unused -> new TreeMap<>());
    if (ids.putIfAbsent(host, id) != null) {
      return false;
    }
    if (ids.size() == Query.MAX_LOOKUP_COUNT) {
      groups.remove(key);
      sendGroup(key, ids);
    } else if (!isScheduled) {
      isScheduled = true;
      scheduler.schedule(
          Math.min(MAX_DELAY_NANOS, DELAY_NANOS_PER_HOST * presence.getHostCount()),
          this::sendGroups);
    }
    return true;
  }

  private void sendGroups() {
    isScheduled = false;
    groups.forEach(this::sendGroup);
    groups.clear();
  }

  private void sendGroup(Key key, NavigableMap<Integer, Long> ids) {
    List<Message.Caller> callers =
        ids.entrySet().stream()
            .map(entry -> new Message.Caller(entry.getKey(), entry.getValue()))
            .toList();
    network.send(key.replica(), new Message.GroupQuery(key.query(), callers));
  }
}
