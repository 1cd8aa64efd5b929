package org.treeplan.node.hostapi;

import io.javalin.Javalin;
import io.javalin.config.RoutesConfig;
import io.javalin.router.Endpoint;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.http.DirectRoute;
import org.treeplan.node.http.HttpApi;

/**
 * Forwards requests to the latest {@link HostApi}, so that a host can restart without a new server
 * and TLS handshake. It omits the selection route, which needs a ledger.
 */
final class RestartableApi implements HttpApi {
  private volatile HostApi api;
  private volatile List<Endpoint> endpoints;

  void setApi(HostApi restarted) {
    api = restarted;
    endpoints =
        Javalin.create(config -> restarted.registerRoutes(config.routes))
            .unsafe
            .internalRouter
            .allHttpHandlers()
            .stream()
            .map(route -> route.endpoint)
            .toList();
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    for (int index = 0; index < endpoints.size(); index++) {
      int routeIndex = index;
      routes.addHttpHandler(
          endpoints.get(index).method,
          endpoints.get(index).path,
          context -> endpoints.get(routeIndex).handler.handle(context));
    }
  }

  @Override
  public List<DirectRoute> createDirectRoutes() {
    return List.of(
        new DirectRoute(
            HostApi.INSTRUCTION_PATH,
            (token, parameters, executor) -> api.getInstruction(token, parameters, executor)));
  }

  @Override
  public String getOpenApiResource() {
    return api.getOpenApiResource();
  }

  @Override
  public CompletableFuture<?> checkHealth() {
    return api.checkHealth();
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {
    api.registerMetrics(registry);
  }
}
