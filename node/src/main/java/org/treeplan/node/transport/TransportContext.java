package org.treeplan.node.transport;

import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.runtime.HostRefusal;

/** What the links and connections of one transport share. */
record TransportContext(
    int localPeer,
    EventLoopScheduler scheduler,
    PeerDirectory directory,
    TransportSettings settings,
    LinkFaults faults,
    TransportMetrics metrics,
    ThrottledLog log,
    PeerVersions versions,
    AtomicReference<@Nullable HostRefusal> refusal,
    InputBudget homeInputBudget,
    InputBudget operatorInputBudget,
    ByteBudget outputBudget,
    Transport.Receiver<ByteBuffer> receiver) {
  /** Homes have their own budget, so that their incomplete frames cannot displace a replica's. */
  InputBudget getInputBudget(PeerKind kind) {
    return kind == PeerKind.HOME ? homeInputBudget : operatorInputBudget;
  }

  /**
   * Returns the context of another loop, with {@code 1 / loopCount} of the buffer memory. A message
   * of the operator may be as large as on one loop.
   */
  TransportContext createSibling(
      EventLoopScheduler loop, int loopCount, Transport.Receiver<ByteBuffer> loopReceiver) {
    long bufferBytes = settings.bufferBytes() / loopCount;
    return new TransportContext(
        localPeer,
        loop,
        directory,
        settings,
        faults,
        metrics,
        log,
        versions,
        refusal,
        new InputBudget(bufferBytes),
        new InputBudget(settings.bufferBytes()),
        new ByteBudget(bufferBytes),
        loopReceiver);
  }

  /** Counts and logs a connection that this node refuses. Thread-safe. */
  void recordRefusal(Channel channel, String reason) {
    metrics.refusedConnections.increment();
    log.logWarning("Refused the connection with {}: {}", channel.remoteAddress(), reason);
  }
}
