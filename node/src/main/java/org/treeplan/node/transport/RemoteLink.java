package org.treeplan.node.transport;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.runtime.Peers;

/**
 * The link to another peer. It sends on the newest connection, whichever side dialed it, and dials
 * only while it has queued messages and no connection.
 */
final class RemoteLink extends Link {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A rejected attempt costs the gateway a handshake, and thousands of hosts may be making them.
   */
  private static final long MIN_HOST_REJECTION_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_HOST_REJECTION_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int peer;
  private final Connector connector;
  private final Runnable onDisconnected;
  private @Nullable Connection active;

  /** The older connection, in the opposite direction, after both sides have dialed. */
  private @Nullable Connection standby;

  private @Nullable Dial dial;
  private boolean isBackingOff;

  private long backoffNanos = MIN_BACKOFF_NANOS;

  RemoteLink(TransportContext context, Connector connector, int peer, Runnable onDisconnected) {
    super(context);
    this.onDisconnected = onDisconnected;
    this.connector = connector;
    this.peer = peer;
  }

  Optional<Connection> findConnection() {
    return Optional.ofNullable(active);
  }

  int getPeer() {
    return peer;
  }

  /** The link to a peer with an address is kept for its backoff. */
  boolean isUnused() {
    return active == null
        && dial == null
        && queue.getBatchCount() == 0
        && context.directory().findAddress(peer).isEmpty();
  }

  @Override
  void sendMessage(byte[] body, int length) {
    // A home gets one message per loop turn, and can work on it while thousands of others are
    // encoded.
    if (active != null
        && active.getKind() == PeerKind.HOME
        && queue.getBatchCount() == 0
        && active.isWritable()) {
      context.metrics().sentMessages.increment();
      active.writeFrames(SendQueue.createFrame(body, length));
      return;
    }
    queue.addMessage(body, length);
    writeBatches(1);
    scheduleFlush();
  }

  @Override
  void flushQueue() {
    queue.dropStaleBatches();
    writeBatches(0);
    if (active == null && dial == null && !isBackingOff && queue.getBatchCount() > 0) {
      context
          .directory()
          .findAddress(peer)
          .ifPresent(
              address -> {
                dial = new Dial(peer, this::onDialFailed);
                connector.dialPeer(dial, address);
              });
    }
  }

  void addConnection(Connection connection) {
    if (connection.isOutbound()) {
      dial = null;
    }
    backoffNanos = MIN_BACKOFF_NANOS;
    // A peer dials again only after it has lost its previous connection, as in a restart.
    for (Connection older : Arrays.asList(standby, active)) {
      if (older != null && older.isOutbound() == connection.isOutbound()) {
        older.close();
      }
    }
    standby = active;
    setActiveConnection(connection);
  }

  void removeConnection(Connection connection) {
    if (connection == active) {
      setActiveConnection(standby);
      standby = null;
      reportDisconnection();
    } else if (connection == standby) {
      standby = null;
    }
  }

  void disconnect() {
    queue.clear();
    if (dial != null) {
      dial.cancel();
      dial = null;
    }
    while (active != null) {
      active.close();
    }
  }

  private void reportDisconnection() {
    context
        .scheduler()
        .execute(
            () -> {
              if (active == null) {
                onDisconnected.run();
              }
            });
  }

  private void onDialFailed(Dial.Failure failure) {
    dial = null;
    isBackingOff = true;
    reportDisconnection();
    backoffNanos =
        failure == Dial.Failure.REJECTED && Peers.isHost(context.localPeer())
            ? Math.min(
                MAX_HOST_REJECTION_BACKOFF_NANOS,
                Math.max(MIN_HOST_REJECTION_BACKOFF_NANOS, 2 * backoffNanos))
            : Math.min(MAX_BACKOFF_NANOS, backoffNanos * 5 / 4);
    long delayNanos = ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
    context
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              isBackingOff = false;
              flushQueue();
            });
  }

  /** Of two live connections, the higher-numbered peer shuts down the one that it dialed. */
  void removeDuplicateConnection() {
    if (active != null && standby != null && context.localPeer() > peer) {
      Connection outbound = active.isOutbound() ? active : standby;
      Connection inbound = active.isOutbound() ? standby : active;
      if (inbound.hasInputSinceOpeningOf(outbound)) {
        outbound.sendGoAway();
      }
    }
  }

  private void setActiveConnection(@Nullable Connection connection) {
    active = connection;
    if (connection == null) {
      context.versions().removePeer(peer);
    } else {
      context.versions().addPeer(peer, connection.getPeerInfo().softwareVersion());
    }
    scheduleFlush();
  }

  private void writeBatches(int retainedBatchCount) {
    while (queue.getBatchCount() > retainedBatchCount && active != null && active.isWritable()) {
      active.writeFrames(queue.takeBatch());
    }
  }
}
