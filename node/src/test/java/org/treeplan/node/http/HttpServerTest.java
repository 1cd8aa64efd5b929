package org.treeplan.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import io.javalin.config.RoutesConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.runtime.RefusedException;

class HttpServerTest {
  private static final int MAX_BODY_BYTES = 10;
  @AutoClose private static final TestServer SERVER = new TestServer(new ExampleApi());

  private static final class ExampleApi implements HttpApi {
    final CompletableFuture<Boolean> pendingRequestReceived = new CompletableFuture<>();
    final AtomicInteger requestCount = new AtomicInteger();

    @Override
    public void registerRoutes(RoutesConfig routes) {
      routes.before(context -> requestCount.incrementAndGet());
      routes.post(
          "/pending",
          context ->
              context.future(
                  () -> {
                    pendingRequestReceived.complete(true);
                    return new CompletableFuture<>();
                  }));
      routes.post(
          "/length", context -> context.json(Requests.readBody(context, MAX_BODY_BYTES).length));
      routes.get(
          "/principal",
          context ->
              context.json(
                  List.of(
                      Requests.<String>authenticateBearer(
                          context,
                          token -> Optional.of("Zoë").filter(name -> token.equals("valid"))))));
      routes.get(
          "/refuse/{reason}",
          context ->
              Requests.sendJson(
                  context,
                  CompletableFuture.failedFuture(
                      new RefusedException(
                          RefusedException.Reason.valueOf(context.pathParam("reason")),
                          "Zoë's cause"))));
      routes.get(
          "/bug",
          context -> {
            throw new IllegalStateException("internal detail");
          });
    }

    @Override
    public String getOpenApiResource() {
      return "/unused.yaml";
    }

    @Override
    public CompletableFuture<?> checkHealth() {
      return CompletableFuture.completedFuture(Map.of("status", "ok"));
    }

    @Override
    public void registerMetrics(MeterRegistry registry) {
      Gauge.builder("example", () -> 7).register(registry);
    }
  }

  @ParameterizedTest
  @CsvSource({"INVALID,400", "FORBIDDEN,403", "NOT_FOUND,404", "CONFLICT,409", "UNAVAILABLE,503"})
  void mapsRefusalToProblem(String reason, int status) {
    assertProblem(
        SERVER.sendRequest(SERVER.createRequest("/refuse/" + reason)), status, "Zoë's cause");
  }

  @Test
  void initializesTheServletBeforeAnyClientConnects() {
    ExampleApi api = new ExampleApi();
    try (TestServer server = new TestServer(api)) {
      assertThat(api.requestCount).hasValue(1);
      readSuccess(server.sendRequest(server.createRequest("/health")));
    }
  }

  @Test
  void mapsRoutingErrorsToProblems() {
    assertProblem(SERVER.sendRequest(SERVER.createRequest("/missing")), 404, "/missing");
    assertProblem(SERVER.sendRequest(SERVER.createRequest("/length")), 405, "Method Not Allowed");
  }

  @Test
  void closesPendingRequestsWithoutAResponseOnShutdown() {
    var api = new ExampleApi();
    CompletableFuture<?> response;
    try (var server = new TestServer(api)) {
      // The client would repeat a GET on a new connection, which races with the shutdown.
      response =
          CompletableFuture.supplyAsync(
              () ->
                  server.sendRequest(
                      server.createRequest("/pending").POST(BodyPublishers.noBody())));
      api.pendingRequestReceived.join();
      readSuccess(server.sendRequest(server.createRequest("/health")));
    }
    assertThat(response.handle((result, error) -> error == null ? result : error.getCause()).join())
        .isInstanceOf(IOException.class);
  }

  @Test
  void hidesDetailsOfInternalErrors() {
    var response = SERVER.sendRequest(SERVER.createRequest("/bug"));
    assertProblem(response, 500, "log");
    assertThat(response.body()).doesNotContain("internal detail");
  }

  @Test
  void requiresKnownBearerToken() {
    assertProblem(SERVER.sendRequest(SERVER.createRequest("/principal")), 401, "missing");
    assertProblem(SERVER.sendRequest("GET", "/principal", "other", ""), 401, "unknown");
    assertThat(readSuccess(SERVER.sendRequest("GET", "/principal", "valid", "")).get(0).asText())
        .isEqualTo("Zoë");
    assertProblem(SERVER.sendRequest("GET", "/principal", "VALID", ""), 401, "unknown");
  }

  @Test
  void limitsPlainAndChunkedBodies() {
    assertThat(
            readSuccess(SERVER.sendRequest("POST", "/length", "", "x".repeat(MAX_BODY_BYTES)))
                .asInt())
        .isEqualTo(MAX_BODY_BYTES);
    byte[] oversized = new byte[MAX_BODY_BYTES + 1];
    for (var body :
        List.of(
            BodyPublishers.ofByteArray(oversized),
            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(oversized)))) {
      assertProblem(
          SERVER.sendRequest(SERVER.createRequest("/length").POST(body)), 413, "10 bytes");
    }
  }

  @Test
  void servesHealthAndMetricsWithoutToken() {
    assertThat(
            readSuccess(SERVER.sendRequest(SERVER.createRequest("/health"))).get("status").asText())
        .isEqualTo("ok");
    assertThat(SERVER.sendRequest(SERVER.createRequest("/metrics")).body())
        .contains(
            "process_cpu_seconds_total ", "jvm_memory_used_bytes{area=\"heap\"", "example 7.0");
  }

  @ParameterizedTest
  @CsvSource({"/health,200", "/refuse/UNAVAILABLE,503", "/principal,401", "/length,405"})
  void respondsToHeadWithTheStatusOfGetAndNoBody(String path, int expectedStatus) {
    var response =
        SERVER.sendRequest(SERVER.createRequest(path).method("HEAD", BodyPublishers.noBody()));
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).isEmpty();
    readSuccess(SERVER.sendRequest(SERVER.createRequest("/health")));
  }
}
