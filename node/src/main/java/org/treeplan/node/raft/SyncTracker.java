package org.treeplan.node.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the index up to which the log on disk equals the log in Ratis's cache. Ratis truncates its
 * cache at once, but lowers its flush index only when the log thread executes the truncation. Until
 * then the flush index counts replaced entries. See journal/0110-synced-index.md. Thread-safe.
 */
final class SyncTracker {
  static final long POLL_NANOS = 500_000;

  /**
   * Ratis's log thread calls {@link #get} between truncating files and lowering the flush index.
   */
  private final class Truncation extends CompletableFuture<Void> {
    private long lastValidIndex;
    private boolean executed;

    @Override
    public Void get() throws InterruptedException, ExecutionException {
      synchronized (SyncTracker.this) {
        executed = true;
      }
      return super.get();
    }
  }

  private final LongSupplier flushIndex;
  private final List<Truncation> truncations = new ArrayList<>();
  private @Nullable Throwable logFailure;

  SyncTracker(LongSupplier flushIndex) {
    this.flushIndex = flushIndex;
  }

  synchronized long getSyncedIndex() {
    long index = flushIndex.getAsLong();
    for (Truncation truncation : truncations) {
      index = Math.min(index, truncation.lastValidIndex);
    }
    return index;
  }

  /** Discounts the entries from {@code firstRemovedIndex}; the result must be passed to Ratis. */
  synchronized CompletableFuture<Void> beginTruncation(long firstRemovedIndex) {
    var truncation = new Truncation();
    truncation.lastValidIndex = firstRemovedIndex - 1;
    truncation.complete(null);
    truncations.add(truncation);
    return truncation;
  }

  /** Called by the log thread before a flush; returns whether it truncated since the last one. */
  synchronized boolean finishTruncations() {
    return truncations.removeIf(truncation -> truncation.executed);
  }

  /** Ratis discards its queued truncations when it installs the leader's snapshot. */
  synchronized void recordInstalledSnapshot(long snapshotIndex) {
    for (Truncation truncation : truncations) {
      if (truncation.lastValidIndex < snapshotIndex) {
        truncation.lastValidIndex = snapshotIndex;
        truncation.executed = true;
      }
    }
  }

  synchronized void recordLogFailure(Throwable cause) {
    logFailure = cause;
  }

  /** Blocks until the flush index counts no replaced entry; throws if the log fails first. */
  void awaitValidFlushIndex() {
    while (!isFlushIndexValid()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private synchronized boolean isFlushIndexValid() {
    if (logFailure != null) {
      throw new IllegalStateException("a write to the Raft log failed", logFailure);
    }
    return truncations.stream()
        .allMatch(truncation -> flushIndex.getAsLong() <= truncation.lastValidIndex);
  }
}
