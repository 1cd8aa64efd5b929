package org.treeplan.testkit.benchmark;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;

/**
 * Sends many GET requests to hosts. Unlike the JDK's client, it needs four threads and little CPU,
 * which it shares with the hosts under test (journal/0049-selection-fetch.md).
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A failed write closes the channel, which is observed.
final class LoadClient implements AutoCloseable {
  private static final int THREAD_COUNT = 4;
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int READ_TIMEOUT_SECONDS = 60;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(THREAD_COUNT, NioIoHandler.newFactory());
  private final SslContext tls;

  LoadClient(Path authorityFile) throws IOException {
    tls =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm(
                null) // The trust manager accepts only the cluster's peers.
            .trustManager(
                Tls.createTrustManager(Pem.readCertificate(authorityFile), Certificates.ANY_PEER))
            .build();
  }

  /** Returns the response bodies by path. Fails on any status other than 200, without a retry. */
  CompletableFuture<Map<String, byte[]>> fetchPaths(
      ProcessEntry host, List<String> paths, int connectionCount) {
    Queue<String> pendingPaths = new ConcurrentLinkedQueue<>(paths);
    Map<String, byte[]> bodies = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            Stream.generate(() -> new RequestLoop(host, pendingPaths, bodies).openConnection())
                .limit(Math.min(connectionCount, paths.size()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> bodies);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** One connection, with one request in flight until {@code pendingPaths} is empty. */
  private final class RequestLoop extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final URI url;
    private final String authorization;
    private final Queue<String> pendingPaths;
    private final Map<String, byte[]> bodies;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    private @Nullable String path;

    RequestLoop(ProcessEntry host, Queue<String> pendingPaths, Map<String, byte[]> bodies) {
      url = URI.create(host.url());
      authorization = "Bearer " + host.token();
      this.pendingPaths = pendingPaths;
      this.bodies = bodies;
    }

    CompletableFuture<?> openConnection() {
      new Bootstrap()
          .group(loops)
          .channel(NioSocketChannel.class)
          .handler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                  channel
                      .pipeline()
                      .addLast(
                          tls.newHandler(channel.alloc()),
                          new ReadTimeoutHandler(READ_TIMEOUT_SECONDS),
                          new HttpClientCodec(),
                          new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                          RequestLoop.this);
                }
              })
          .connect(url.getHost(), url.getPort())
          .addListener(
              result -> {
                if (!result.isSuccess()) {
                  completion.completeExceptionally(result.cause());
                }
              });
      return completion;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendNextRequest(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
        throws IOException {
      if (!response.status().equals(HttpResponseStatus.OK)) {
        throw new IOException("GET " + url + path + " returned " + response.status());
      }
      bodies.put(path, ByteBufUtil.getBytes(response.content()));
      sendNextRequest(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      completion.completeExceptionally(new IOException(url + " closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      completion.completeExceptionally(cause);
    }

    private void sendNextRequest(ChannelHandlerContext context) {
      path = pendingPaths.poll();
      if (path == null) {
        completion.complete(true);
        return;
      }
      var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
      request
          .headers()
          .set(HttpHeaderNames.HOST, url.getAuthority())
          .set(HttpHeaderNames.AUTHORIZATION, authorization);
      context.writeAndFlush(request);
    }
  }
}
