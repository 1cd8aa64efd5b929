package org.treeplan.node.http;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.treeplan.protocol.ledger.PageFault;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Bounds the time for which clients' queries hold a lock that the coordinator needs. Each client's
 * queries run one at a time. After a burst, the clients share a fifth of the lock's time, so a
 * client that floods the replica delays only itself. Building its responses takes turns with its
 * queries, and about half a core at most. Thread-safe.
 */
public final class QueryScheduler {
  /** A nanosecond under the lock is paid for by this many nanoseconds. */
  private static final int COST_FACTOR = 5;

  /** The same for building a response. The time in which a task runs pays for it too. */
  private static final int RESPONSE_COST_FACTOR = 2;

  /** Pays for a request's TLS, HTTP and read barrier, about 0.2 ms on other threads. */
  private static final long REQUEST_COST_NANOS = 1_000_000;

  /** A client is delayed once it owes more than this. */
  private static final long MAX_DEBT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_QUEUED_QUERIES = 4096;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** {@code step} returns whether it was the last. */
  private record Task(
      BooleanSupplier step, Executor executor, int costFactor, long fixedCostNanos) {}

  private static final class Client {
    final Deque<Task> tasks = new ArrayDeque<>();

    /** Whether a task that has left the queue is running or scheduled. */
    boolean isBusy;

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
    Client client = getClient(clientKey);
    RefusedException.Reason.UNAVAILABLE.require(
        client.tasks.size() < MAX_QUEUED_QUERIES,
        "this client has %d pending requests; retry later",
        client.tasks.size());
    var result = new CompletableFuture<T>();
    client.tasks.addLast(
        new Task(() -> runStep(lock, step, result), executor, COST_FACTOR, REQUEST_COST_NANOS));
    startNextTask(client);
    return result;
  }

  /** Returns an executor whose tasks precede the client's queries, so that no results pile up. */
  public Executor createResponseExecutor(Object clientKey, Executor executor) {
    return response -> {
      BooleanSupplier step =
          () -> {
            response.run();
            return true;
          };
      synchronized (this) {
        Client client = getClient(clientKey);
        client.tasks.addFirst(new Task(step, executor, RESPONSE_COST_FACTOR, 0));
        startNextTask(client);
      }
    };
  }

  private Client getClient(Object clientKey) {
    clients.values().removeIf(other -> !other.isBusy && other.computeDebtNanos() == 0);
    return clients.computeIfAbsent(clientKey, unused -> new Client());
  }

  private static <T> boolean runStep(
      Object lock, Supplier<Optional<T>> step, CompletableFuture<T> result) {
    Optional<T> value;
    try {
      value =
          PageFault.runQuery(
              () -> {
                synchronized (lock) {
                  return step.get();
                }
              });
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(new CompletionException(e));
      return true;
    }
    value.ifPresent(result::complete);
    return value.isPresent();
  }

  private void startNextTask(Client client) {
    if (client.isBusy || client.tasks.isEmpty()) {
      return;
    }
    client.isBusy = true;
    Task task = client.tasks.removeFirst();
    long delayNanos = client.computeDebtNanos() - MAX_DEBT_NANOS;
    (delayNanos > 0
            ? CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, task.executor())
            : task.executor())
        .execute(() -> runTask(client, task));
  }

  private void runTask(Client client, Task task) {
    // Unlike elapsed time, this does not charge the client for a pause of the process.
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startedAtNanos = System.nanoTime();
    boolean isFinished = true;
    try {
      isFinished = task.step().getAsBoolean();
    } finally {
      finishStep(
          client, task, startedAtNanos, THREADS.getCurrentThreadCpuTime() - startNanos, isFinished);
    }
  }

  private synchronized void finishStep(
      Client client, Task task, long startedAtNanos, long durationNanos, boolean isFinished) {
    long delayedCount =
        clients.values().stream()
            .filter(other -> other.computeDebtNanos() > MAX_DEBT_NANOS / 2)
            .count();
    client.paidAtNanos =
        startedAtNanos
            + Math.max(0, client.paidAtNanos - startedAtNanos)
            + (durationNanos * task.costFactor() + (isFinished ? task.fixedCostNanos() : 0))
                * Math.max(1, delayedCount);
    if (!isFinished) {
      client.tasks.addFirst(task);
    }
    client.isBusy = false;
    startNextTask(client);
  }
}
