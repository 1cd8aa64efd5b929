package org.treeplan.node.transport;

import java.time.Duration;

/**
 * The limits of a {@link Transport}.
 *
 * @param keepaliveInterval a connection is closed after three intervals without input
 * @param bufferBytes the bound on queued output, and separately on incomplete large input frames
 * @param framesPerSecond input rate of one connection above which reading pauses
 */
public record TransportSettings(Duration keepaliveInterval, long bufferBytes, int framesPerSecond) {
  public static TransportSettings createForHost() {
    return create(2_000_000);
  }

  public static TransportSettings createForReplica() {
    return create(2_000_000);
  }

  private static TransportSettings create(int framesPerSecond) {
    long bufferBytes = Math.min(Runtime.getRuntime().maxMemory() / 4, 512L << 20);
    return new TransportSettings(Duration.ofSeconds(5), bufferBytes, framesPerSecond);
  }
}
