package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.transport.TestNetwork.TIMEOUT_SECONDS;
import static org.treeplan.node.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.TestNetwork.Peer;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.runtime.Peers;

/** A gateway with two shards, whose relay loop is not that of its operator transport. */
class ShardedTransportTest {
  private static final int GATEWAY = -1;
  private static final int REPLICA = -2;

  private final TestNetwork network = new TestNetwork();
  private final Peer operator = network.startDialOnlyPeer(network.issueCredentials(GATEWAY));
  private final ShardedTransport<Packet> gateway =
      new ShardedTransport<>(
          operator.transport,
          new EventLoopScheduler(),
          new ShardedTransport.Sharding<>(
              "treeplan-hosts", 2, Peers::isHost, packet -> packet.sequence() % 2 == 0));
  private final List<Integer> disconnectedHosts = new CopyOnWriteArrayList<>();
  private volatile Transport.Receiver<Packet> receiver = gateway::send;

  ShardedTransportTest() throws IOException {
    gateway.start((host, packet) -> receiver.receive(host, packet), disconnectedHosts::add);
    network.addresses.put(
        GATEWAY,
        operator.transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
  }

  @AfterEach
  void closeNetwork() {
    gateway.close();
    network.close();
  }

  @Test
  void servesHostsInOrderWhileTheOperatorLoopIsBlocked() throws Exception {
    var release = new CompletableFuture<Void>();
    operator.scheduler.execute(release::join);
    try {
      for (int number = 0; number < 3; number++) {
        Peer host = startHost(number);
        for (int sequence = 0; sequence < 300; sequence++) {
          host.sendPacket(GATEWAY, sequence);
        }
        for (int sequence = 0; sequence < 300; sequence++) {
          host.expectPacket(GATEWAY, sequence);
        }
      }
    } finally {
      release.complete(null);
    }
    assertThat(operator.getMetric("hosts")).isEqualTo(3);
  }

  @Test
  void exchangesTheMessagesOfAReplicaOnTheOperatorLoop() throws Exception {
    Peer replica = network.startDialOnlyPeer(network.issueCredentials(REPLICA));
    replica.sendPacket(GATEWAY, 1);
    operator.expectPacket(REPLICA, 1);

    receiver = (host, packet) -> gateway.send(REPLICA, packet);
    startHost(0).sendPacket(GATEWAY, 2);
    replica.expectPacket(GATEWAY, 2);
  }

  @Test
  void disconnectsARevokedHost() throws Exception {
    Peer host = startHost(1);
    host.sendPacket(GATEWAY, 1);
    host.expectPacket(GATEWAY, 1);

    network.revokedPeers.add(1);
    gateway.execute(gateway::reauthorizePeers);
    waitUntil(() -> disconnectedHosts.contains(1));
  }

  @Test
  void looksUpOnlyTheSuspectKeys() throws Exception {
    List<Credentials> credentials =
        List.of(network.issueCredentials(0), network.issueCredentials(2));
    for (Credentials each : credentials) {
      Peer host = network.startDialOnlyPeer(each);
      host.sendPacket(GATEWAY, 1);
      host.expectPacket(GATEWAY, 1);
    }
    network.lookedUpPeers.clear();

    String suspectKey =
        Fingerprints.hashBytes(credentials.get(1).certificate().getPublicKey().getEncoded());
    var finished = new CompletableFuture<Void>();
    gateway.execute(
        () -> {
          gateway.reauthorizeKeys(suspectKey::equals);
          gateway.schedule(1, () -> finished.complete(null));
        });
    finished.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(network.lookedUpPeers).containsExactly(2);
  }

  @Test
  void runsATaskAfterThePacedMessages() throws Exception {
    int packetCount = 5000;
    receiver =
        (host, packet) -> {
          for (int sequence = 0; sequence < packetCount; sequence++) {
            var paced = new Packet(sequence, new byte[0]);
            gateway.sendPaced(host, () -> paced);
          }
          gateway.runAfterPacedMessages(
              () -> gateway.send(host, new Packet(packetCount, new byte[0])));
        };
    Peer host = startHost(0);
    host.sendPacket(GATEWAY, 0);
    for (int sequence = 0; sequence <= packetCount; sequence++) {
      host.expectPacket(GATEWAY, sequence);
    }
  }

  @Test
  void runsATimerAfterTheInputOfABusyShard() throws Exception {
    Peer host = startHost(0);
    host.sendPacket(GATEWAY, 1);
    host.expectPacket(GATEWAY, 1);
    var receivedCount = new AtomicInteger();
    receiver = (sender, packet) -> receivedCount.incrementAndGet();
    var release = new CompletableFuture<Void>();
    var blocked = new CompletableFuture<Void>();
    network.onKeyVersionRead =
        () -> {
          if (Thread.currentThread().getName().startsWith("treeplan-hosts")) {
            blocked.complete(null);
            release.join();
          }
        };
    host.sendPacket(GATEWAY, 2);
    blocked.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);

    var countAtTimer = new CompletableFuture<Integer>();
    gateway.execute(() -> gateway.schedule(1, () -> countAtTimer.complete(receivedCount.get())));
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    release.complete(null);
    assertThat(countAtTimer.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isOne();
  }

  @Test
  void stopsReadingWhileTheRelayLoopIsBehind() throws Exception {
    int packetBytes = 1 << 19;
    int packetCount = 3 * TaskPipe.MAX_PENDING_BYTES / packetBytes;
    var release = new CompletableFuture<Void>();
    var receivedCount = new AtomicInteger();
    receiver =
        (sender, packet) -> {
          release.join();
          receivedCount.incrementAndGet();
        };
    Peer host = startHost(0);
    host.scheduler.execute(
        () -> {
          for (int sequence = 0; sequence < packetCount; sequence++) {
            host.transport.send(GATEWAY, new Packet(sequence, new byte[packetBytes]));
          }
        });
    try {
      waitUntil(() -> operator.getMetric("received.bytes") >= TaskPipe.MAX_PENDING_BYTES);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(300));
      assertThat(operator.getMetric("received.messages"))
          .isEqualTo((double) TaskPipe.MAX_PENDING_BYTES / packetBytes);
    } finally {
      release.complete(null);
    }
    waitUntil(() -> receivedCount.get() == packetCount);
  }

  private Peer startHost(int number) throws IOException {
    return network.startDialOnlyPeer(network.issueCredentials(number));
  }
}
