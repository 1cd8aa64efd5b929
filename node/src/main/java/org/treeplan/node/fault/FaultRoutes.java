package org.treeplan.node.fault;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.registry.Fingerprints;

/** The HTTP routes that inject faults. Each PUT replaces the previous one; {@code {}} clears it. */
public final class FaultRoutes {
  private static final int CRASH_DELAY_MILLIS = 250;

  private final RoutesConfig routes;
  private final Predicate<String> isAuthorizedToken;

  public FaultRoutes(RoutesConfig routes, Predicate<String> isAuthorizedToken) {
    this.routes = routes;
    this.isAuthorizedToken = isAuthorizedToken;
  }

  public FaultRoutes(RoutesConfig routes, String apiToken) {
    this(routes, token -> Fingerprints.hashToken(token).equals(Fingerprints.hashToken(apiToken)));
  }

  public void registerAgentRoute(AgentFaultInjector injector) {
    registerRoute("/v1/faults/agents", AgentFaultInjector.Request.class, injector::replaceFaults);
  }

  public void registerLinkRoute(LinkFaultInjector injector) {
    registerRoute("/v1/faults/links", LinkFaultInjector.Request.class, injector::replaceFaults);
  }

  /**
   * Adds the link route, and one that halts the process without any cleanup after it has responded.
   */
  public void registerOperatorRoutes(LinkFaultInjector injector) {
    registerLinkRoute(injector);
    routes.put(
        "/v1/faults/crash",
        context -> {
          authenticateRequest(context);
          context.status(HttpStatus.NO_CONTENT);
          CompletableFuture.delayedExecutor(CRASH_DELAY_MILLIS, TimeUnit.MILLISECONDS)
              .execute(() -> Runtime.getRuntime().halt(1));
        });
  }

  /** PUT starts a measurement; DELETE ends it and returns its result. */
  public void registerTrafficRoutes(AgentTrafficMeter meter) {
    String path = "/v1/traffic-measurement";
    routes.put(
        path,
        context -> {
          authenticateRequest(context);
          meter.startMeasurement();
          context.status(HttpStatus.NO_CONTENT);
        });
    routes.delete(
        path,
        context -> {
          authenticateRequest(context);
          context.json(meter.stopMeasurement());
        });
  }

  private void authenticateRequest(Context context) {
    Requests.authenticateBearer(context, token -> Optional.of(token).filter(isAuthorizedToken));
  }

  private <T> void registerRoute(String path, Class<T> requestType, Consumer<T> action) {
    routes.put(
        path,
        context -> {
          authenticateRequest(context);
          action.accept(Requests.readJson(context, requestType));
          context.status(HttpStatus.NO_CONTENT);
        });
  }
}
