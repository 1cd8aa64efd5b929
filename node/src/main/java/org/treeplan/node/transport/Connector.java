package org.treeplan.node.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.crypto.NativeProvider;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;
import org.treeplan.protocol.runtime.Peers;

/**
 * Dials mutual TLS connections and adopts accepted ones, with epoll and BoringSSL where they are
 * available.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Every failure closes the channel, which is observed.
final class Connector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  /** A host may wait in the queue of a gateway, and decides itself when to try another. */
  private static final int HOST_HANDSHAKE_TIMEOUT_MILLIS = 60_000;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  /** DNS lookups block, so they run outside the event loop. */
  private static final Executor RESOLVER =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("treeplan-resolver", true));

  private final TransportContext context;
  private final IntFunction<RemoteLink> links;
  private final SslContext clientTls;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  Connector(TransportContext context, SslContext clientTls, IntFunction<RemoteLink> links) {
    this.context = context;
    this.links = links;
    this.clientTls = clientTls;
  }

  static SslContext createClientTls(Credentials credentials) throws SSLException {
    return buildTlsContext(
        SslContextBuilder.forClient().keyManager(Tls.createKeyManager(credentials)), credentials);
  }

  EventLoop getEventLoop() {
    return context.scheduler().getEventLoop();
  }

  /** Returns a live view that includes outbound connections in their handshake. */
  Set<Connection> getConnections() {
    return connections;
  }

  /** Serves an inbound {@code channel} that has finished its handshake, and is on this loop. */
  void adoptChannel(Channel channel, PeerIdentity identity) {
    Connection connection = addConnection(channel, OptionalInt.empty());
    if (context.scheduler().isClosed()) {
      connection.close();
    } else {
      connection.authorizePeer(identity);
    }
  }

  /** Ends in a call to {@link RemoteLink#addConnection} or to {@link Dial#reportFailure}. */
  void dialPeer(Dial dial, Endpoint endpoint) {
    CompletableFuture.supplyAsync(endpoint::toSocketAddress, RESOLVER)
        .whenCompleteAsync(
            (address, failure) -> {
              if (failure != null || address.isUnresolved()) {
                dial.reportFailure(Dial.Failure.UNREACHABLE);
              } else {
                connectChannel(dial, address);
              }
            },
            context.scheduler());
  }

  private void connectChannel(Dial dial, InetSocketAddress address) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(context.scheduler().getEventLoop())
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    dial.setCloser(connecting.channel()::close);
    // TLS is added after the TCP handshake, so dialing a stopped peer allocates no TLS engine.
    connecting.addListener(
        result -> {
          if (result.isSuccess()) {
            initializeOutbound(connecting.channel(), dial);
          } else {
            dial.reportFailure(Dial.Failure.UNREACHABLE);
          }
        });
  }

  private void initializeOutbound(Channel channel, Dial dial) {
    configureChannel(channel);
    SslHandler tls = clientTls.newHandler(channel.alloc());
    if (Peers.isHost(context.localPeer())) {
      tls.setHandshakeTimeoutMillis(HOST_HANDSHAKE_TIMEOUT_MILLIS);
    }
    channel.pipeline().addLast(tls);
    Connection connection = addConnection(channel, OptionalInt.of(dial.getPeer()));
    dial.setCloser(connection::cancel);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              if (!connection.hasOpened()) {
                connection.close();
                dial.reportFailure(Dial.Failure.REJECTED);
              }
            });
  }

  private Connection addConnection(Channel channel, OptionalInt dialedPeer) {
    Connection connection = new Connection(context, channel, links, dialedPeer);
    connections.add(connection);
    channel.closeFuture().addListener(closed -> connections.remove(connection));

    channel.pipeline().addLast(connection);
    return connection;
  }

  static void configureChannel(Channel channel) {
    channel.config().setAllocator(SendQueue.ALLOCATOR).setWriteBufferWaterMark(WATER_MARK);
  }

  static SslContext buildTlsContext(SslContextBuilder builder, Credentials credentials)
      throws SSLException {
    int localPeer = credentials.getPeer();
    return builder
        .protocols(Tls.PROTOCOL)
        // Compressing a certificate of 500 bytes takes 0.1 ms and saves almost none.
        .option(
            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
            OpenSslCertificateCompressionConfig.newBuilder().build())
        .option(OpenSslContextOption.USE_TASKS, false)
        .endpointIdentificationAlgorithm(null) // Connection checks the peer number instead.
        .trustManager(
            Tls.createTrustManager(
                credentials.authority(),
                peer -> peer != localPeer,
                NativeProvider.getSignatureProvider()))
        .build();
  }
}
