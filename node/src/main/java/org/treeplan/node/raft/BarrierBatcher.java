package org.treeplan.node.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one barrier among concurrent readers. A reader only joins a barrier that is not yet
 * submitted: an earlier one could precede a command that was committed before the read.
 * Thread-safe.
 */
final class BarrierBatcher<T> {
  private final Supplier<CompletableFuture<T>> submitter;
  private final Executor executor;
  private CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<T> unsubmitted;

  /** {@code executor} must not run tasks on the calling thread. */
  BarrierBatcher(Supplier<CompletableFuture<T>> submitter, Executor executor) {
    this.submitter = submitter;
    this.executor = executor;
  }

  synchronized CompletableFuture<T> joinBatch() {
    CompletableFuture<T> batch = unsubmitted;
    if (batch == null) {
      batch = previous.thenComposeAsync(ignored -> submitBatch(), executor);
      previous = batch.handle((result, failure) -> true);
      unsubmitted = batch;
    }
    return batch;
  }

  private CompletableFuture<T> submitBatch() {
    synchronized (this) {
      unsubmitted = null;
    }
    return submitter.get();
  }
}
