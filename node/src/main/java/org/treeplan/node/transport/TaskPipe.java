package org.treeplan.node.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes tasks from one event loop to another, in order and without loss. The tasks of one loop
 * turn share a wakeup, and the consumer reads its sockets between batches. Called only on the
 * producer.
 */
final class TaskPipe implements Executor {
  static final int MAX_PENDING_BYTES = 4 << 20;

  private static final int BATCH_SIZE = 128;
  private static final long BLOCKING_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** An estimate of a decoded message's objects, beyond its encoded length. */
  private static final int TASK_OVERHEAD_BYTES = 128;

  private record Batch(List<Runnable> tasks, long byteCount) {}

  private final EventLoopScheduler producer;
  private final EventLoopScheduler consumer;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  /** Includes the batch that is running. The consumer is scheduled while this is positive. */
  private final AtomicInteger batchCount = new AtomicInteger();

  private final AtomicLong pendingBytes = new AtomicLong();
  private final List<Runnable> openTasks = new ArrayList<>();
  private long openBytes;
  private boolean isFlushScheduled;

  TaskPipe(EventLoopScheduler producer, EventLoopScheduler consumer) {
    this.producer = producer;
    this.consumer = consumer;
  }

  /** Never blocks. */
  @Override
  public void execute(Runnable task) {
    openTasks.add(task);
    if (openTasks.size() == BATCH_SIZE) {
      publishBatch();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      producer.addFlush(
          () -> {
            isFlushScheduled = false;
            publishBatch();
          });
    }
  }

  /**
   * Adds a task that holds {@code byteCount} bytes, and blocks the producer while over {@link
   * #MAX_PENDING_BYTES} are pending. The consumer must never block on the producer.
   */
  void executeWithBackpressure(Runnable task, int byteCount) {
    openBytes += byteCount + TASK_OVERHEAD_BYTES;
    execute(task);
    while (pendingBytes.get() + openBytes > MAX_PENDING_BYTES && !consumer.isClosed()) {
      publishBatch();
      LockSupport.parkNanos(BLOCKING_INTERVAL_NANOS);
    }
  }

  private void publishBatch() {
    if (!openTasks.isEmpty() && !consumer.isClosed()) {
      pendingBytes.addAndGet(openBytes);
      batches.add(new Batch(List.copyOf(openTasks), openBytes));
      if (batchCount.getAndIncrement() == 0) {
        consumer.execute(this::runBatch);
      }
    }
    openTasks.clear();
    openBytes = 0;
  }

  private void runBatch() {
    Batch batch = batches.remove();
    batch.tasks().forEach(EventLoopScheduler::runTask);
    pendingBytes.addAndGet(-batch.byteCount());
    if (batchCount.decrementAndGet() > 0) {
      consumer.schedule(0, this::runBatch);
    }
  }
}
