package org.treeplan.testkit.benchmark;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.http.Json;

/** Every agent fetches its final selection at once, over 512 new connections or one per host. */
final class SelectionRush {
  static final String FIGURE = "fetch_all_selections_ms";

  private static final int CONNECTION_COUNT = 512;

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record SelectedPlan(int round, int[] values) {}

  private SelectionRush() {}

  /** Returns the time until the last response, after verifying every response. */
  static double measureMillis(ClusterClient cluster, SolveResult result) throws IOException {
    List<ProcessEntry> hosts = cluster.getManifest().listProcesses(ClusterManifest.Role.HOST);
    int connectionsPerHost = Math.max(1, CONNECTION_COUNT / hosts.size());
    try (var client = new LoadClient(Path.of(cluster.getManifest().caCertificate()))) {
      long startNanos = System.nanoTime();
      List<CompletableFuture<Map<String, byte[]>>> responses = new ArrayList<>();
      for (ProcessEntry host : hosts) {
        List<String> paths =
            Objects.requireNonNull(host.agentIds()).stream()
                .map(id -> formatPath(id, result))
                .toList();
        responses.add(client.fetchPaths(host, paths, connectionsPerHost));
      }
      Map<String, byte[]> bodies = new HashMap<>();
      responses.forEach(response -> bodies.putAll(response.join()));
      double millis = (System.nanoTime() - startNanos) / 1e6;
      verifyResponses(bodies, result);
      return millis;
    }
  }

  private static void verifyResponses(Map<String, byte[]> bodies, SolveResult result) {
    for (AgentEntry expected : result.selections()) {
      String path = formatPath(expected.agentId(), result);
      SelectedPlan plan = Json.parse(Objects.requireNonNull(bodies.get(path)), SelectedPlan.class);
      if (plan.round() != result.getFinalRound().round()
          || !Arrays.equals(plan.values(), expected.watts())) {
        throw new IllegalStateException(path + " differs from the final round");
      }
    }
  }

  private static String formatPath(String agentId, SolveResult result) {
    return "/v1/agents/" + ApiClient.encodeSegment(agentId) + "/selection/" + result.run().date();
  }
}
