package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.runtime.SoftwareReport;

/** Writes invalid streams to a transport over an authenticated TLS socket. */
class MalformedInputTest {
  /** The encoding of software version "10". */
  private static final int PEER_INFO = 0x0a02_3130;

  private final TestNetwork network = new TestNetwork();
  private TestNetwork.Peer recipient;

  @BeforeEach
  void startRecipient() throws IOException {
    recipient = network.startPeer(1);
  }

  @AfterEach
  void verifyThatOtherPeersAreServed() throws Exception {
    try (network) {
      network.startPeer(2).sendPacket(1, 7);
      recipient.expectPacket(2, 7);
    }
  }

  static Stream<int[]> listInvalidStreams() {
    return Stream.of(
        new int[] {Frames.HELLO + 1},
        new int[] {Integer.BYTES, 0},
        new int[] {Frames.HELLO, Frames.HELLO},
        new int[] {Frames.HELLO, Frames.GO_AWAY},
        new int[] {Frames.HELLO, PeerInfo.MAX_BYTES + 1},
        new int[] {Frames.HELLO, Integer.BYTES, PEER_INFO, Frames.HELLO},
        new int[] {Frames.HELLO, Integer.BYTES, PEER_INFO, 2 * Integer.BYTES, -1, -1},
        new int[] {Frames.HELLO, Frames.MAX_MESSAGE_BYTES + 1},
        new int[] {Frames.HELLO, 2 * Integer.BYTES, -1, -1});
  }

  @ParameterizedTest
  @MethodSource("listInvalidStreams")
  void closesTheConnection(int[] words) throws IOException {
    writeAndAwaitClose(words);
    assertThat(recipient.getMetric("refused.connections")).isEqualTo(1);
  }

  @Test
  void reportsAHostWithAnotherWireVersion() throws IOException {
    writeAndAwaitClose(new int[] {Frames.HELLO - 1});
    SoftwareReport report =
        CompletableFuture.supplyAsync(
                recipient.transport::createSoftwareReport, recipient.scheduler)
            .join()
            .orElseThrow();
    assertThat(report.groups())
        .containsExactly(
            new SoftwareReport.HostGroup(
                "wire-" + (Frames.VERSION - 1), false, BitSet.valueOf(new long[] {1})));
  }

  @Test
  void closesTheConnectionOnRandomBodies() throws IOException {
    Random random = new Random(1);
    for (int i = 0; i < 20; i++) {
      int[] words = random.ints(random.nextInt(5, 100)).toArray();
      words[0] = Frames.HELLO;
      words[1] = Integer.BYTES;
      words[2] = PEER_INFO;
      words[3] = (words.length - 4) * Integer.BYTES;
      writeAndAwaitClose(words);
    }
    assertThat(recipient.getMetric("refused.connections")).isEqualTo(20);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void acceptsAPeerBesideStalledHandshakes() throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < 1100; i++) {
        sockets.add(network.connectFromOtherAddress(1));
      }
      try (Socket socket = network.connectSocket(0, 1)) {
        assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(Frames.HELLO);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void queuesAConnectionBeyondTheHandshakeLimit() throws IOException {
    var sockets = new ArrayList<Socket>();
    try {
      for (int i = 0; i < HandshakeQueue.MAX_HANDSHAKE_COUNT; i++) {
        sockets.add(new Socket());
        sockets.get(i).connect(network.addresses.get(1));
      }
      try (Socket queued = network.connectSocket(0, 1)) {
        // A completed handshake from another address shows that all earlier connections are
        // accepted.
        try (SSLSocket other =
            (SSLSocket)
                Tls.createContext(network.issueCredentials(3), Certificates.ANY_PEER)
                    .getSocketFactory()
                    .createSocket(network.connectFromOtherAddress(1), "localhost", 0, true)) {
          other.startHandshake();
        }
        for (Socket socket : sockets) {
          socket.close();
        }
        assertThat(new DataInputStream(queued.getInputStream()).readInt()).isEqualTo(Frames.HELLO);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private void writeAndAwaitClose(int[] words) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Integer.BYTES);
    bytes.asIntBuffer().put(words);
    try (Socket socket = network.connectSocket(0, 1)) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      assertThat(input.readInt()).isEqualTo(Frames.HELLO);
      input.skipNBytes(input.readInt());
      socket.getOutputStream().write(bytes.array());
      assertThat(input.readAllBytes()).as("keepalive frames").hasSizeLessThan(16);
    }
  }
}
