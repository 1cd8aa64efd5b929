package org.treeplan.protocol.agent;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/** Sends a host's requests to the ledger, repeating each at the next replica until one answers. */
public final class LedgerClient {
  private static final long FIRST_RETRY_NANOS = 400_000_000;
  private static final long MAX_RETRY_NANOS = 1_500_000_000;
  private static final int ATTEMPT_COUNT = 7;

  private static final long LOOKUP_RETRY_NANOS = 1_000_000_000;
  private static final long BACKUP_RETRY_NANOS = 5_000_000_000L;
  private static final long RETRY_NANOS_PER_JOINER = 2_000;

  private final Scheduler scheduler;
  private final Network<Message> network;
  private final Map<Long, Consumer<Reply>> callbacksById = new HashMap<>();

  /** Starts at a random value, so that a reply to an earlier process matches no request. */
  private long nextId;

  private int preferredReplicaIndex;

  /** Other requests drift to the leader, which answers them first. Lookups stay balanced. */
  private int lookupReplicaIndex;

  public LedgerClient(Scheduler scheduler, Network<Message> network, RandomGenerator random) {
    this.scheduler = scheduler;
    this.network = network;
    nextId = random.nextLong();
    preferredReplicaIndex = random.nextInt(1 << 16);
    lookupReplicaIndex = preferredReplicaIndex;
  }

  /**
   * Calls {@code callback} once, on the scheduler; with {@code UNAVAILABLE} after about 8 s of
   * silence.
   */
  public void call(Request request, Consumer<Reply> callback) {
    callbacksById.put(nextId, callback);
    sendAttempt(
        new Message.LedgerRequest(nextId++, request),
        isLookup(request) ? lookupReplicaIndex : preferredReplicaIndex,
        ATTEMPT_COUNT,
        FIRST_RETRY_NANOS);
  }

  /** Like {@link #call}, as a future that fails with {@link RefusedException}. */
  public <T extends Reply> CompletableFuture<T> fetch(Request request, Class<T> replyType) {
    CompletableFuture<T> result = new CompletableFuture<>();
    call(
        request,
        reply -> {
          if (reply instanceof Reply.Refused refused) {
            result.completeExceptionally(refused.toException());
          } else {
            result.complete(replyType.cast(reply));
          }
        });
    return result;
  }

  /** Looks up {@code numbers} in consecutive queries of at most {@link Query#MAX_LOOKUP_COUNT}. */
  public <R extends Reply, T> CompletableFuture<List<T>> fetchPages(
      int[] numbers,
      Function<int[], Query> createQuery,
      Class<R> replyType,
      Function<R, List<T>> getItems) {
    List<T> items = new ArrayList<>();
    CompletableFuture<?> fetched = CompletableFuture.completedFuture(items);
    for (int first = 0; first < numbers.length; first += Query.MAX_LOOKUP_COUNT) {
      int end = Math.min(numbers.length, first + Query.MAX_LOOKUP_COUNT);
      Query query = createQuery.apply(Arrays.copyOfRange(numbers, first, end));
      fetched =
          fetched
              .thenCompose(unused -> fetch(query, replyType))
              .thenApply(getItems)
              .thenAccept(items::addAll);
    }
    return fetched.thenApply(unused -> items);
  }

  public void receive(int replica, Message.LedgerResponse response) {
    if (!isUnavailable(response.reply()) && callbacksById.containsKey(response.id())) {
      int replicaIndex = Math.max(0, network.getReplicas().indexOf(replica));
      if (response.reply() instanceof Reply.Agents || response.reply() instanceof Reply.Hosts) {
        lookupReplicaIndex = replicaIndex;
      } else {
        preferredReplicaIndex = replicaIndex;
      }
      completeRequest(response.id(), response.reply());
    }
  }

  static boolean isUnavailable(Reply reply) {
    return reply instanceof Reply.Refused refused
        && refused.reason() == RefusedException.Reason.UNAVAILABLE;
  }

  private void sendAttempt(
      Message.LedgerRequest request, int replicaIndex, int remainingAttempts, long retryNanos) {
    if (!callbacksById.containsKey(request.id())) {
      return;
    }
    if (remainingAttempts == 0) {
      completeRequest(
          request.id(),
          new Reply.Refused(
              RefusedException.Reason.UNAVAILABLE,
              "no ledger quorum is reachable from this host; retry later"));
      return;
    }
    List<Integer> replicas = network.getReplicas();
    network.send(replicas.get(replicaIndex % replicas.size()), request);
    scheduler.schedule(
        Math.max(retryNanos, getMinRetryNanos(request.request())),
        () ->
            sendAttempt(
                request,
                replicaIndex + 1,
                remainingAttempts - 1,
                Math.min(retryNanos * 3 / 2, MAX_RETRY_NANOS)));
  }

  /**
   * These requests are large or simultaneous, so early retries add to the load that delays them.
   */
  private static long getMinRetryNanos(Request request) {
    if (request instanceof Command.StoreBackups) {
      return BACKUP_RETRY_NANOS;
    }
    if (request instanceof Command.RecordJoins joins) {
      return RETRY_NANOS_PER_JOINER * joins.batch().tokens().ciphertexts().length;
    }
    return isLookup(request) ? LOOKUP_RETRY_NANOS : 0;
  }

  private static boolean isLookup(Request request) {
    return request instanceof Query.GetAgents || request instanceof Query.GetHosts;
  }

  private void completeRequest(long id, Reply reply) {
    Objects.requireNonNull(callbacksById.remove(id)).accept(reply);
  }
}
