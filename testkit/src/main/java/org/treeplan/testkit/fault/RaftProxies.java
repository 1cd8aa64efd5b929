package org.treeplan.testkit.fault;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.LedgerConfig;

/** TCP proxies on the Raft links, which the product's fault routes do not cover. */
final class RaftProxies implements Closeable {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final BiPredicate<ProcessEntry, ProcessEntry> isBlocked;

  /** Bytes from a sender to a receiver are held while {@code isBlocked}; connections stay open. */
  RaftProxies(BiPredicate<ProcessEntry, ProcessEntry> isBlocked) {
    this.isBlocked = isBlocked;
  }

  /** Makes each replica dial the others through a proxy from its next start. */
  void rewriteConfigs(List<ProcessEntry> replicas) throws IOException {
    for (ProcessEntry client : replicas) {
      Path directory = FaultCluster.getConfigDirectory(client);
      LedgerConfig config = LedgerConfig.read(directory);
      List<ClusterConfig.Replica> addresses = new ArrayList<>(config.cluster().replicas());
      for (int index = 0; index < addresses.size(); index++) {
        ClusterConfig.Replica server = addresses.get(index);
        if (index != config.replicaIndex()) {
          addresses.set(
              index,
              new ClusterConfig.Replica(
                  server.apiAddress(),
                  server.transportAddress(),
                  startProxy(client, replicas.get(index), server.raftAddress())));
        }
      }
      new LedgerConfig(
              config.version(),
              config.replicaIndex(),
              new ClusterConfig(
                  addresses, config.cluster().timeZone(), config.cluster().slotSeconds()))
          .write(directory);
    }
  }

  /** Interrupts all tasks, which closes their channels. */
  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Endpoint startProxy(ProcessEntry client, ProcessEntry server, Endpoint serverAddress)
      throws IOException {
    ServerSocketChannel listener =
        ServerSocketChannel.open().bind(new InetSocketAddress(serverAddress.host(), 0));
    startTask(
        () -> {
          while (true) {
            SocketChannel inbound = listener.accept();
            startTask(
                () -> {
                  try (inbound;
                      SocketChannel outbound =
                          SocketChannel.open(serverAddress.toSocketAddress())) {
                    return executor.invokeAny(
                        List.<Callable<Boolean>>of(
                            () ->
                                copyBytes(inbound, outbound, () -> isBlocked.test(client, server)),
                            () ->
                                copyBytes(
                                    outbound, inbound, () -> isBlocked.test(server, client))));
                  }
                });
          }
        });
    return Endpoint.createLoopback(listener.socket().getLocalPort());
  }

  /** A failed task closes its channels, which reports the failure to both replicas. */
  private void startTask(Callable<?> task) {
    var unused = executor.submit(task);
  }

  private static boolean copyBytes(
      SocketChannel source, SocketChannel target, BooleanSupplier isHeld)
      throws IOException, InterruptedException {
    target.setOption(StandardSocketOptions.TCP_NODELAY, true);
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    while (source.read(buffer.clear()) >= 0) {
      Polling.waitUntil("the partition ends", () -> !isHeld.getAsBoolean());
      target.write(buffer.flip());
    }
    return true;
  }
}
