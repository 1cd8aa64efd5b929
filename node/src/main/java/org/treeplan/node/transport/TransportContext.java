package org.treeplan.node.transport;

import java.nio.ByteBuffer;
import java.util.Map;

/** What the links and connections of one transport share. */
record TransportContext(
    int localPeer,
    EventLoopScheduler scheduler,
    PeerDirectory directory,
    TransportSettings settings,
    LinkFaults faults,
    TransportMetrics metrics,
    ThrottledLog log,
    Map<Integer, PeerInfo> connectedPeers,
    ByteBudget inputBudget,
    ByteBudget outputBudget,
    Transport.Receiver<ByteBuffer> receiver) {}
