package org.treeplan.testkit.benchmark;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;

/** Every agent fetches its final selection at once, over up to 512 connections in total. */
final class SelectionRush {
  static final String FIGURE = "fetch_all_selections_ms";

  private static final int CONNECTION_COUNT = 512;

  private record SelectedPlan(int round, int[] values) {}

  private SelectionRush() {}

  static double measureMillis(ClusterClient cluster, SolveResult result) {
    Map<String, int[]> expectedWatts =
        result.selections().stream()
            .collect(Collectors.toMap(AgentEntry::agentId, AgentEntry::watts));
    int concurrentHostCount =
        Math.min(
            ClusterClient.MAX_CONCURRENT_HOSTS,
            cluster.getManifest().listProcesses(ClusterManifest.Role.HOST).size());
    long startNanos = System.nanoTime();
    cluster.callHosts(
        (host, client) ->
            ConcurrentCalls.mapItems(
                Objects.requireNonNull(host.agentIds()),
                CONNECTION_COUNT / concurrentHostCount,
                id -> {
                  String path =
                      "/v1/agents/"
                          + ApiClient.encodeSegment(id)
                          + "/selection/"
                          + result.run().date();
                  SelectedPlan plan = client.sendJson("GET", path, null, SelectedPlan.class);
                  if (plan.round() != result.getFinalRound().round()
                      || !Arrays.equals(plan.values(), expectedWatts.get(id))) {
                    throw new IllegalStateException(path + " differs from the final round");
                  }
                  return plan;
                }));
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
