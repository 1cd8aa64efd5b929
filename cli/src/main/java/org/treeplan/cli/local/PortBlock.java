package org.treeplan.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.treeplan.node.config.Endpoint;

/**
 * Loopback ports that stay available while a process restarts.
 *
 * <p>The ports are below the ephemeral range, so no outgoing connection takes one. Launchers
 * exclude each other by listening on the first port of their block.
 */
public final class PortBlock implements Closeable {
  private static final int FIRST_PORT = 10_240;
  private static final int BLOCK_SIZE = 512;
  private static final int BLOCK_COUNT = 44;

  private final ServerSocket reservation;
  private int lastPort;

  private PortBlock(int firstPort) throws IOException {
    reservation = bindPort(firstPort);
    lastPort = firstPort;
  }

  public static PortBlock reserveAnyBlock() throws IOException {
    int blockCount = countBlocksBelow(readFirstEphemeralPort());
    int offset = ThreadLocalRandom.current().nextInt(blockCount);
    for (int attempt = 1; ; attempt++) {
      try {
        return new PortBlock(FIRST_PORT + (offset + attempt) % blockCount * BLOCK_SIZE);
      } catch (BindException error) {
        if (attempt == blockCount) {
          throw new IOException("all " + blockCount + " loopback port blocks are in use", error);
        }
      }
    }
  }

  /** Returns all blocks if none lies below {@code port}. */
  static int countBlocksBelow(int port) {
    int count = (port - FIRST_PORT) / BLOCK_SIZE;
    return count > 0 ? Math.min(BLOCK_COUNT, count) : BLOCK_COUNT;
  }

  /** Returns 0 on a system other than Linux. Their default ranges lie above all blocks. */
  private static int readFirstEphemeralPort() throws IOException {
    Path file = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    return Files.isReadable(file)
        ? Integer.parseInt(Files.readAllLines(file).get(0).split("\\s", -1)[0])
        : 0;
  }

  /** Reserves the block that contains {@code port}, for an existing cluster. */
  static PortBlock reserveBlock(int port) throws IOException {
    int firstPort = port - port % BLOCK_SIZE;
    try {
      return new PortBlock(firstPort);
    } catch (BindException error) {
      throw new IOException(
          "port " + firstPort + " of this cluster is in use by another process", error);
    }
  }

  /** Returns the next address of this block on which no other program listens. */
  public Endpoint allocateAddress() throws IOException {
    while (++lastPort < reservation.getLocalPort() + BLOCK_SIZE) {
      if (isFree(lastPort)) {
        return Endpoint.createLoopback(lastPort);
      }
    }
    throw new IOException(
        "no free port is left in the block that starts at " + reservation.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }

  private static boolean isFree(int port) throws IOException {
    try {
      bindPort(port).close();
      return true;
    } catch (BindException error) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
