package org.treeplan.protocol.agent;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;

/** Sends requests to the ledger, repeating each at the next replica until one answers. */
public final class LedgerClient {
  private static final long FIRST_RETRY_NANOS = 400_000_000;
  private static final long MAX_RETRY_NANOS = 1_500_000_000;
  private static final int ATTEMPT_COUNT = 7;
  private static final int QUEUED_ATTEMPT_COUNT = 2;

  private static final long LOOKUP_RETRY_NANOS = 1_000_000_000;
  private static final long BACKUP_RETRY_NANOS = 5_000_000_000L;

  /** Carries requests to the replicas. */
  @FunctionalInterface
  public interface Sender {
    void send(int replica, Call.LedgerRequest request, boolean isRetry);
  }

  private final Scheduler scheduler;
  private final Supplier<List<Integer>> replicas;
  private final IntSupplier nearestPeer;
  private final Sender sender;
  private final Map<Long, Consumer<Reply>> callbacksById = new HashMap<>();

  /** Starts at a random value, so that a reply to an earlier process matches no request. */
  private long nextId;

  private int preferredReplicaIndex;
  private long queueingNanos;
  private final Map<Request, Reply> prefetchedReplies = new HashMap<>(2);
  private BooleanSupplier hasLeader = () -> false;

  /**
   * Creates a client that asks {@code nearestPeer} first whenever that is one of the {@code
   * replicas}.
   */
  public LedgerClient(
      Scheduler scheduler,
      Supplier<List<Integer>> replicas,
      IntSupplier nearestPeer,
      Sender sender,
      RandomGenerator random) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.nearestPeer = nearestPeer;
    this.sender = sender;
    nextId = random.nextLong();
    preferredReplicaIndex = random.nextInt(1 << 16);
  }

  /**
   * Calls {@code callback} once, on the scheduler; with {@code UNAVAILABLE} after about 8 s of
   * silence.
   */
  public void call(Request request, Consumer<Reply> callback) {
    Reply prefetched = prefetchedReplies.remove(request);
    if (prefetched != null) {
      scheduler.execute(() -> callback.accept(prefetched));
      return;
    }
    callbacksById.put(nextId, callback);
    int nearestIndex = replicas.get().indexOf(nearestPeer.getAsInt());
    sendAttempt(
        new Call.LedgerRequest(nextId++, request),
        nearestIndex >= 0 ? nearestIndex : preferredReplicaIndex,
        ATTEMPT_COUNT,
        FIRST_RETRY_NANOS);
  }

  /**
   * Extends the wait for the first two attempts of each later request by {@code nanos}, and that
   * for the others while {@code hasLeader} is true: the ledger is then busy, not unreachable.
   */
  public void setQueueingNanos(long nanos, BooleanSupplier hasLeader) {
    queueingNanos = nanos;
    this.hasLeader = hasLeader;
  }

  /** Answers the first call of {@code query} that {@code action} makes with {@code reply}. */
  public void runWithPrefetchedReply(Query query, Reply reply, Runnable action) {
    prefetchedReplies.put(query, reply);
    try {
      action.run();
    } finally {
      prefetchedReplies.clear();
    }
  }

  public boolean hasPrefetchedReply(Query query) {
    return prefetchedReplies.containsKey(query);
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

  public void receive(int replica, Call.LedgerResponse response) {
    if (!isUnavailable(response.reply()) && callbacksById.containsKey(response.id())) {
      preferredReplicaIndex = Math.max(0, replicas.get().indexOf(replica));
      completeRequest(response.id(), response.reply());
    }
  }

  private static boolean isUnavailable(Reply reply) {
    return reply instanceof Reply.Refused refused
        && refused.reason() == RefusedException.Reason.UNAVAILABLE;
  }

  private void sendAttempt(
      Call.LedgerRequest request, int replicaIndex, int remainingAttempts, long retryNanos) {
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
    List<Integer> current = replicas.get();
    sender.send(
        current.get(replicaIndex % current.size()), request, remainingAttempts < ATTEMPT_COUNT);
    scheduler.schedule(
        Math.max(retryNanos, getMinRetryNanos(request.request()))
            + (ATTEMPT_COUNT - remainingAttempts < QUEUED_ATTEMPT_COUNT || hasLeader.getAsBoolean()
                ? queueingNanos
                : 0),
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

    return isLookup(request) ? LOOKUP_RETRY_NANOS : 0;
  }

  private static boolean isLookup(Request request) {
    return request instanceof Query.GetAgents || request instanceof Query.GetHosts;
  }

  private void completeRequest(long id, Reply reply) {
    Objects.requireNonNull(callbacksById.remove(id)).accept(reply);
  }
}
