package org.treeplan.node.transport;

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
}
