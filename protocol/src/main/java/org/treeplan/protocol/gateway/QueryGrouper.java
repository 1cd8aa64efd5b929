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
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Passes the hosts' requests to the replicas, and merges equal queries into one, so that a
 * replica's work and traffic per home are a few values. A group is sent after all of its queries
 * have arrived, so its reply is as recent as their own would be (journal/1561-grouped-queries.md).
 *
 * <p>A query for a last round is due before the cutoff and needs no read barrier. If its replica is
 * slow, the gateway resends it to each other one in turn (journal/3020-tail-of-the-final-round.md).
 */
final class QueryGrouper {
  private static final long DELAY_NANOS_PER_HOST = 10_000;
  private static final long MAX_DELAY_NANOS = 20_000_000;

  private static final int MAX_UNANSWERED_COUNT = 1 << 17;

  /** A working replica reads the last round of 200,000 homes in less than this. */
  private static final long RESEND_NANOS = 1_000_000_000;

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

  /** Sends the {@code query} of the ascending {@code callers} at once, as one group. */
  void sendQueries(int replica, Query query, List<Message.Caller> callers) {
    var key = new Key(replica, query);
    if (isResent(query)) {
      callers.forEach(caller -> recordQuery(caller, key));
    }
    sendGroup(key, callers, network.getReplicas().size() - 1);
  }

  /** Returns false if {@code reply} is a refusal that another replica may still replace. */
  boolean recordResponse(Message.Caller caller, Reply reply) {
    SentQuery sent = unanswered.get(caller);
    if (sent != null
        && isResent(sent.key().query())
        && reply instanceof Reply.Refused refused
        && refused.reason() == RefusedException.Reason.UNAVAILABLE) {
      return false;
    }
    unanswered.remove(caller);
    return true;
  }

  private static boolean isResent(Query query) {
    return query instanceof Query.GetTokens tokens && tokens.closedRun().isPresent();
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
    sendGroup(key, callers, network.getReplicas().size() - 1);
  }

  private void sendGroup(Key key, List<Message.Caller> callers, int resendCount) {
    network.send(key.replica(), new Message.GroupQuery(key.query(), callers));
    if (resendCount > 0 && isResent(key.query())) {
      scheduler.schedule(RESEND_NANOS, () -> resendGroup(key, callers, resendCount - 1));
    }
  }

  private void resendGroup(Key key, List<Message.Caller> callers, int resendCount) {
    List<Message.Caller> remaining = callers.stream().filter(unanswered::containsKey).toList();
    if (!remaining.isEmpty()) {
      List<Integer> replicas = network.getReplicas();
      int next = replicas.get((replicas.indexOf(key.replica()) + 1) % replicas.size());
      sendGroup(new Key(next, key.query()), remaining, resendCount);
    }
  }
}
