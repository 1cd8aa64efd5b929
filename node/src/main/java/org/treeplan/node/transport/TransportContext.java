package org.treeplan.node.transport;

import java.nio.ByteBuffer;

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
    InputBudget homeInputBudget,
    InputBudget operatorInputBudget,
    ByteBudget outputBudget,
    Transport.Receiver<ByteBuffer> receiver) {
  /** Homes have their own budget, so that their incomplete frames cannot displace a replica's. */
  InputBudget getInputBudget(PeerKind kind) {
    return kind == PeerKind.HOME ? homeInputBudget : operatorInputBudget;
  }
}
