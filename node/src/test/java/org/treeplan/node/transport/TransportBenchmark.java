package org.treeplan.node.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Measures event loop CPU time per message in an all-to-all exchange on loopback. Arguments: peer
 * count, messages per peer per iteration, iteration count. The properties {@code
 * io.netty.transport.noNative} and {@code io.netty.handler.ssl.noOpenSsl} select NIO and JDK TLS.
 */
public final class TransportBenchmark {
  private static final Packet PACKET = new Packet(0, new byte[650]);

  private final List<TestNetwork.Peer> peers = new ArrayList<>();
  private final Semaphore completions = new Semaphore(0);

  private TransportBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    int peerCount = Integer.parseInt(arguments[0]);
    int messagesPerLink = Integer.parseInt(arguments[1]) / peerCount;
    int iterationCount = Integer.parseInt(arguments[2]);
    TransportBenchmark benchmark = new TransportBenchmark();
    try (TestNetwork network = new TestNetwork()) {
      for (int i = 0; i < peerCount; i++) {
        benchmark.peers.add(network.startPeer(i));
      }
      benchmark.measureExchange("connect", 1, 1);
      benchmark.measureExchange("cold", messagesPerLink, 15);
      benchmark.measureExchange("warm-up", messagesPerLink, iterationCount);
      benchmark.measureExchange("warm", messagesPerLink, iterationCount);
    }
  }

  private void measureExchange(String label, int messagesPerLink, int iterationCount)
      throws InterruptedException {
    int messagesPerPeer = messagesPerLink * peers.size();
    for (TestNetwork.Peer peer : peers) {
      long[] receivedCount = {0};
      peer.receiver =
          (sender, packet) -> {
            if (++receivedCount[0] % messagesPerPeer == 0) {
              completions.release();
            }
          };
    }
    long startCpuNanos = sumCpuNanos();
    long startNanos = System.nanoTime();
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      for (TestNetwork.Peer peer : peers) {
        peer.scheduler.execute(
            () -> {
              for (int i = 0; i < messagesPerPeer; i++) {
                peer.transport.send(i % peers.size(), PACKET);
              }
            });
      }
      if (!completions.tryAcquire(peers.size(), TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IllegalStateException("a message of iteration " + iteration + " was lost");
      }
    }
    System.out.printf(
        "%s: %.2f ms/iteration, %.2f us CPU/message%n",
        label,
        (System.nanoTime() - startNanos) / 1e6 / iterationCount,
        (sumCpuNanos() - startCpuNanos) / 1e3 / iterationCount / messagesPerPeer / peers.size());
  }

  private long sumCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return peers.stream()
        .mapToLong(
            peer ->
                CompletableFuture.supplyAsync(threads::getCurrentThreadCpuTime, peer.scheduler)
                    .join())
        .sum();
  }
}
