package org.treeplan.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.ResourceLeakDetector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The bounded output to one peer, as batches of whole frames. */
final class SendQueue {
  /** Faster here than the adaptive default; see journal/0025-transport.md. */
  static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  /** Four TLS records. A full batch is written at once, so the peer works while this node does. */
  private static final int BATCH_BYTES = 64 << 10;

  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  static {
    // Netty's default, a stack trace for every 128th buffer, takes 2% of a host's CPU.
    if (System.getProperty("io.netty.leakDetection.level") == null) {
      ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }
  }

  private static final class Batch {
    final long createdNanos = System.nanoTime();
    final ByteBuf frames;
    int messageCount;

    Batch(int initialCapacity) {
      frames = ALLOCATOR.ioBuffer(initialCapacity);
    }
  }

  private final Deque<Batch> batches = new ArrayDeque<>(2);
  private final ByteBudget budget;
  private final TransportMetrics metrics;
  private long queuedBytes;
  private int expectedBatchBytes;

  SendQueue(ByteBudget budget, TransportMetrics metrics) {
    this.budget = budget;
    this.metrics = metrics;
  }

  /**
   * Appends a frame, or drops it if this queue holds more than half of the free budget. That
   * threshold falls as queues grow, so stalled peers cannot exhaust the memory of the others.
   */
  void addMessage(byte[] body, int length) {
    if (queuedBytes > Math.max(BATCH_BYTES, budget.getFreeBytes() / 2)) {
      metrics.droppedMessages.increment();
      return;
    }
    int frameBytes = Frames.HEADER_BYTES + length;
    Batch batch = batches.peekLast();
    if (batch == null || batch.frames.readableBytes() + frameBytes > BATCH_BYTES) {
      batch = new Batch(Math.max(frameBytes, batch == null ? expectedBatchBytes : BATCH_BYTES));
      batches.add(batch);
    }
    batch.frames.writeInt(length).writeBytes(body, 0, length);
    batch.messageCount++;
    queuedBytes += frameBytes;
    budget.reserve(frameBytes);
  }

  /** Returns the frame of one message that needs no queue; the caller releases it. */
  static ByteBuf createFrame(byte[] body, int length) {
    return ALLOCATOR
        .ioBuffer(Frames.HEADER_BYTES + length)
        .writeInt(length)
        .writeBytes(body, 0, length);
  }

  int getBatchCount() {
    return batches.size();
  }

  /** Removes the oldest batch for sending; the caller releases it. */
  ByteBuf takeBatch() {
    Batch batch = removeBatch();
    metrics.sentMessages.add(batch.messageCount);
    expectedBatchBytes =
        Math.min(BATCH_BYTES, Math.max(batch.frames.readableBytes(), expectedBatchBytes / 2));
    return batch.frames;
  }

  void dropStaleBatches() {
    long now = System.nanoTime();
    while (!batches.isEmpty() && now - batches.element().createdNanos > MAX_AGE_NANOS) {
      dropBatch();
    }
  }

  void clear() {
    while (!batches.isEmpty()) {
      dropBatch();
    }
  }

  private void dropBatch() {
    Batch batch = removeBatch();
    metrics.droppedMessages.add(batch.messageCount);
    batch.frames.release();
  }

  private Batch removeBatch() {
    Batch batch = batches.remove();
    queuedBytes -= batch.frames.readableBytes();
    budget.release(batch.frames.readableBytes());
    return batch;
  }
}
