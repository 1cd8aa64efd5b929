package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * Changes a {@link BlockStore} in the background. The changes run one at a time in the order of
 * their commands, so all replicas get the same blocks, and the ids are known in advance. Any thread
 * may read; the other methods are for the one that applies the log. See
 * journal/3022-paging-without-the-lock.md.
 */
final class BlockWriter {
  /** Bounds the heap that the pending writes keep, when a log is replayed. */
  private static final int MAX_PENDING_WRITES = 16;

  private final BlockStore store;
  private final Executor executor;

  /** By the id of the first block. */
  private final NavigableMap<Long, CompletableFuture<?>> pendingWrites =
      new ConcurrentSkipListMap<>();

  private volatile CompletableFuture<?> lastChange = CompletableFuture.allOf();
  private long lastId;

  BlockWriter(BlockStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  /** Returns the first of the {@code blockCount} consecutive ids that {@code write} must add. */
  long submitWrite(int blockCount, Consumer<BlockStore> write) {
    long firstId = lastId + 1;
    lastId += blockCount;
    long expectedId = lastId;
    submitChange(
        () -> {
          write.accept(store);
          if (store.getLastId() != expectedId) {
            throw new IllegalStateException(
                "the last block id is " + store.getLastId() + ", expected " + expectedId);
          }
        });
    pendingWrites.put(firstId, lastChange);
    return firstId;
  }

  /** Waits until the block is written. */
  byte[] readBlock(long id) {
    Map.Entry<Long, CompletableFuture<?>> write = pendingWrites.floorEntry(id);
    if (write != null) {
      write.getValue().join();
    }
    return store.readBlock(id);
  }

  /** Waits while too many writes are pending, and throws if any change has failed. */
  void awaitCapacity() {
    if (lastChange.isCompletedExceptionally()) {
      lastChange.join();
    }
    while (!pendingWrites.isEmpty()
        && (pendingWrites.firstEntry().getValue().isDone()
            || pendingWrites.size() > MAX_PENDING_WRITES)) {
      pendingWrites.firstEntry().getValue().join();
      pendingWrites.pollFirstEntry();
    }
  }

  void retainBlocks(Set<Long> ids) {
    submitChange(() -> store.retainBlocks(ids));
  }

  /** Lacks the pending changes. Thread-safe. */
  long getLiveByteCount() {
    return store.getLiveByteCount();
  }

  ReplicatedLog.Snapshot captureBlocks() {
    CompletableFuture<ReplicatedLog.Snapshot> capture =
        lastChange.thenApplyAsync(unused -> store.captureBlocks(), executor);
    lastChange = capture;
    return output -> {
      try {
        capture.join().writeTo(output);
      } catch (CompletionException e) {
        throw new IOException("cannot write the temporary file of earlier runs", e.getCause());
      }
    };
  }

  /** Must precede all changes. */
  void readBlocks(DataInputStream input) throws IOException {
    store.readBlocks(input);
    lastId = store.getLastId();
  }

  void clear() {
    submitChange(store::clear);
  }

  private void submitChange(Runnable change) {
    lastChange = lastChange.thenRunAsync(change, executor);
  }
}
