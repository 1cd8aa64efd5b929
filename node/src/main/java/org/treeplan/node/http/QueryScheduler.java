package org.treeplan.node.http;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Bounds the time for which clients' queries hold a lock that the coordinator needs. Each client's
 * queries run one at a time. After a burst, the clients share a fifth of the lock's time, so a
 * client that floods the replica delays only itself. Thread-safe.
 */
public final class QueryScheduler {
  /** A nanosecond under the lock is paid for by this many nanoseconds. */
  private static final int COST_FACTOR = 5;

  /** A client is delayed once it owes more than this. */
  private static final long MAX_DEBT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_QUEUED_QUERIES = 4096;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Query(Runnable task, Executor executor) {}

  private static final class Client {
    /** The first one is running or scheduled. */
    final Queue<Query> queries = new ArrayDeque<>();

    /** The {@link System#nanoTime} at which the earlier queries are paid for. */
    long paidAtNanos = System.nanoTime();

    long computeDebtNanos() {
      return Math.max(0, paidAtNanos - System.nanoTime());
    }
  }

  private final Map<Object, Client> clients = new HashMap<>();

  /** Runs {@code query} on {@code executor}, holding {@code lock}. */
  public <T> CompletableFuture<T> submitQuery(
      Object clientKey, Object lock, Executor executor, Supplier<T> query) {
    return submitSteps(clientKey, lock, executor, () -> Optional.of(query.get()));
  }

  /** Repeats {@code step} until it returns a result, and releases {@code lock} in between. */
  public synchronized <T> CompletableFuture<T> submitSteps(
      Object clientKey, Object lock, Executor executor, Supplier<Optional<T>> step) {
    clients.values().removeIf(idle -> idle.queries.isEmpty() && idle.computeDebtNanos() == 0);
    Client client = clients.computeIfAbsent(clientKey, unused -> new Client());
    RefusedException.Reason.UNAVAILABLE.require(
        client.queries.size() < MAX_QUEUED_QUERIES,
        "this client has %d pending requests; retry later",
        client.queries.size());
    var result = new CompletableFuture<T>();
    client.queries.add(new Query(() -> runStep(client, lock, step, result), executor));
    if (client.queries.size() == 1) {
      scheduleQuery(client);
    }
    return result;
  }

  private <T> void runStep(
      Client client, Object lock, Supplier<Optional<T>> step, CompletableFuture<T> result) {
    // Unlike elapsed time, this does not charge the client for a pause of the process.
    long startNanos = THREADS.getCurrentThreadCpuTime();
    Optional<T> value;
    try {
      synchronized (lock) {
        value = step.get();
      }
    } catch (RuntimeException | Error e) {
      finishStep(client, THREADS.getCurrentThreadCpuTime() - startNanos, /* isLast= */ true);
      result.completeExceptionally(new CompletionException(e));
      return;
    }
    finishStep(client, THREADS.getCurrentThreadCpuTime() - startNanos, value.isPresent());
    value.ifPresent(result::complete);
  }

  private synchronized void finishStep(Client client, long durationNanos, boolean isLast) {
    long delayedCount =
        clients.values().stream()
            .filter(other -> other.computeDebtNanos() > MAX_DEBT_NANOS / 2)
            .count();
    client.paidAtNanos =
        System.nanoTime()
            + client.computeDebtNanos()
            + durationNanos * COST_FACTOR * Math.max(1, delayedCount);
    if (isLast) {
      client.queries.remove();
    }
    if (!client.queries.isEmpty()) {
      scheduleQuery(client);
    }
  }

  private static void scheduleQuery(Client client) {
    Query query = client.queries.element();
    long delayNanos = client.computeDebtNanos() - MAX_DEBT_NANOS;
    (delayNanos > 0
            ? CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, query.executor())
            : query.executor())
        .execute(query.task());
  }
}
