package org.treeplan.node.transport;

import io.netty.channel.ChannelConfig;
import java.util.concurrent.TimeUnit;

/** Pauses reading from a connection for the rest of a second in which it exceeds its frame rate. */
final class ReadRateLimiter {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This many bytes count as one more frame. */
  private static final int BYTES_PER_FRAME = 16 << 10;

  private final TransportContext context;
  private final ChannelConfig channelConfig;
  private long windowEndNanos = System.nanoTime() + WINDOW_NANOS;
  private long frameCount;
  private long byteCount;

  ReadRateLimiter(TransportContext context, ChannelConfig channelConfig) {
    this.context = context;
    this.channelConfig = channelConfig;
  }

  void recordFrame() {
    frameCount++;
  }

  void recordRead(int readByteCount, long nowNanos, int framesPerSecond) {
    byteCount += readByteCount;
    long remainingNanos = windowEndNanos - nowNanos;
    if (remainingNanos <= 0) {
      windowEndNanos = nowNanos + WINDOW_NANOS;
      frameCount = 0;
      byteCount = 0;
    } else if (frameCount + byteCount / BYTES_PER_FRAME > framesPerSecond
        && channelConfig.isAutoRead()) {
      context.metrics().readPauses.increment();
      channelConfig.setAutoRead(false);
      context.scheduler().schedule(remainingNanos, () -> channelConfig.setAutoRead(true));
    }
  }
}
