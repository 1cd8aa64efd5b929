package org.treeplan.node.http;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.config.Key;
import io.javalin.config.RoutesConfig;
import io.javalin.http.HttpResponseException;
import io.javalin.json.JavalinJackson;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/**
 * Serves an {@link HttpApi} over TLS, together with {@code /health}, {@code /metrics} and {@code
 * /openapi.yaml}. Those three need no token, so they must hold no power values or agent ids.
 */
public final class HttpServer implements Closeable {
  static final Key<Executor> EXECUTOR = new Key<>("executor");
  static final Map<String, String> COMMON_HEADERS =
      Map.of("Cache-Control", "no-store", "X-Content-Type-Options", "nosniff");

  private static final int MIN_THREADS = 2;
  private static final int MAX_THREADS = 16;

  /** A connection carries one request at a time, so this also bounds the request queue. */
  static final int MAX_CONNECTIONS = 4096;

  private final Javalin javalin;

  private HttpServer(Javalin javalin) {
    this.javalin = javalin;
  }

  /** Returns once the server accepts connections. Port 0 selects an ephemeral port. */
  public static HttpServer start(InetSocketAddress address, SSLContext sslContext, HttpApi api) {
    return start(address, sslContext, api, routes -> {}, registry -> {});
  }

  /**
   * Like {@link #start}, with routes and metrics that belong to the process, not to {@code api}.
   */
  public static HttpServer start(
      InetSocketAddress address,
      SSLContext sslContext,
      HttpApi api,
      Consumer<RoutesConfig> extraRoutes,
      Consumer<MeterRegistry> extraMetrics) {
    return new HttpServer(
        Javalin.start(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              config.startup.startupWatcherEnabled = false;
              config.http.prefer405over404 = true;
              JavalinJackson jsonMapper = new JavalinJackson(Json.MAPPER, false);
              config.jsonMapper(jsonMapper);
              BufferingHandler handler = new BufferingHandler(api.getMaxConnections());
              // Javalin appends its own handler to a sequence.
              handler.setHandler(
                  new HeadHandler(
                      new Handler.Sequence(api.createDirectRoutes().toArray(Handler[]::new))));
              configureJetty(
                  config, address, sslContext, handler, new LazyFieldInitializer(jsonMapper));
              config.router.javaLangErrorHandler(
                  (response, error) -> response.setStatus(Problem.of(error, "A request").status()));
              registerRoutes(config.routes, api, extraMetrics);
              extraRoutes.accept(config.routes);
            }));
  }

  public int getPort() {
    return javalin.port();
  }

  @Override
  public void close() {
    // Jetty would answer pending requests with status 500, after which a client does not fail over.
    for (Connector connector : javalin.jettyServer().server().getConnectors()) {
      ((ServerConnector) connector).close();
      connector.getConnectedEndPoints().forEach(EndPoint::close);
    }
    javalin.stop();
  }

  private static void configureJetty(
      JavalinConfig config,
      InetSocketAddress address,
      SSLContext sslContext,
      BufferingHandler handler,
      LazyFieldInitializer initializer) {
    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREADS, MIN_THREADS);
    threads.setName("http");
    threads.setReservedThreads(0);
    config.jetty.threadPool = threads;
    config.appData(EXECUTOR, threads);
    config.jetty.modifyServer(server -> server.setHandler(handler));
    config.jetty.addConnector(
        (server, http) -> {
          SslContextFactory.Server tls = new SslContextFactory.Server();
          tls.setSslContext(sslContext);
          // There is one certificate and no virtual host; clients verify the host name.
          http.addCustomizer(new SecureRequestCustomizer(false));
          // The header cache is allocated per connection and would dominate its memory.
          http.setHeaderCacheSize(0);
          ServerConnector connector =
              new ServerConnector(
                  server,
                  0,
                  1,
                  new SslConnectionFactory(tls, "http/1.1"),
                  new HttpConnectionFactory(http));
          connector.setHost(address.getHostString());
          connector.setPort(address.getPort());
          connector.setAcceptQueueSize(MAX_CONNECTIONS);
          // Nagle's algorithm would hold a response's last segment for a delayed ACK, 40 ms.
          connector.setAcceptedTcpNoDelay(true);
          connector.addEventListener(initializer);
          connector.addEventListener(handler.createConnectionListener());
          return connector;
        });
  }

  static void registerRoutes(
      RoutesConfig routes, HttpApi api, Consumer<MeterRegistry> extraMetrics) {
    routes.exception(Exception.class, Problem::sendError);
    routes.exception(HttpResponseException.class, Problem::sendError);
    routes.before(context -> COMMON_HEADERS.forEach(context::header));
    routes.get("/health", context -> Requests.sendJson(context, api.checkHealth()));
    routes.get("/metrics", new MetricsHandler(api, extraMetrics));
    routes.get(
        "/openapi.yaml",
        context ->
            context
                .contentType("application/yaml; charset=utf-8")
                .result(Resources.readText(api.getOpenApiResource())));
    api.registerRoutes(routes);
  }
}
