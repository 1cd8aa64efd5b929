package org.treeplan.node.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback ports below the ephemeral range, so that no connection takes that of a stopped replica.
 * Like the launcher, this JVM reserves a block of them by listening on its first port.
 */
final class TestPorts {
  private static final int FIRST_PORT = 10_240;
  private static final int BLOCK_SIZE = 512;
  private static final int BLOCK_COUNT = 44;

  /** Open until the JVM exits. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private static int nextPort;

  private TestPorts() {}

  static synchronized int allocatePort() {
    while (true) {
      try {
        if (nextPort % BLOCK_SIZE == 0) {
          int firstPort =
              FIRST_PORT + BLOCK_SIZE * ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
          RESERVATIONS.add(bindPort(firstPort));
          nextPort = firstPort + 1;
        }
        try (ServerSocket socket = bindPort(nextPort++)) {
          return socket.getLocalPort();
        }
      } catch (BindException inUse) {
        // The next iteration tries another port.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
