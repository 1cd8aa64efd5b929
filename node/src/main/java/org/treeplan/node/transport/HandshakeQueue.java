package org.treeplan.node.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.treeplan.node.runtime.ConnectionBudget;

/**
 * Bounds the concurrent inbound TLS handshakes. Further connections wait unread, at the cost of a
 * file descriptor each: closing them would make their hosts back off while this process is idle.
 * Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot be retried.
final class HandshakeQueue {
  static final int MAX_HANDSHAKE_COUNT = 1024;

  /** Lets admitted handshakes finish when more hosts connect at once than the budget holds. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  /** A waiting channel takes about 2 KB, so they take at most a sixteenth of the heap. */
  private static final long MAX_WAITING_COUNT = Runtime.getRuntime().maxMemory() / (32 << 10);

  private final TransportContext context;
  private final Function<Channel, Future<?>> startHandshake;
  private final ConnectionBudget budget =
      new ConnectionBudget(Runtime.getRuntime().maxMemory() / 4, MAX_HANDSHAKE_COUNT, GRACE_PERIOD);

  /** Oldest first. */
  private final Set<Channel> waitingChannels = new LinkedHashSet<>();

  private final Set<Channel> startedChannels = new HashSet<>();

  /**
   * {@code startHandshake} returns a future that completes when the handshake succeeds or fails.
   */
  HandshakeQueue(TransportContext context, Function<Channel, Future<?>> startHandshake) {
    this.context = context;
    this.startHandshake = startHandshake;
  }

  /** {@code channel} must not be reading yet. */
  synchronized void addChannel(Channel channel) {
    if (!tryStartHandshake(channel)) {

      waitingChannels.add(channel);
      channel.closeFuture().addListener(closed -> removeChannel(channel));
    }
    long capacity =
        Math.min(
            MAX_WAITING_COUNT,
            context.settings().maxHostCount() - context.metrics().connectedHosts.get());
    while (waitingChannels.size() > Math.max(0, capacity)) {
      refuseChannel(waitingChannels.iterator().next());
    }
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
    waitingChannels.remove(channel);
    startedChannels.add(channel);
    startHandshake.apply(channel).addListener(completed -> finishHandshake(channel, lease));

    return true;
  }

  private synchronized void removeChannel(Channel channel) {
    waitingChannels.remove(channel);
  }

  private synchronized void finishHandshake(Channel channel, ConnectionBudget.Lease lease) {
    startedChannels.remove(channel);
    lease.release();
    if (!waitingChannels.isEmpty()) {
      tryStartHandshake(waitingChannels.iterator().next());
    }
  }

  private void refuseChannel(Channel channel) {
    context.metrics().refusedConnections.increment();
    waitingChannels.remove(channel);
    channel.close();
  }
}
