package org.treeplan.testkit.benchmark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import javax.net.SocketFactory;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.http.Json;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;

/**
 * Every agent fetches its final selection at once, over up to 512 connections in total and without
 * retries. It uses plain TLS sockets, because the JDK's HTTP client takes a quarter of the CPU time
 * on a machine that it shares with the hosts (journal/0049-selection-fetch.md).
 */
final class SelectionRush {
  static final String FIGURE = "fetch_all_selections_ms";
  private static final int CONNECTION_COUNT = 512;
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record SelectedPlan(int round, int[] values) {}

  private final SolveResult result;
  private final Map<String, int[]> expectedWatts;
  private final SocketFactory sockets;

  private SelectionRush(ClusterManifest manifest, SolveResult result) throws IOException {
    this.result = result;
    expectedWatts =
        result.selections().stream()
            .collect(Collectors.toMap(AgentEntry::agentId, AgentEntry::watts));
    sockets =
        Tls.createClientContext(
                Pem.readCertificate(Path.of(manifest.caCertificate())), Certificates.ANY_PEER)
            .getSocketFactory();
  }

  static double measureMillis(ClusterClient cluster, SolveResult result) throws IOException {
    SelectionRush rush = new SelectionRush(cluster.getManifest(), result);
    int hostCount = cluster.getManifest().listProcesses(ClusterManifest.Role.HOST).size();
    int connectionsPerHost =
        CONNECTION_COUNT / Math.min(ClusterClient.MAX_CONCURRENT_HOSTS, hostCount);
    long startNanos = System.nanoTime();
    cluster.callHosts(
        (host, unused) -> {
          Queue<String> agentIds =
              new ConcurrentLinkedQueue<>(Objects.requireNonNull(host.agentIds()));
          return ConcurrentCalls.mapItems(
              Collections.nCopies(connectionsPerHost, agentIds),
              connectionsPerHost,
              ids -> {
                rush.fetchSelections(host, ids);
                return ids;
              });
        });
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** Takes from {@code agentIds} until it is empty, and verifies each answer on one connection. */
  private void fetchSelections(ProcessEntry host, Queue<String> agentIds) throws IOException {
    URI url = URI.create(host.url());
    String requestSuffix =
        "/selection/%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(result.run().date(), url.getAuthority(), host.token());
    try (Socket socket = sockets.createSocket(url.getHost(), url.getPort())) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      for (String id = agentIds.poll(); id != null; id = agentIds.poll()) {
        String request = "GET /v1/agents/" + ApiClient.encodeSegment(id) + requestSuffix;
        socket.getOutputStream().write(request.getBytes(ISO_8859_1));
        SelectedPlan plan = Json.parse(readBody(socket.getInputStream()), SelectedPlan.class);
        if (plan.round() != result.getFinalRound().round()
            || !Arrays.equals(plan.values(), expectedWatts.get(id))) {
          throw new IllegalStateException(
              "the selection of agent " + id + " differs from the final round");
        }
      }
    }
  }

  /** Reads a response whose body is one JSON object without nested objects. */
  private static byte[] readBody(InputStream input) throws IOException {
    byte[] buffer = new byte[2048];
    String response = "";
    while (!response.endsWith("}")) {
      int length = input.read(buffer);
      if (length < 0) {
        throw new EOFException("incomplete response: " + response);
      }
      response += new String(buffer, 0, length, ISO_8859_1);
    }
    if (!response.startsWith("HTTP/1.1 200 ")) {
      throw new IOException("expected status 200: " + response);
    }
    return response.substring(response.indexOf("\r\n\r\n")).getBytes(ISO_8859_1);
  }
}
