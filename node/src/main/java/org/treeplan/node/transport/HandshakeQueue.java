package org.treeplan.node.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.treeplan.node.runtime.ConnectionBudget;
import org.treeplan.node.runtime.HeapBudget;

/**
 * Bounds the concurrent inbound TLS handshakes. Further connections wait unread, at the cost of a
 * file descriptor each: closing them would make their hosts back off while this process is idle.
 * The newest starts next, because the oldest is about to reach its timeout, which would waste its
 * handshake. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot be retried.
final class HandshakeQueue {
  static final int MAX_HANDSHAKE_COUNT = 1024;

  /** An overloaded thread finishes about 90 a second, and must finish these in the grace period. */
  static final int MAX_HANDSHAKES_PER_THREAD = 256;

  /**
   * Homes behind a few NAT addresses would otherwise evict each other's running handshakes, while
   * one address that floods the port still loses its own (journal/1923-evicted-handshakes.md).
   */
  private static final int DISPLACEMENT_FACTOR = 4;

  /** Lets admitted handshakes finish when more hosts connect at once than the budget holds. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  /** A waiting channel takes about 2 KB, so they take at most a sixteenth of the heap. */
  private static final long MAX_WAITING_COUNT = HeapBudget.getBytes() / (32 << 10);

  private final TransportMetrics metrics;
  private final int maxHostCount;
  private final Function<Channel, Future<?>> startHandshake;
  private final int maxHandshakeCount;
  private final ConnectionBudget budget;

  /** By order of arrival. */
  private final NavigableMap<Long, Channel> waitingChannels = new TreeMap<>();

  private final Set<Channel> startedChannels = new HashSet<>();
  private long arrivalCount;
  private boolean isPaused;

  /**
   * {@code startHandshake} returns a future that completes when the handshake succeeds or fails.
   */
  HandshakeQueue(
      TransportMetrics metrics,
      int maxHostCount,
      int threadCount,
      Function<Channel, Future<?>> startHandshake) {
    maxHandshakeCount = Math.min(MAX_HANDSHAKE_COUNT, MAX_HANDSHAKES_PER_THREAD * threadCount);
    budget =
        new ConnectionBudget(
            HeapBudget.getBytes() / 4, maxHandshakeCount, GRACE_PERIOD, DISPLACEMENT_FACTOR);
    this.metrics = metrics;
    this.maxHostCount = maxHostCount;
    this.startHandshake = startHandshake;
  }

  /** {@code channel} must not be reading yet. */
  synchronized void addChannel(Channel channel) {
    if (isPaused || !tryStartHandshake(channel)) {

      long arrival = arrivalCount++;
      waitingChannels.put(arrival, channel);
      channel.closeFuture().addListener(closed -> removeChannel(arrival));
    }
    long capacity = Math.min(MAX_WAITING_COUNT, maxHostCount - metrics.connectedHosts.get());
    while (waitingChannels.size() > Math.max(0, capacity)) {
      refuseChannel(waitingChannels.pollFirstEntry().getValue());
    }
  }

  /** While paused, all new connections wait. */
  synchronized void setPaused(boolean value) {
    isPaused = value;
    startWaitingHandshakes();
  }

  private boolean tryStartHandshake(Channel channel) {
    ConnectionBudget.Lease lease =
        budget.admitConnection(
            channel.remoteAddress(),
            () -> {
              if (startedChannels.contains(channel)) {
                refuseChannel(channel);
              }
            });
    if (lease.isReleased()) {
      return false;
    }

    startedChannels.add(channel);
    startHandshake.apply(channel).addListener(completed -> finishHandshake(channel, lease));

    return true;
  }

  private synchronized void removeChannel(long arrival) {
    waitingChannels.remove(arrival);
  }

  private synchronized void finishHandshake(Channel channel, ConnectionBudget.Lease lease) {
    startedChannels.remove(channel);
    lease.release();
    startWaitingHandshakes();
  }

  private void startWaitingHandshakes() {
    while (!isPaused && !waitingChannels.isEmpty() && startedChannels.size() < maxHandshakeCount) {
      Map.Entry<Long, Channel> newest = waitingChannels.pollLastEntry();
      if (!tryStartHandshake(newest.getValue())) {
        waitingChannels.put(newest.getKey(), newest.getValue());
        return;
      }
    }
  }

  private void refuseChannel(Channel channel) {
    metrics.refusedConnections.increment();

    channel.close();
  }
}
