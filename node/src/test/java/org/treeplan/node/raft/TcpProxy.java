package org.treeplan.node.raft;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** Forwards loopback connections, and can slow down or stop forwarding without closing them. */
final class TcpProxy implements Closeable {
  private static final int SLOW_BYTES_PER_MILLISECOND = 400;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final BooleanSupplier isBlocked;
  private final BooleanSupplier isSlow;

  TcpProxy(int targetPort, BooleanSupplier isBlocked, BooleanSupplier isSlow) throws IOException {
    this.isSlow = isSlow;
    this.isBlocked = isBlocked;
    threads.execute(() -> acceptConnection(targetPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  private void acceptConnection(int targetPort) {
    try (Socket client = listener.accept()) {
      threads.execute(() -> acceptConnection(targetPort));
      var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
      threads.execute(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    } catch (IOException e) {
      // The proxy is closed or the target is down; the client sees a closed connection.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[1 << 16];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        while (isBlocked.getAsBoolean()) {
          Thread.sleep(10);
        }
        if (isSlow.getAsBoolean()) {
          Thread.sleep(count / SLOW_BYTES_PER_MILLISECOND);
        }
        destination.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException e) {
      // Closing both sockets reports the failure to both ends.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
