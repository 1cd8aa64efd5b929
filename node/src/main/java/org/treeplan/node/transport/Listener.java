package org.treeplan.node.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;
import org.treeplan.node.tls.Credentials;

/**
 * Accepts connections and runs their TLS handshakes on threads of its own, so that a burst of them
 * stalls no established connection. Each then moves to the loop that serves its peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
final class Listener implements AutoCloseable {
  /** Beyond those of hosts: handshakes, peers whose key is being looked up, and the operator's. */
  static final int MAX_EXTRA_CONNECTIONS = HandshakeQueue.MAX_HANDSHAKE_COUNT + 256;

  private final TransportContext context;
  private final IntFunction<Connector> connectorsByPeer;
  private final SslContext serverTls;
  private final HandshakeQueue handshakes;
  private final EventLoopGroup acceptLoop;
  private final EventLoopGroup handshakeLoops;

  Listener(
      TransportContext context,
      Credentials credentials,
      int threadCount,
      IntFunction<Connector> connectorsByPeer)
      throws SSLException {
    this.context = context;
    this.connectorsByPeer = connectorsByPeer;
    serverTls =
        Connector.buildTlsContext(
            SslContextBuilder.forServer(credentials.privateKey(), credentials.certificate())
                .clientAuth(ClientAuth.REQUIRE),
            credentials);
    handshakes =
        new HandshakeQueue(
            context.metrics(),
            context.settings().maxHostCount(),
            threadCount,
            this::startHandshake);
    acceptLoop = createLoops(1, "treeplan-accept");
    handshakeLoops = createLoops(threadCount, "treeplan-handshake");
  }

  InetSocketAddress bind(InetSocketAddress address) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptLoop, handshakeLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new AcceptLimiter((long) context.settings().maxHostCount() + MAX_EXTRA_CONNECTIONS))
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Connector.configureChannel(channel);
                    handshakes.addChannel(channel);
                  }
                })
            .bind(new InetSocketAddress(address.getHostString(), address.getPort()))
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause()),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  void setPaused(boolean isPaused) {
    handshakes.setPaused(isPaused);
  }

  /** Closes the port, and the connections whose handshake has not finished. */
  @Override
  public void close() {
    for (EventLoopGroup loops : new EventLoopGroup[] {acceptLoop, handshakeLoops}) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  private Future<Void> startHandshake(Channel channel) {
    Promise<Void> completion = channel.eventLoop().newPromise();
    channel
        .eventLoop()
        .execute(
            () -> {
              if (channel.isOpen()) {
                SslHandler tls = serverTls.newHandler(channel.alloc());
                tls.handshakeFuture().addListener(result -> completion.setSuccess(null));
                channel.pipeline().addLast(tls, new Handover(context, connectorsByPeer));
                channel.config().setAutoRead(true);
              } else {
                completion.setSuccess(null);
              }
            });
    return completion;
  }

  private static EventLoopGroup createLoops(int threadCount, String name) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        EventLoopScheduler.createIoHandlerFactory());
  }
}
