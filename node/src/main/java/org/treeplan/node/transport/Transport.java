package org.treeplan.node.transport;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.runtime.HeapBudget;
import org.treeplan.node.tls.Credentials;
import org.treeplan.protocol.runtime.HostRefusal;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.SoftwareReport;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.UnknownValueException;
import org.treeplan.protocol.schema.WireWriter;

/**
 * The {@link Network} over mutual TLS. It owns the node's event loop: {@link #send} and the
 * receiver run there, and the other methods are called from any other thread.
 *
 * @param <M> the message type. A frame cannot be empty, which a sealed interface guarantees
 */
public final class Transport<M> implements Network<M>, AutoCloseable {
  /** Handles a message from the authenticated {@code peer}. */
  @FunctionalInterface
  public interface Receiver<M> {
    void receive(int peer, M message);
  }

  /** A {@link Receiver} that also gets the encoded length. */
  @FunctionalInterface
  interface LengthReceiver<M> {
    void receive(int peer, M message, int byteCount);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

  /** The transports on one thread share these buffers, which thus stay in the cache. */
  private static final ThreadLocal<WireWriter> WRITERS = ThreadLocal.withInitial(WireWriter::new);

  /** A home that is the root sends megabytes once per round. */
  private static final long MAX_RETAINED_WRITER_BYTES = HeapBudget.getBytes() / 64;

  private static final int INPUT_ARRAY_BYTES = 16 << 10;
  private static final ThreadLocal<byte[]> INPUT_ARRAYS =
      ThreadLocal.withInitial(() -> new byte[INPUT_ARRAY_BYTES]);

  private final IntObjectMap<RemoteLink> links = new IntObjectHashMap<>();
  private final Codec<M> codec;
  private final TransportContext context;
  private final Connector connector;
  private final LocalLink localLink;
  private final Credentials credentials;
  private final SslContext clientTls;

  /** This transport and those of {@link #createSibling}. */
  private final List<Transport<M>> family = new ArrayList<>(List.of(this));

  private @Nullable LengthReceiver<M> receiver;
  private @Nullable Listener listener;
  private IntFunction<Transport<M>> transportsByPeer = peer -> this;
  private IntConsumer disconnectListener = peer -> {};
  private volatile UnaryOperator<M> outputFault = UnaryOperator.identity();
  private ObjIntConsumer<M> sendObserver = (message, bytes) -> {};

  public Transport(
      Codec<M> codec,
      Credentials credentials,
      EventLoopScheduler scheduler,
      PeerDirectory directory,
      TransportSettings settings,
      LinkFaults faults)
      throws IOException {
    this.codec = codec;
    context =
        new TransportContext(
            credentials.getPeer(),
            scheduler,
            directory,
            settings,
            faults,
            new TransportMetrics(),
            new ThrottledLog(LOG),
            new PeerVersions(),
            new AtomicReference<@Nullable HostRefusal>(),
            new InputBudget(settings.bufferBytes()),
            new InputBudget(settings.bufferBytes()),
            new ByteBudget(settings.bufferBytes()),
            this::deliverMessage);
    this.credentials = credentials;
    clientTls = Connector.createClientTls(credentials);
    connector = new Connector(context, clientTls, this::getLink);
    localLink = new LocalLink(context);
  }

  private Transport(Transport<M> parent, EventLoopScheduler loop, int loopCount) {
    codec = parent.codec;
    context = parent.context.createSibling(loop, loopCount, this::deliverMessage);
    credentials = parent.credentials;
    clientTls = parent.clientTls;
    connector = new Connector(context, clientTls, this::getLink);
    localLink = new LocalLink(context);
  }

  /**
   * Returns a transport of the same node for other peers, on one of {@code loopCount} further
   * loops. It shares the metrics, the software versions and the limit on hosts.
   */
  Transport<M> createSibling(EventLoopScheduler loop, int loopCount) {
    Transport<M> sibling = new Transport<>(this, loop, loopCount);
    family.add(sibling);
    return sibling;
  }

  /** Lets the siblings of {@code getSibling} serve the peers of {@code includesPeer} that dial. */
  void routeConnections(IntPredicate includesPeer, IntFunction<Transport<M>> getSibling) {
    IntFunction<Transport<M>> previous = transportsByPeer;
    transportsByPeer = peer -> (includesPeer.test(peer) ? getSibling : previous).apply(peer);
  }

  void reauthorizeKeys(Predicate<String> isSuspect) {
    connector.getConnections().forEach(connection -> connection.reauthorizeKey(isSuspect));
  }

  Optional<Connection> findConnection(int peer) {
    return Optional.ofNullable(links.get(peer)).flatMap(RemoteLink::findConnection);
  }

  TransportMetrics getMetrics() {
    return context.metrics();
  }

  EventLoopScheduler getScheduler() {
    return context.scheduler();
  }

  public void registerMetrics(MeterRegistry registry) {
    context.metrics().registerCounters(registry);
    Gauge.builder(
            TransportMetrics.PREFIX + "connections",
            family,
            all -> all.stream().mapToInt(each -> each.connector.getConnections().size()).sum())
        .description("Open connections")
        .register(registry);
    Gauge.builder(
            TransportMetrics.PREFIX + "queued.bytes",
            family,
            all -> all.stream().mapToLong(each -> each.context.outputBudget().getUsedBytes()).sum())
        .description("Bytes queued for sending")
        .register(registry);
  }

  /**
   * Returns the bytes sent and received so far, without TLS overhead. Other threads may see an
   * older value.
   */
  public long getTransferredBytes() {
    return context.metrics().sentBytes.sum() + context.metrics().receivedBytes.sum();
  }

  /** Like {@link #getTransferredBytes}, for the messages. */
  public long getTransferredMessageCount() {
    return context.metrics().sentMessages.sum() + context.metrics().receivedMessages.sum();
  }

  /** Reports each sent message with its encoded length. Call it before {@link #start}. */
  public void setSendObserver(ObjIntConsumer<M> observer) {
    sendObserver = observer;
  }

  /** Passes every message through {@code damage} before it is sent. Thread-safe. */
  public void injectOutputFault(UnaryOperator<M> damage) {
    outputFault = damage;
  }

  /** Reports each peer whose last connection has closed, or that could not be dialed. */
  public void setDisconnectListener(IntConsumer listener) {
    disconnectListener = listener;
  }

  @Override
  public void disconnect(int peer) {
    Optional.ofNullable(links.get(peer)).ifPresent(RemoteLink::disconnect);
  }

  /**
   * Checks the keys of all connected peers, if the directory's key version has changed. Call it on
   * the loop.
   */
  public void reauthorizePeers() {
    connector.getConnections().forEach(Connection::reauthorizeIfStale);
  }

  /** Sets the receiver and starts keepalives. Call it once, before sending or listening. */
  public void start(Receiver<M> receiver) {
    startWithLengths((peer, message, byteCount) -> receiver.receive(peer, message));
  }

  void startWithLengths(LengthReceiver<M> receiver) {
    this.receiver = receiver;
    context.scheduler().execute(this::maintainLinks);
  }

  /** Accepts connections and returns the bound address. A host does not call this. */
  public InetSocketAddress listen(InetSocketAddress address) throws IOException {
    return listen(address, 1);
  }

  /** Like {@link #listen(InetSocketAddress)}, for a node that many peers may dial at once. */
  public InetSocketAddress listen(InetSocketAddress address, int handshakeThreadCount)
      throws IOException {
    listener =
        new Listener(
            context,
            credentials,
            handshakeThreadCount,
            peer -> transportsByPeer.apply(peer).connector);
    return listener.bind(address);
  }

  /** Lets accepted connections wait, at no cost in CPU, while their peers could not be admitted. */
  public void pauseHandshakes(boolean isPaused) {
    Objects.requireNonNull(listener).setPaused(isPaused);
  }

  /**
   * Returns the software version that {@code peer} reported, while it is connected. Thread-safe.
   */
  public Optional<String> findPeerVersion(int peer) {
    return context.versions().findVersion(peer);
  }

  @Override
  public Optional<SoftwareReport> createSoftwareReport() {
    return Optional.of(context.versions().createReport(System.nanoTime()));
  }

  @Override
  public Optional<HostRefusal> findRefusal() {
    return Optional.ofNullable(context.refusal().get());
  }

  @Override
  public void send(int peer, M message) {
    WireWriter writer = writeMessage(message);
    sendObserver.accept(message, writer.getLength());
    sendBody(peer, writer.getArray(), writer.getLength());
  }

  /** Thread-safe. */
  byte[] encodeMessage(M message) {
    WireWriter writer = writeMessage(message);
    return Arrays.copyOf(writer.getArray(), writer.getLength());
  }

  private WireWriter writeMessage(M message) {
    WireWriter writer = WRITERS.get();
    codec.write(writer, outputFault.apply(message));
    if (writer.getArray().length > MAX_RETAINED_WRITER_BYTES) {
      WRITERS.remove();
    }
    return writer;
  }

  /** Sends the encoded message in the first {@code length} bytes of {@code body}. */
  void sendBody(int peer, byte[] body, int length) {
    if (length > Frames.MAX_MESSAGE_BYTES) {
      context.metrics().droppedMessages.increment();
      LOG.error(
          "Dropped a message of {} bytes to peer {}: the limit is {} bytes",
          length,
          peer,
          Frames.MAX_MESSAGE_BYTES);
    } else if (peer == context.localPeer()) {
      localLink.sendMessage(body, length);
    } else {
      getLink(peer).sendMessage(body, length);
    }
  }

  @Override
  public List<Integer> getReplicas() {
    return context.directory().getReplicas();
  }

  @Override
  public List<Integer> getGateways() {
    return context.directory().getGateways();
  }

  /** Closes the connections and the scheduler, and discards queued messages. */
  @Override
  public void close() {
    Optional.ofNullable(listener).ifPresent(Listener::close);
    context
        .scheduler()
        .closeAfter(
            () -> {
              connector.getConnections().forEach(Connection::close);
              localLink.queue.clear();
              links.values().forEach(RemoteLink::disconnect);
            });
  }

  private RemoteLink getLink(int peer) {
    RemoteLink link = links.get(peer);
    if (link == null) {
      link = new RemoteLink(context, connector, peer, () -> disconnectListener.accept(peer));
      links.put(peer, link);
    }
    return link;
  }

  /**
   * A malformed body throws, which closes its connection. An unknown value or a receiver's failure
   * does not.
   */
  private void deliverMessage(int peer, ByteBuffer body) {
    int length = body.remaining();
    byte[] bytes = length <= INPUT_ARRAY_BYTES ? INPUT_ARRAYS.get() : new byte[length];
    body.get(bytes, 0, length);
    M message;
    try {
      message = codec.decode(bytes, 0, length);
    } catch (UnknownValueException e) {
      context.metrics().countUnknownMessage(e.getKind());
      context.log().logWarning("Dropped a message from peer {}: {}", peer, e.toString());
      return;
    }
    context.metrics().receivedMessages.increment();
    try {
      Objects.requireNonNull(receiver).receive(peer, message, length);
    } catch (RuntimeException e) {
      LOG.error("Failed to handle a {} from peer {}", message.getClass().getSimpleName(), peer, e);
    }
  }

  private void maintainLinks() {
    context
        .scheduler()
        .schedule(context.settings().keepaliveInterval().toNanos(), this::maintainLinks);
    connector.getConnections().forEach(Connection::checkLiveness);
    for (RemoteLink link : List.copyOf(links.values())) {
      link.flushQueue();
      link.removeDuplicateConnection();
      if (link.isUnused()) {
        links.remove(link.getPeer());
      }
    }
  }
}
