package org.treeplan.node.transport;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.schema.WireWriter;

/**
 * The link to another peer. It sends on the newest connection, whichever side dialed it, and dials
 * only while it has queued messages and no connection.
 */
final class RemoteLink extends Link {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final int peer;
  private final Connector connector;
  private final Runnable onDisconnected;
  private @Nullable Connection active;

  /** The older connection, in the opposite direction, after both sides have dialed. */
  private @Nullable Connection standby;

  /** True from the address lookup until the dial succeeds or its backoff ends. */
  private boolean isDialing;

  private long backoffNanos = MIN_BACKOFF_NANOS;

  RemoteLink(TransportContext context, Connector connector, int peer, Runnable onDisconnected) {
    super(context);
    this.onDisconnected = onDisconnected;
    this.connector = connector;
    this.peer = peer;
  }

  int getPeer() {
    return peer;
  }

  boolean isUnused() {
    return active == null && !isDialing && queue.getBatchCount() == 0;
  }

  @Override
  void sendMessage(WireWriter message) {
    super.sendMessage(message);
    writeBatches(1);
  }

  @Override
  void flushQueue() {
    queue.dropStaleBatches();
    writeBatches(0);
    if (active == null && !isDialing && queue.getBatchCount() > 0) {
      isDialing = true;
      connector.dialPeer(this);
    }
  }

  void addConnection(Connection connection) {
    if (connection.isOutbound()) {
      isDialing = false;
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

  void onDialFailed() {
    reportDisconnection();
    long delayNanos = ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
    backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 5 / 4);
    context
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              isDialing = false;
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
      context.connectedPeers().remove(peer);
    } else {
      context.connectedPeers().put(peer, connection.getPeerInfo());
    }
    scheduleFlush();
  }

  private void writeBatches(int retainedBatchCount) {
    while (queue.getBatchCount() > retainedBatchCount && active != null && active.isWritable()) {
      active.writeFrames(queue.takeBatch());
    }
  }
}
