package org.treeplan.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.runtime.FatalErrors;
import org.treeplan.protocol.runtime.HostRefusal;
import org.treeplan.protocol.runtime.Peers;

/**
 * One TLS connection. After the TLS handshake each side checks the other in its {@link
 * PeerDirectory} and then sends HELLO and its {@link PeerInfo}. Messages flow once these have been
 * both sent and received, so a refused attempt loses no queued message.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive at exceptionCaught.
final class Connection extends SimpleChannelInboundHandler<ByteBuf>
    implements FrameReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_SILENT_INTERVALS = 3;

  private final TransportContext context;
  private final Channel channel;
  private final IntFunction<RemoteLink> links;
  private final OptionalInt dialedPeer;
  private final FrameReader reader;
  private final ReadRateLimiter rateLimiter;
  private final Deque<ByteBuf> delayedFrames = new ArrayDeque<>(0);

  private int peer;
  private String keyFingerprint = "";

  /** An unauthorized peer has the stricter limits. */
  private PeerKind kind = PeerKind.HOME;

  /** The {@link PeerDirectory#getKeyVersion} of the last lookup of the peer's key. */
  private long keyVersion;

  private boolean hasLookupFailed;
  private boolean isHelloSent;
  private boolean isHelloReceived;
  private @Nullable PeerInfo peerInfo;
  private boolean isOutputShutDown;
  private boolean isClosed;
  private boolean isCancelled;
  private long openedNanos;
  private long lastInputNanos;
  private int silentIntervalCount;
  private int idleIntervalCount;

  Connection(
      TransportContext context,
      Channel channel,
      IntFunction<RemoteLink> links,
      OptionalInt dialedPeer) {
    super(ByteBuf.class);
    this.context = context;
    this.channel = channel;
    this.links = links;
    this.dialedPeer = dialedPeer;
    rateLimiter = new ReadRateLimiter(context, channel.config());
    reader = new FrameReader(() -> context.getInputBudget(kind), this);
  }

  boolean isOutbound() {
    return dialedPeer.isPresent();
  }

  /** Stays true after the connection closes. */
  boolean hasOpened() {
    return isHelloSent && peerInfo != null;
  }

  PeerInfo getPeerInfo() {
    return Objects.requireNonNull(peerInfo);
  }

  PeerKind getKind() {
    return kind;
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  /** Returns empty once this connection is closed, and on a platform without that information. */
  Optional<EpollTcpInfo> readTcpInfo() {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? Optional.of(socket.tcpInfo())
        : Optional.empty();
  }

  /** Returns whether an injected delay still keeps output from the socket. */
  boolean hasDelayedFrames() {
    return !delayedFrames.isEmpty();
  }

  boolean hasInputSinceOpeningOf(Connection other) {
    return lastInputNanos - other.openedNanos > 0;
  }

  /** Writes and releases {@code frames}. */
  void writeFrames(ByteBuf frames) {
    idleIntervalCount = 0;
    context.metrics().sentBytes.add(frames.readableBytes());
    // A follower may apply a revocation only at the read barrier of the query that it now answers.
    reauthorizeIfStale();
    long delayNanos = isClosed ? LinkFaults.DROP : context.faults().getDelayNanos(peer);
    if (delayNanos == 0) {
      channel.writeAndFlush(frames, channel.voidPromise());
    } else if (delayNanos == LinkFaults.DROP) {
      frames.release();
    } else {
      // A stream keeps its order under a varying delay.
      delayedFrames.add(frames);
      context.scheduler().schedule(delayNanos, () -> channel.writeAndFlush(delayedFrames.remove()));
    }
  }

  /** Closes without loss: input is read until the peer closes. */
  void sendGoAway() {
    writeControlFrame(Frames.GO_AWAY);
    shutDownOutput();
  }

  /** Closes a connection that this node no longer needs, which is no refusal by the peer. */
  void cancel() {
    isCancelled = true;
    close();
  }

  void close() {
    isClosed = true;
    shutDownOutput();
    channel.close();
  }

  /** Called once per keepalive interval. */
  void checkLiveness() {
    int intervalCount =
        (hasOpened() && Peers.isHost(peer))
                || (Peers.isHost(context.localPeer()) && (hasOpened() || isOutbound()))
            ? TransportSettings.HOST_INTERVAL_FACTOR
            : 1;
    if (++silentIntervalCount > MAX_SILENT_INTERVALS * intervalCount) {
      context.metrics().silentConnections.increment();
      close();
    } else if (hasOpened() && !isOutputShutDown) {
      if (++idleIntervalCount >= intervalCount) {
        // Thousands of keepalives in one loop turn would delay a poll.
        context
            .scheduler()
            .schedule(
                ThreadLocalRandom.current()
                    .nextLong(context.settings().keepaliveInterval().toNanos()),
                this::sendKeepalive);
      }
      if (hasLookupFailed) {
        checkAuthorization();
      }
      reauthorizeIfStale();
    }
  }

  /** Checks the peer's key again if a key has been revoked since the last check. */
  void reauthorizeIfStale() {
    if (isHelloSent && !isClosed && keyVersion != context.directory().getKeyVersion()) {
      checkAuthorization();
    }
  }

  /**
   * Checks the peer's key again if {@code isSuspect} accepts its fingerprint, even during a lookup.
   */
  void reauthorizeKey(Predicate<String> isSuspect) {
    if (!isClosed && isSuspect.test(keyFingerprint)) {
      checkAuthorization();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext handlerContext, Object event)
      throws SSLPeerUnverifiedException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      authorizePeer(PeerIdentity.read(channel.pipeline().get(SslHandler.class)));
    }
  }

  /** Must be called once, after the TLS handshake. */
  void authorizePeer(PeerIdentity identity) {
    // A later replica may have taken over the address, and can tell a client the current ones.
    boolean acceptsAnyReplica =
        !Peers.isReplica(context.localPeer())
            && isOutbound()
            && Peers.isReplica(dialedPeer.getAsInt());
    peer =
        acceptsAnyReplica && Peers.isReplica(identity.peer())
            ? dialedPeer.getAsInt()
            : identity.peer();
    keyFingerprint = identity.keyFingerprint();
    if (dialedPeer.orElse(peer) == peer) {
      checkAuthorization();
    } else {
      refusePeer("expected peer " + dialedPeer.getAsInt() + ", but peer " + peer + " answered");
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext handlerContext, ByteBuf input) {
    reauthorizeIfStale();
    if (!isClosed) {
      int byteCount = input.readableBytes();
      silentIntervalCount = 0;
      lastInputNanos = System.nanoTime();
      context.metrics().receivedBytes.add(byteCount);
      reader.readFrames(input);
      rateLimiter.recordRead(
          byteCount, lastInputNanos, context.settings().getLimits(kind).framesPerSecond());
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    if (hasOpened() && isWritable()) {
      links.apply(peer).scheduleFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext handlerContext) {
    if (isOutbound()
        && isHelloSent
        && !isHelloReceived
        && !isCancelled
        && context.refusal().get() == null
        && !context.scheduler().isClosed()) {
      context
          .log()
          .logWarning(
              "Peer {} did not admit this node; if this persists, this node's key is not enrolled, or the peer is full",
              peer);
    }
    close();
    reader.releaseBuffer();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    FatalErrors.haltIfFatal(cause);
    if (cause instanceof IOException) {
      LOG.debug("Lost the connection with {}", channel.remoteAddress(), cause);
      close();
    } else {
      refusePeer(cause.toString());
    }
  }

  @Override
  public void onControlFrame(int header) {
    rateLimiter.recordFrame();
    if (header == Frames.REVOKED && isOutbound()) {
      recordRefusal(HostRefusal.REVOKED);
      close();
    } else if (!isHelloReceived) {
      if (header != Frames.HELLO) {
        Frames.findWireVersion(header).ifPresent(this::onOtherWireVersion);
        throw new CorruptedFrameException(
            "expected HELLO %08x of wire version %d, but received %08x"
                .formatted(Frames.HELLO, Frames.VERSION, header));
      }
      isHelloReceived = true;
    } else if (peerInfo == null) {
      throw new CorruptedFrameException(
          "expected PeerInfo, but received control frame %08x".formatted(header));
    } else if (header == Frames.GO_AWAY) {
      closeAfterDelayedFrames();
    } else if (header != Frames.KEEPALIVE) {
      throw new CorruptedFrameException("unknown control frame %08x".formatted(header));
    }
  }

  @Override
  public void onMessageHeader(int length) {

    boolean isPeerInfo = isHelloReceived && peerInfo == null && length <= PeerInfo.MAX_BYTES;
    if (!hasOpened() && !isPeerInfo) {

      throw new CorruptedFrameException("received a message before the HELLO exchange");
    }
    int maxLength = context.settings().getLimits(kind).maxMessageBytes();
    if (length > maxLength) {
      throw new TooLongFrameException(
          "message length " + length + " exceeds " + maxLength + " bytes");
    }
    rateLimiter.recordFrame();
  }

  @Override
  public void onMessage(ByteBuffer body) {

    if (peerInfo == null) {
      peerInfo = PeerInfo.decode(body);
      openIfReady();
    } else if (!isClosed) {

      context.receiver().receive(peer, body);
    }
  }

  @Override
  public void onMessageSkipped(int length) {
    context.metrics().droppedMessages.increment();
    context
        .log()
        .logWarning(
            "Dropped a message of {} bytes from peer {}: the input buffer is full; the peer is slow, or -Xmx is too low",
            length,
            peer);
  }

  private void onOtherWireVersion(int version) {
    context.versions().recordRefusal(peer, version, System.nanoTime());
    if (isOutbound()) {
      recordRefusal(HostRefusal.INCOMPATIBLE);
    } else if (!isHelloSent) {
      // The peer must learn this node's version, although the lookup of its key is still pending.
      writeControlFrame(Frames.HELLO);
    }
  }

  private void recordRefusal(HostRefusal refusal) {
    if (Peers.isHost(context.localPeer()) && context.refusal().getAndSet(refusal) != refusal) {
      LOG.error("Peer {} refused this host: {}", peer, refusal.getMessage());
    }
  }

  /** Frames under an injected delay count as in flight, so the close must not overtake them. */
  private void closeAfterDelayedFrames() {
    long delayNanos = context.faults().getDelayNanos(peer);
    if (delayNanos == 0 || delayNanos == LinkFaults.DROP) {
      close();
    } else {
      shutDownOutput();
      context.scheduler().schedule(delayNanos, this::close);
    }
  }

  private void sendKeepalive() {
    if (!isOutputShutDown) {
      writeControlFrame(Frames.KEEPALIVE);
    }
  }

  private void checkAuthorization() {
    keyVersion = context.directory().getKeyVersion();
    hasLookupFailed = false;
    context
        .directory()
        .authorizePeer(peer, keyFingerprint)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                onAuthorizationResult(result);
              } else if (isHelloSent) {
                hasLookupFailed = true;
              } else {
                refusePeer("the ledger did not confirm the key of peer " + peer);
              }
            },
            context.scheduler()::executeInLoop);
  }

  private void onAuthorizationResult(Authorization result) {
    if (result.isRevoked()) {
      writeControlFrame(Frames.REVOKED);
      refusePeer("the key of peer " + peer + " is revoked");
    } else if (result.kind().isEmpty()) {
      refusePeer("peer " + peer + " is not enrolled, or the ledger is still starting");
    } else if (!isHelloSent
        && Peers.isHost(peer)
        && context.metrics().connectedHosts.get() >= context.settings().maxHostCount()) {
      refusePeer(
          "this process has its maximum of "
              + context.settings().maxHostCount()
              + " hosts; raise its file descriptor limit or add a gateway");
    } else if (!isHelloSent && !isClosed && channel.isActive()) {
      kind = result.kind().get();
      if (Peers.isHost(peer)) {
        context.metrics().connectedHosts.incrementAndGet();
        channel
            .closeFuture()
            .addListener(closed -> context.metrics().connectedHosts.decrementAndGet());
      }
      isHelloSent = true;
      writeFrames(PeerInfo.LOCAL.writeHello(channel.alloc().ioBuffer()));
      openIfReady();
    }
  }

  private void openIfReady() {
    if (hasOpened() && !isClosed) {
      openedNanos = System.nanoTime();
      context.refusal().set(null);
      context.metrics().openedConnections.increment();
      links.apply(peer).addConnection(this);
    }
  }

  private void refusePeer(String reason) {
    if (!isClosed) {
      context.recordRefusal(channel, reason);
      close();
    }
  }

  private void shutDownOutput() {
    if (!isOutputShutDown && hasOpened()) {
      links.apply(peer).removeConnection(this);
    }
    isOutputShutDown = true;
  }

  private void writeControlFrame(int header) {
    writeFrames(channel.alloc().ioBuffer(Frames.HEADER_BYTES).writeInt(header));
  }
}
