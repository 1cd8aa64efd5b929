package org.treeplan.cli.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Credentials;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;

/**
 * Calls an HTTPS API that several servers offer. After a connection failure, a timeout or status
 * 503 it repeats the request at the next server, so requests must be idempotent; all attempts carry
 * the same {@code Idempotency-Key} header. Other error statuses throw {@link ApiException}.
 * Thread-safe.
 */
public final class ApiClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);
  private static final long RETRY_DELAY_MILLIS = 100;

  private final HttpClient http;
  private final ServerList servers;
  private final String token;
  private volatile int preferredIndex;

  public ApiClient(SSLContext tls, List<Endpoint> servers, String token) {
    this(tls, new ServerList(servers, Optional.empty()), token);
  }

  private ApiClient(SSLContext tls, ServerList servers, String token) {
    this(
        HttpClient.newBuilder()
            .sslContext(tls)
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .build(),
        servers,
        token);
  }

  private ApiClient(HttpClient http, ServerList servers, String token) {
    this.http = http;
    this.servers = servers;
    this.token = token;
  }

  /** Returns a client that accepts only replica certificates of {@code authority}. */
  public static ApiClient createForLedger(
      X509Certificate authority, List<Endpoint> replicas, String token) {
    return new ApiClient(
        Tls.createClientContext(authority, Certificates.REPLICAS), replicas, token);
  }

  /**
   * Returns a ledger client for a directory with {@code client.json} and {@code ca.pem}. It follows
   * changes of the replicas, and stores them in that file.
   */
  public static ApiClient createForLedger(Path credentialsDirectory) throws IOException {
    ClientConfig config = ClientConfig.read(credentialsDirectory);
    X509Certificate authority =
        Pem.readCertificate(credentialsDirectory.resolve(Credentials.AUTHORITY_FILE));
    return new ApiClient(
        Tls.createClientContext(authority, Certificates.REPLICAS),
        new ServerList(
            config.replicas(),
            Optional.of(current -> storeReplicas(config, credentialsDirectory, current))),
        config.token());
  }

  private static void storeReplicas(ClientConfig config, Path directory, List<Endpoint> current) {
    try {
      config.storeReplicas(directory, current);
    } catch (IOException e) {
      System.err.printf(
          "treeplan: cannot write %s; set its replicas to %s%n",
          directory.resolve(ClientConfig.FILE_NAME), current);
    }
  }

  /** Returns a client of {@code server} that shares this client's threads and connection pool. */
  public ApiClient withServer(Endpoint server, String serverToken) {
    return new ApiClient(http, new ServerList(List.of(server), Optional.empty()), serverToken);
  }

  /**
   * Returns a client with another bearer token that shares this client's threads and connection
   * pool.
   */
  public ApiClient withToken(String otherToken) {
    return new ApiClient(http, servers, otherToken);
  }

  /** Like {@link #withToken}, and asks the server at {@code index}, modulo their count, first. */
  public ApiClient withToken(String otherToken, int index) {
    ApiClient client = withToken(otherToken);
    client.preferredIndex = index;
    return client;
  }

  /** Percent-encodes {@code text} for use as one path segment or query value. */
  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  public JsonNode getJson(String path) throws IOException, InterruptedException {
    return sendJson("GET", path, null, JsonNode.class);
  }

  /** Sends {@code body} as JSON and parses the response, ignoring unknown fields. */
  public <T> T sendJson(String method, String path, @Nullable Object body, Class<T> responseType)
      throws IOException, InterruptedException {
    return Json.MAPPER
        .readerFor(responseType)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(sendRequest(method, path, body));
  }

  /** Sends {@code body} as JSON and returns the body of the successful response. */
  public byte[] sendRequest(String method, String path, @Nullable Object body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .timeout(REQUEST_TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .header(Requests.IDEMPOTENCY_KEY_HEADER, Secrets.generateToken())
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(Json.format(body)));
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    Map<Integer, String> failures = new TreeMap<>();
    List<Endpoint> addresses = servers.getAddresses();
    for (int index = preferredIndex % addresses.size(); ; index = (index + 1) % addresses.size()) {
      Endpoint server = addresses.get(index);
      try {
        HttpResponse<byte[]> response =
            http.send(
                request.uri(URI.create(server.toHttpsUrl() + path)).build(),
                HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() / 100 == 2) {
          preferredIndex = index;
          response
              .headers()
              .firstValue(ClientConfig.REPLICAS_HEADER)
              .ifPresent(servers::applyHeader);
          return response.body();
        }
        if (response.statusCode() != 503) {
          throw new ApiException(response.statusCode(), readDetail(response));
        }
        failures.put(index, server + ": " + readDetail(response));
      } catch (IOException e) {
        failures.put(
            index, server + ": " + Objects.requireNonNullElse(e.getMessage(), "cannot connect"));
      }
      request.setHeader(Requests.IDEMPOTENCY_RETRY_HEADER, "true");
      if (failures.size() == addresses.size()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              method
                  + " "
                  + path
                  + " failed at every server: "
                  + String.join("; ", failures.values()));
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private static String readDetail(HttpResponse<byte[]> response) {
    String statusText = "HTTP status " + response.statusCode();
    try {
      return Json.MAPPER.readTree(response.body()).path("detail").asText(statusText);
    } catch (IOException e) {
      return statusText;
    }
  }
}
