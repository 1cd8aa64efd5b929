package org.treeplan.node.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.crypto.NativeProvider;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Tls;

/** Accepts and dials mutual TLS connections, with epoll and BoringSSL where they are available. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Every failure closes the channel, which is observed.
final class Connector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  /** DNS lookups block, so they run outside the event loop. */
  private static final Executor RESOLVER =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("treeplan-resolver", true));

  /** Signs and verifies for inbound handshakes, so that a burst of them does not stall the loop. */
  private static final Executor HANDSHAKE_EXECUTOR =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          new DefaultThreadFactory("treeplan-handshake", true));

  private final TransportContext context;
  private final IntFunction<RemoteLink> links;
  private final SslContext clientTls;
  private final Credentials credentials;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

  Connector(TransportContext context, Credentials credentials, IntFunction<RemoteLink> links)
      throws SSLException {
    this.context = context;
    this.links = links;
    clientTls =
        buildTlsContext(
            SslContextBuilder.forClient().keyManager(Tls.createKeyManager(credentials)),
            credentials);
    this.credentials = credentials;
  }

  /** Returns a live view that includes connections in their handshake. */
  Set<Connection> getConnections() {
    return connections;
  }

  InetSocketAddress listen(InetSocketAddress address) throws IOException {
    SslContext serverTls =
        buildTlsContext(
            SslContextBuilder.forServer(credentials.privateKey(), credentials.certificate())
                .clientAuth(ClientAuth.REQUIRE),
            credentials);
    HandshakeQueue handshakes =
        new HandshakeQueue(context, channel -> initializeInbound(channel, serverTls));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(context.scheduler().getEventLoop())
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(handshakes::addChannel))
            .bind(resolveAddress(address))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause()),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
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
    Connection connection =
        addConnection(
            channel, clientTls.newHandler(channel.alloc()), OptionalInt.of(dial.getPeer()));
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

  private Future<Channel> initializeInbound(Channel channel, SslContext serverTls) {
    SslHandler tls = serverTls.newHandler(channel.alloc(), HANDSHAKE_EXECUTOR);
    addConnection(channel, tls, OptionalInt.empty());
    return tls.handshakeFuture();
  }

  private Connection addConnection(Channel channel, SslHandler tls, OptionalInt dialedPeer) {
    Connection connection = new Connection(context, channel, links, dialedPeer);
    connections.add(connection);
    channel.closeFuture().addListener(closed -> connections.remove(connection));
    channel.config().setAllocator(SendQueue.ALLOCATOR).setWriteBufferWaterMark(WATER_MARK);
    channel.pipeline().addLast(tls, connection);
    return connection;
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  private static InetSocketAddress resolveAddress(InetSocketAddress address) {
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }

  private static SslContext buildTlsContext(SslContextBuilder builder, Credentials credentials)
      throws SSLException {
    int localPeer = credentials.getPeer();
    return builder
        .protocols(Tls.PROTOCOL)
        .endpointIdentificationAlgorithm(null) // Connection checks the peer number instead.
        .trustManager(
            Tls.createTrustManager(
                credentials.authority(),
                peer -> peer != localPeer,
                NativeProvider.getSignatureProvider()))
        .build();
  }
}
