package org.treeplan.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.Javalin;
import io.swagger.v3.oas.models.OpenAPI;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.node.tls.CertificateAuthority;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Tls;

/** An {@link HttpServer} on an ephemeral loopback port, with a client that trusts it. */
public final class TestServer implements AutoCloseable {
  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();

  private final HttpApi api;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder()
          .sslContext(Tls.createClientContext(AUTHORITY.getCertificate(), Certificates.ANY_PEER))
          .build();

  public TestServer(HttpApi api) {
    this.api = api;
    server =
        HttpServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Tls.createContext(AUTHORITY.issueCredentials(0, List.of()), Certificates.ANY_PEER),
            api);
  }

  public HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.getPort() + path));
  }

  public HttpResponse<String> sendRequest(HttpRequest.Builder request) {
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  public HttpResponse<String> sendRequest(String method, String path, String token, String body) {
    return sendRequest(
        createRequest(path)
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Asserts that the served OpenAPI document is valid and lists exactly the served routes. */
  public OpenAPI verifyOpenApi() {
    var result =
        new OpenAPIV3Parser()
            .readContents(sendRequest(createRequest("/openapi.yaml")).body(), null, null);
    assertThat(result.getMessages()).isEmpty();
    List<String> documented = new ArrayList<>();
    result
        .getOpenAPI()
        .getPaths()
        .forEach(
            (path, item) ->
                item.readOperationsMap()
                    .keySet()
                    .forEach(method -> documented.add(method + " " + path)));
    assertThat(documented).containsExactlyInAnyOrderElementsOf(listRoutes());
    return result.getOpenAPI();
  }

  /** Returns every route in the form {@code GET /v1/runs/{id}}. */
  private List<String> listRoutes() {
    Javalin javalin =
        Javalin.create(config -> HttpServer.registerRoutes(config.routes, api, registry -> {}));
    Stream<String> servletRoutes =
        javalin.unsafe.internalRouter.allHttpHandlers().stream()
            .filter(route -> route.endpoint.method.isHttpMethod())
            .map(route -> route.endpoint.method.name() + " " + route.endpoint.path);
    return Stream.concat(
            servletRoutes, api.createDirectRoutes().stream().map(DirectRoute::toString))
        .toList();
  }

  /** Asserts status 200 and returns the body. */
  public static JsonNode readSuccess(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.parse(response.body().getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  public static void assertProblem(
      HttpResponse<String> response, int expectedStatus, String expectedDetail) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    Problem problem = Json.parse(response.body().getBytes(StandardCharsets.UTF_8), Problem.class);
    assertThat(problem.status()).isEqualTo(expectedStatus);
    assertThat(problem.detail()).contains(expectedDetail);
  }

  @Override
  public void close() {
    server.close();
  }
}
