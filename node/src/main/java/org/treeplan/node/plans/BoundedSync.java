package org.treeplan.node.plans;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Runs a flush in the background, and lets callers wait for it. Concurrent callers share one flush.
 * A stalled disk delays them once, so that instructions are still served from memory. Thread-safe.
 */
public final class BoundedSync {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          task -> new Thread(task, "file-sync"));

  private final BooleanSupplier flush;
  private final Duration timeout;
  private CompletableFuture<Boolean> lastFlush = CompletableFuture.completedFuture(true);
  private boolean isQueued;
  private boolean hasTimedOut;
  private volatile boolean hasFailed;

  /** {@code flush} writes all changes, and returns whether it has succeeded. */
  public BoundedSync(BooleanSupplier flush) {
    this(flush, DEFAULT_TIMEOUT);
  }

  BoundedSync(BooleanSupplier flush, Duration timeout) {
    this.flush = flush;
    this.timeout = timeout;
  }

  /** Returns when a flush that started after this call has ended, or the disk has stalled. */
  public void syncChanges() {
    requestFlush();
    awaitFlush();
  }

  synchronized void requestFlush() {
    hasTimedOut &= !lastFlush.isDone();
    if (!isQueued) {
      isQueued = true;
      lastFlush = lastFlush.handleAsync((result, failure) -> runFlush(), THREADS);
    }
  }

  /** Waits like {@link #syncChanges} for the flushes that have been requested. */
  void awaitFlush() {
    CompletableFuture<Boolean> pending;
    synchronized (this) {
      if (hasTimedOut || lastFlush.isDone()) {
        return;
      }
      pending = lastFlush;
    }
    if (!pending
        .thenApply(unused -> true)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      synchronized (this) {
        hasTimedOut = true;
      }
    }
  }

  /** Returns whether the last flush has failed, or the current one has stalled. */
  synchronized boolean isBehind() {
    return hasFailed || (hasTimedOut && !lastFlush.isDone());
  }

  private boolean runFlush() {
    synchronized (this) {
      isQueued = false;
    }
    hasFailed = !flush.getAsBoolean();
    return !hasFailed;
  }
}
