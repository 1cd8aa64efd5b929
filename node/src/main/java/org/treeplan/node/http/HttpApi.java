package org.treeplan.node.http;

import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The routes, health and metrics that an {@link HttpServer} serves. */
public interface HttpApi {
  /** Adds the routes. Each handler authenticates through {@link Requests#authenticateBearer}. */
  void registerRoutes(RoutesConfig routes);

  default List<DirectRoute> createDirectRoutes() {
    return List.of();
  }

  /** Returns the absolute class path name of the document served at {@code /openapi.yaml}. */
  String getOpenApiResource();

  /** Returns the JSON body of {@code /health}. An {@code UNAVAILABLE} refusal becomes 503. */
  CompletableFuture<?> checkHealth();

  /** Adds gauges and function counters. Called once, at the first scrape of {@code /metrics}. */
  void registerMetrics(MeterRegistry registry);

  /** Updates the gauges whose labels change. Called before each scrape, by one thread at a time. */
  default void refreshMetrics() {}

  /** Returns the number of connections above which idle ones are evicted. */
  default int getMaxConnections() {
    return HttpServer.MAX_CONNECTIONS;
  }
}
