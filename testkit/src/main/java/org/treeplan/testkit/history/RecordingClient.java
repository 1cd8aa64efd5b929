package org.treeplan.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Deployment.Server;
import org.treeplan.testkit.history.Operation.Body;
import org.treeplan.testkit.history.Operation.Call;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RoundTotal;
import org.treeplan.testkit.history.Operation.RunState;

/** Sends each query once, to one server, and appends it to the history file. Thread-safe. */
final class RecordingClient implements Closeable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Extends the timeout of a response that lists agents. */
  private static final long NANOS_PER_AGENT = 100_000;

  record RunListing(List<RunState> runs) {}

  record RoundListing(List<RoundTotal> rounds) {}

  private final Instant origin = Instant.now();
  private final long originNanos = System.nanoTime();
  private final String operatorToken;
  private final SelectionReducer reducer;
  private final PlanCatalog plans;
  private final HttpClient http;
  private final HistoryFile history;

  RecordingClient(Deployment deployment, PlanCatalog plans, Path historyFile) throws IOException {
    operatorToken = deployment.operatorToken();
    reducer = new SelectionReducer(plans);
    this.plans = plans;
    http =
        HttpClient.newBuilder()
            .sslContext(createTlsContext(Path.of(deployment.caCertificate())))
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(REQUEST_TIMEOUT)
            .build();
    history =
        new HistoryFile(historyFile, deployment.listHosts().stream().map(Server::name).toList());
  }

  Operation sendQuery(Server server, Kind kind, String run, @Nullable Integer round)
      throws IOException, InterruptedException {
    Call call = new Call(server.name(), kind, run, round);
    return sendRequest(
        call,
        server.url() + getPath(call),
        Objects.requireNonNullElse(server.token(), operatorToken));
  }

  /**
   * Requests the selections of {@code host} and of one of its agents with another party's token.
   */
  void sendUnauthorizedQueries(Server host, RunState run, String agentId, String token)
      throws IOException, InterruptedException {
    Call call = new Call(host.name(), Kind.UNAUTHORIZED, run.id(), null);
    String agentSegment = URLEncoder.encode(agentId, StandardCharsets.UTF_8).replace("+", "%20");
    sendRequest(call, host.url() + getPath(call), token);
    sendRequest(
        call, host.url() + "/v1/agents/" + agentSegment + "/selection/" + run.date(), token);
  }

  void recordInputs(Operation.Inputs inputs) throws IOException {
    history.appendLine(
        new Operation(
            new Call("operator", Kind.INPUTS, "", null),
            readClock(),
            readClock(),
            200,
            new Body(List.of(), List.of(), List.of(), inputs, null, null)));
  }

  @Override
  public void close() throws IOException {
    history.close();
  }

  private static String getPath(Call call) {
    String runPath = "/v1/runs/" + call.run();
    return switch (call.kind()) {
      case RUNS -> "/v1/runs";
      case INPUTS -> throw new IllegalArgumentException("kind INPUTS is not a query");
      case COUNTS -> runPath;
      case STATUSES -> runPath + "/agents";
      case ROUNDS -> runPath + "/rounds";
      case ROUND -> runPath + "/rounds/" + Objects.toString(call.round(), "latest");
      case SELECTIONS, UNAUTHORIZED ->
          runPath + "/selections" + (call.round() == null ? "" : "?round=" + call.round());
    };
  }

  private Operation sendRequest(Call call, String url, String token)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    boolean listsAgents = call.kind() == Kind.SELECTIONS || call.kind() == Kind.STATUSES;
    long timeoutNanos =
        REQUEST_TIMEOUT.toNanos() + (listsAgents ? NANOS_PER_AGENT * plans.getAgentCount() : 0);
    Instant invokedAt = readClock();
    var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    Operation operation;
    try {
      // HttpRequest.timeout does not cover a server that is paused in the middle of a body.
      var response = pending.get(timeoutNanos, TimeUnit.NANOSECONDS);
      operation =
          new Operation(
              call,
              invokedAt,
              readClock(),
              response.statusCode(),
              response.statusCode() == 200
                  ? parseBody(call, response.body()).withNodes(parseNodes(call, response.body()))
                  : Body.EMPTY);
    } catch (ExecutionException | TimeoutException error) {
      operation = new Operation(call, invokedAt, readClock(), Operation.NO_RESPONSE, Body.EMPTY);
    } finally {
      pending.cancel(true);
    }
    operation.body().runs().forEach(reducer::recordRun);
    history.appendLine(operation);
    return operation;
  }

  private Body parseBody(Call call, byte[] body) throws IOException {
    var json = HistoryJson.MAPPER;
    return switch (call.kind()) {
      case RUNS -> new Body(json.readValue(body, RunListing.class).runs, List.of(), List.of());
      case ROUNDS ->
          new Body(
              List.of(), json.treeToValue(parseRounds(body), RoundListing.class).rounds, List.of());
      case ROUND ->
          new Body(
              List.of(), List.of(json.treeToValue(parseRounds(body), RoundTotal.class)), List.of());
      case SELECTIONS ->
          new Body(
              List.of(),
              List.of(),
              List.of(
                  reducer.reduceResponse(
                      call.server(), json.readValue(body, SelectionReducer.Response.class))));
      case STATUSES, COUNTS -> Body.of(json.readValue(body, Operation.Attendance.class));
      case UNAUTHORIZED, INPUTS -> Body.EMPTY;
    };
  }

  boolean hasGrid(String run) {
    return plans.findGrid(run).isPresent();
  }

  private @Nullable NodeSums parseNodes(Call call, byte[] body) throws IOException {
    NodeReducer grid = plans.findGrid(call.run()).orElse(null);
    if (grid != null && call.kind() == Kind.ROUND) {
      return grid.reduceRound(
          HistoryJson.MAPPER.treeToValue(parseRounds(body), NodeReducer.Round.class));
    }
    return grid != null && call.kind() == Kind.SELECTIONS
        ? grid.reduceSelections(HistoryJson.MAPPER.readValue(body, SelectionReducer.Response.class))
        : null;
  }

  /** Appends each round's lookahead to its total. */
  private static JsonNode parseRounds(byte[] body) throws IOException {
    JsonNode tree = HistoryJson.MAPPER.readTree(body);
    for (JsonNode round : tree.findParents("lookahead_watts")) {
      round.get("lookahead_watts").forEach(round.withArrayProperty("total_watts")::add);
    }
    return tree;
  }

  private Instant readClock() {
    return origin.plusNanos(System.nanoTime() - originNanos);
  }

  private static SSLContext createTlsContext(Path authorityFile) throws IOException {
    try (InputStream input = Files.newInputStream(authorityFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException error) {
      throw new IOException(authorityFile + " is not a CA certificate", error);
    }
  }
}
