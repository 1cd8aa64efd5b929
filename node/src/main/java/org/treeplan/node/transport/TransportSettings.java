package org.treeplan.node.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.treeplan.node.runtime.HeapBudget;

/**
 * The limits of a {@link Transport}.
 *
 * @param keepaliveInterval a connection is closed after three intervals without input. That of a
 *     host has {@link #HOST_INTERVAL_FACTOR} times the interval
 * @param bufferBytes the bound on queued output, and separately on the incomplete large input
 *     frames of each {@link PeerKind}
 * @param maxHostCount further hosts are refused
 */
public record TransportSettings(
    Duration keepaliveInterval,
    long bufferBytes,
    int maxHostCount,
    InputLimits homeLimits,
    InputLimits operatorLimits) {
  /**
   * A host probes its gateway when it needs to, and keepalives every 5 s would cost it 4 MB a day.
   */
  static final int HOST_INTERVAL_FACTOR = 12;

  /** The root's decision has a total, prices and a checkpoint for each of thousands of zones. */
  private static final int MAX_HOME_MESSAGE_BYTES = 16 << 20;

  /**
   * The limits on the input of one connection.
   *
   * @param maxMessageBytes a longer message closes the connection
   * @param framesPerSecond the rate above which reading pauses
   */
  public record InputLimits(int maxMessageBytes, int framesPerSecond) {}

  public static TransportSettings createDefault() {
    long bufferBytes = Math.min(HeapBudget.getBytes() / 4, 512L << 20);
    return new TransportSettings(
        Duration.ofSeconds(5),
        bufferBytes,
        Integer.MAX_VALUE,
        new InputLimits(MAX_HOME_MESSAGE_BYTES, 1000),
        new InputLimits(Frames.MAX_MESSAGE_BYTES, 2_000_000));
  }

  /** Leaves a quarter of the file descriptors to handshakes, storage, replication and HTTP. */
  public static TransportSettings createForReplica() {
    return createForGateway(Integer.MAX_VALUE);
  }

  /**
   * Leaves a quarter of the file descriptors, or {@code otherDescriptorCount} and those of the
   * handshakes if that is less.
   */
  public static TransportSettings createForGateway(long otherDescriptorCount) {
    TransportSettings base = createDefault();
    long descriptorLimit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    return new TransportSettings(
        base.keepaliveInterval,
        base.bufferBytes,
        (int)
            Math.min(
                Integer.MAX_VALUE,
                descriptorLimit
                    - Math.min(
                        descriptorLimit / 4,
                        otherDescriptorCount + Listener.MAX_EXTRA_CONNECTIONS)),
        base.homeLimits,
        base.operatorLimits);
  }

  InputLimits getLimits(PeerKind kind) {
    return kind == PeerKind.HOME ? homeLimits : operatorLimits;
  }
}
