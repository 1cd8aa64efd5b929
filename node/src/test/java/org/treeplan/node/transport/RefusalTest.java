package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.transport.TestNetwork.waitUntil;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Tls;
import org.treeplan.node.transport.TestNetwork.Peer;
import org.treeplan.protocol.runtime.HostRefusal;

/** A host learns why its connection is refused. */
class RefusalTest {
  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @Test
  void reportsARevokedKeyUntilAConnectionOpens() throws Exception {
    Peer host = network.startDialOnlyPeer(network.issueCredentials(0));
    Peer gateway = network.startPeer(1);
    network.revokedPeers.add(0);
    host.sendPacket(1, 1);
    waitUntil(() -> host.transport.findRefusal().equals(Optional.of(HostRefusal.REVOKED)));

    network.revokedPeers.clear();
    gateway.expectPacket(0, 1);
    assertThat(host.transport.findRefusal()).isEmpty();
  }

  @Test
  void reportsAGatewayWithAnotherWireVersion() throws Exception {
    Peer host = network.startDialOnlyPeer(network.issueCredentials(0));
    try (ServerSocket server =
        Tls.createContext(network.issueCredentials(1), Certificates.ANY_PEER)
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      network.addresses.put(1, (InetSocketAddress) server.getLocalSocketAddress());
      host.sendPacket(1, 1);
      try (Socket socket = server.accept()) {
        new DataOutputStream(socket.getOutputStream()).writeInt(Frames.HELLO + 1);
        waitUntil(() -> host.transport.findRefusal().isPresent());
      }
    }
    assertThat(host.transport.findRefusal()).contains(HostRefusal.INCOMPATIBLE);
  }

  @Test
  void sendsItsWireVersionWhileTheLookupOfAnIncompatibleHostIsPending() throws Exception {
    network.startPeer(1);
    network.pendingPeers.add(0);
    try (Socket socket = network.connectSocket(0, 1)) {
      new DataOutputStream(socket.getOutputStream()).writeInt(Frames.HELLO - 1);
      assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(Frames.HELLO);
    }
  }
}
