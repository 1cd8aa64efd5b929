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
    ByteBudget inputBudget,
    ByteBudget outputBudget,
    Transport.Receiver<ByteBuffer> receiver) {}
