package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.Schema;

/** Transports on loopback that share a CA and an in-memory directory. */
final class TestNetwork implements PeerDirectory, AutoCloseable {
  static final int TIMEOUT_SECONDS = 30;
  static final Schema SCHEMA = Schema.readResource("test.binpb");
  static final Codec<Packet> CODEC = Codec.of(Packet.class, SCHEMA);

  record Delivery(int sender, Packet packet) {}

  final CertificateAuthority authority = CertificateAuthority.create();
  final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  final Set<Integer> revokedPeers = ConcurrentHashMap.newKeySet();
  final Set<Integer> pendingPeers = ConcurrentHashMap.newKeySet();
  final Set<Integer> lookedUpPeers = ConcurrentHashMap.newKeySet();
  final Set<Integer> homes = ConcurrentHashMap.newKeySet();
  volatile Runnable onKeyVersionRead = () -> {};
  TransportSettings settings = TransportSettings.createDefault();
  private final List<Peer> peers = new ArrayList<>();

  final class Peer {
    final EventLoopScheduler scheduler = new EventLoopScheduler();
    final LinkFaultInjector faults = new LinkFaultInjector();
    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    final Transport<Packet> transport;
    volatile Transport.Receiver<Packet> receiver =
        (sender, packet) -> deliveries.add(new Delivery(sender, packet));
    private final MeterRegistry metrics = new SimpleMeterRegistry();

    Peer(Credentials credentials) throws IOException {
      transport =
          new Transport<>(CODEC, credentials, scheduler, TestNetwork.this, settings, faults);
      transport.registerMetrics(metrics);
      transport.start((sender, packet) -> receiver.receive(sender, packet));
    }

    void sendPacket(int peer, int sequence) {
      scheduler.execute(() -> transport.send(peer, new Packet(sequence, new byte[0])));
    }

    Delivery takeDelivery() throws InterruptedException {
      Delivery delivery = deliveries.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      assertThat(delivery).as("delivery within the timeout").isNotNull();
      return delivery;
    }

    void expectPacket(int sender, int sequence) throws InterruptedException {
      Delivery delivery = takeDelivery();
      assertThat(delivery.sender()).isEqualTo(sender);
      assertThat(delivery.packet().sequence()).isEqualTo(sequence);
    }

    double getMetric(String name) {
      return metrics
          .get(TransportMetrics.PREFIX + name)
          .meter()
          .measure()
          .iterator()
          .next()
          .getValue();
    }
  }

  Credentials issueCredentials(int number) {
    return authority.issueCredentials(number, List.of());
  }

  Peer startDialOnlyPeer(Credentials credentials) throws IOException {
    Peer peer = new Peer(credentials);
    peers.add(peer);
    return peer;
  }

  Peer startPeer(int number) throws IOException {
    Peer peer = startDialOnlyPeer(issueCredentials(number));
    addresses.put(
        number, peer.transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    return peer;
  }

  /** Opens a TLS socket that is authenticated as {@code sender}. */
  Socket connectSocket(int sender, int recipient) throws IOException {
    Socket socket =
        Tls.createContext(issueCredentials(sender), Certificates.ANY_PEER)
            .getSocketFactory()
            .createSocket();
    socket.setSoTimeout(TIMEOUT_SECONDS * 1000);
    socket.connect(addresses.get(recipient));
    return socket;
  }

  /** Opens a TCP connection from a second loopback address, and starts no TLS handshake. */
  Socket connectFromOtherAddress(int recipient) throws IOException {
    Socket socket = new Socket();
    socket.bind(new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), 0));
    socket.connect(addresses.get(recipient));
    return socket;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left to meet the condition").isPositive();
      Thread.sleep(10);
    }
  }

  @Override
  public List<Integer> getReplicas() {
    return List.of();
  }

  @Override
  public Optional<Endpoint> findAddress(int peer) {
    return Optional.ofNullable(addresses.get(peer))
        .map(address -> Endpoint.createLoopback(address.getPort()));
  }

  @Override
  public CompletableFuture<Authorization> authorizePeer(int peer, String keyFingerprint) {
    lookedUpPeers.add(peer);
    if (pendingPeers.contains(peer)) {
      return new CompletableFuture<>();
    }
    return CompletableFuture.completedFuture(
        revokedPeers.contains(peer)
            ? Authorization.REVOKED
            : Authorization.of(homes.contains(peer) ? PeerKind.HOME : PeerKind.OPERATOR));
  }

  @Override
  public long getKeyVersion() {
    onKeyVersionRead.run();
    return revokedPeers.size();
  }

  @Override
  public void close() {
    peers.forEach(peer -> peer.transport.close());
  }
}
