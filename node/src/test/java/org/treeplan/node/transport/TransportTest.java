package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.transport.TestNetwork.waitUntil;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.transport.TestNetwork.Peer;

class TransportTest {
  private static final TransportSettings SHORT_KEEPALIVE = createSettings(500, 10, 100_000);

  private final TestNetwork network = new TestNetwork();

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @Test
  void deliversSmallAndLargeMessagesIntactToPeersAndSelf() throws Exception {
    List<Peer> peers = List.of(network.startPeer(0), network.startPeer(1));
    Peer sender = peers.get(0);
    Random random = new Random(1);
    List<Packet> packets = new ArrayList<>();
    for (int i = 0; i <= 2000; i++) {
      packets.add(new Packet(i, new byte[i == 2000 ? 33 << 20 : random.nextInt(2000)]));
      random.nextBytes(packets.get(i).payload());
    }
    for (int recipient : List.of(0, 1)) {
      sender.scheduler.execute(
          () -> packets.forEach(packet -> sender.transport.send(recipient, packet)));
      for (Packet expected : packets) {
        Packet actual = peers.get(recipient).takeDelivery().packet();
        assertThat(actual.sequence()).isEqualTo(expected.sequence());
        assertThat(Arrays.mismatch(actual.payload(), expected.payload())).isEqualTo(-1);
      }
    }
  }

  @Test
  void deliversToAPeerThatStartsLater() throws Exception {
    Peer sender = network.startPeer(0);
    network.startPeer(1).transport.close();
    CompletableFuture<Integer> unreachablePeer = new CompletableFuture<>();
    sender.transport.setDisconnectListener(unreachablePeer::complete);
    sender.sendPacket(1, 7);
    assertThat(unreachablePeer.get(TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo(1);

    Peer recipient = network.startDialOnlyPeer(network.issueCredentials(1));
    recipient.transport.listen(network.addresses.get(1));
    recipient.expectPacket(0, 7);
  }

  @Test
  void reachesAHostBehindNatOverItsNewestConnection() throws Exception {
    Peer relay = network.startPeer(0);
    // The first instance leaves its connection open, as after a power loss.
    for (int boot = 0; boot < 2; boot++) {
      Peer home = network.startDialOnlyPeer(network.issueCredentials(1));
      home.sendPacket(0, boot);
      relay.expectPacket(1, boot);
      relay.sendPacket(1, boot);
      home.expectPacket(0, boot);
    }
    waitUntil(() -> relay.getMetric("connections") == 1);
  }

  @Test
  void reducesSimultaneousDialsToOneConnection() throws Exception {
    network.settings = SHORT_KEEPALIVE;
    Peer first = network.startPeer(0);
    Peer second = network.startPeer(1);
    first.faults.replaceFaults(new LinkFaultInjector.Request(null, 50, null, 0));
    int sequence = 0;
    do {
      first.sendPacket(1, sequence);
      second.sendPacket(0, sequence);
      first.expectPacket(1, sequence);
      second.expectPacket(0, sequence);
    } while (++sequence < 500 && first.getMetric("connections") > 1);
    assertThat(first.getMetric("connections")).isEqualTo(1);
  }

  @Test
  void closesASilentLinkAndReconnects() throws Exception {
    network.settings = SHORT_KEEPALIVE;
    verifyReconnectionAfterSilence(-2);
  }

  @Test
  void closesTheSilentLinkOfAHost() throws Exception {
    network.settings = createSettings(100, 10, 100_000);
    verifyReconnectionAfterSilence(0);
  }

  private void verifyReconnectionAfterSilence(int senderNumber) throws Exception {
    Peer sender = network.startPeer(senderNumber);
    Peer recipient = network.startPeer(-1);
    sender.sendPacket(-1, 1);
    recipient.expectPacket(senderNumber, 1);

    sender.faults.replaceFaults(new LinkFaultInjector.Request(List.of(-1), 0, null, 0));
    sender.sendPacket(-1, 2);
    waitUntil(
        () ->
            recipient.getMetric("silent.connections") > 0 && sender.getMetric("connections") == 0);

    sender.faults.replaceFaults(new LinkFaultInjector.Request(null, 0, null, 0));
    sender.sendPacket(-1, 3);
    recipient.expectPacket(senderNumber, 3);
  }

  @Test
  void refusesHostsButNotReplicasAtTheHostLimit() throws Exception {
    network.settings = createSettings(5000, 1, 100_000);
    Peer gateway = network.startPeer(-1);
    Peer first = network.startDialOnlyPeer(network.issueCredentials(0));
    first.sendPacket(-1, 1);
    gateway.expectPacket(0, 1);

    Peer second = network.startDialOnlyPeer(network.issueCredentials(1));
    second.sendPacket(-1, 2);
    waitUntil(() -> gateway.getMetric("refused.connections") > 0);
    network.startPeer(-2).sendPacket(-1, 3);
    gateway.expectPacket(-2, 3);

    first.transport.close();
    second.sendPacket(-1, 2);
    gateway.expectPacket(1, 2);
  }

  @Test
  void disconnectsAHomeThatExceedsItsMessageLimit() throws Exception {
    network.homes.add(0);
    Peer gateway = network.startPeer(-1);
    Peer home = network.startDialOnlyPeer(network.issueCredentials(0));
    byte[] payload = new byte[network.settings.homeLimits().maxMessageBytes()];
    home.scheduler.execute(() -> home.transport.send(-1, new Packet(1, payload)));

    waitUntil(() -> gateway.getMetric("refused.connections") > 0);
    assertThat(gateway.deliveries).isEmpty();
  }

  @Test
  void disconnectCancelsAPendingDial() throws Exception {
    network.settings = createSettings(600_000, 10, 100_000);
    Peer gateway = network.startPeer(-1);
    gateway.faults.replaceFaults(new LinkFaultInjector.Request(List.of(0), 0, null, 0));
    Peer home = network.startDialOnlyPeer(network.issueCredentials(0));
    home.sendPacket(-1, 1);
    waitUntil(() -> gateway.getMetric("hosts") == 1);

    home.scheduler.execute(() -> home.transport.disconnect(-1));
    waitUntil(() -> gateway.getMetric("connections") == 0);
  }

  @Test
  void disconnectsAndRefusesARevokedPeer() throws Exception {
    network.settings = SHORT_KEEPALIVE;
    Peer sender = network.startPeer(0);
    Peer recipient = network.startPeer(1);
    sender.sendPacket(1, 1);
    recipient.expectPacket(0, 1);

    network.revokedPeers.add(0);
    waitUntil(() -> sender.getMetric("connections") == 0);
    sender.sendPacket(1, 2);
    waitUntil(() -> recipient.getMetric("refused.connections") >= 2);
    assertThat(recipient.deliveries).isEmpty();
  }

  @Test
  void refusesACertificateOfAnotherCluster() throws Exception {
    Peer recipient = network.startPeer(1);
    Credentials foreign = CertificateAuthority.create().issueCredentials(0, List.of());
    network
        .startDialOnlyPeer(
            new Credentials(
                network.authority.getCertificate(), foreign.certificate(), foreign.privateKey()))
        .sendPacket(1, 1);
    waitUntil(() -> recipient.getMetric("refused.connections") > 0);
    assertThat(recipient.getMetric("opened.connections")).isZero();
  }

  @Test
  void hostAcceptsALaterReplicaAtTheAddressOfAReplica() throws Exception {
    Peer host = network.startPeer(0);
    Peer replica = network.startPeer(-4);
    network.addresses.put(-1, network.addresses.remove(-4));

    host.sendPacket(-1, 1);
    replica.expectPacket(0, 1);
    replica.sendPacket(0, 2);
    host.expectPacket(-1, 2);
  }

  @Test
  void sendsNothingToAHostAtTheAddressOfAReplica() throws Exception {
    Peer sender = network.startPeer(0);
    Peer host = network.startPeer(1);
    network.addresses.put(-1, network.addresses.get(1));
    sender.sendPacket(-1, 1);
    waitUntil(() -> sender.getMetric("refused.connections") > 0);
    assertThat(host.getMetric("received.bytes")).isZero();
  }

  @Test
  void boundsTheQueueOfAnUnreachablePeerAndStillServesOthers() throws Exception {
    network.settings = SHORT_KEEPALIVE;
    Peer sender = network.startPeer(0);
    Peer recipient = network.startPeer(1);
    sender.scheduler.execute(
        () ->
            IntStream.range(0, 10_000)
                .forEach(i -> sender.transport.send(2 + i % 5, new Packet(i, new byte[1000]))));
    sender.sendPacket(1, 1);
    recipient.expectPacket(0, 1);
    assertThat(sender.getMetric("queued.bytes")).isLessThan((double) SHORT_KEEPALIVE.bufferBytes());
    waitUntil(() -> sender.getMetric("dropped.messages") == 10_000);
  }

  @Test
  void keepsTheConnectionWhenTheReceiverThrows() throws Exception {
    Peer sender = network.startPeer(0);
    Peer recipient = network.startPeer(1);
    Transport.Receiver<Packet> recorder = recipient.receiver;
    recipient.receiver =
        (peer, packet) -> {
          recipient.receiver = recorder;
          throw new IllegalStateException("injected receiver failure");
        };
    sender.sendPacket(1, 1);
    sender.sendPacket(1, 2);
    recipient.expectPacket(0, 2);
    assertThat(recipient.getMetric("opened.connections")).isEqualTo(1);
  }

  @Test
  void pausesReadingAboveTheFrameRateWithoutLoss() throws Exception {
    network.settings = createSettings(5000, 10, 10);
    network.homes.add(0);
    Peer sender = network.startPeer(0);
    Peer recipient = network.startPeer(1);
    for (int i = 0; i < 1000 && recipient.getMetric("read.pauses") < 2; i++) {
      sender.sendPacket(1, i);
      recipient.expectPacket(0, i);
    }
    assertThat(recipient.getMetric("read.pauses")).isEqualTo(2);
  }

  @Test
  void runsADueTimerAfterPendingInput() throws Exception {
    Peer peer = network.startPeer(0);
    CompletableFuture<List<Integer>> deliveryCounts = new CompletableFuture<>();
    peer.scheduler.execute(
        () -> {
          peer.transport.send(0, new Packet(1, new byte[0]));
          int countAfterSend = peer.deliveries.size();
          peer.scheduler.schedule(
              1, () -> deliveryCounts.complete(List.of(countAfterSend, peer.deliveries.size())));
        });
    assertThat(deliveryCounts.get(TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .containsExactly(0, 1);
  }

  private static TransportSettings createSettings(
      int keepaliveMillis, int maxHostCount, int homeFramesPerSecond) {
    return new TransportSettings(
        Duration.ofMillis(keepaliveMillis),
        1 << 20,
        maxHostCount,
        new TransportSettings.InputLimits(1 << 20, homeFramesPerSecond),
        TransportSettings.createDefault().operatorLimits());
  }
}
