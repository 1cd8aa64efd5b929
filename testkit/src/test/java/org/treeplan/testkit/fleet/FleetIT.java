package org.treeplan.testkit.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.local.TestClusters;

class FleetIT {
  private static final int HOME_COUNT = 120;

  @TempDir Path directory;

  @Test
  void countsEveryHomeAfterHalfOfThemRestart() throws Exception {
    PlanDirectory plans = TestClusters.writeHomes(directory, HOME_COUNT);
    ClusterSpec spec = TestClusters.createSpec(plans, 0, false, List.of());
    try (ExitCleanup cleanup = new ExitCleanup()) {
      LocalFleetCluster cluster =
          LocalFleetCluster.start(directory.resolve("cluster"), spec, 0, cleanup);
      cluster.setStoppedHomes(
          plans.agents().stream()
              .map(HostSpec.Agent::id)
              .limit(HOME_COUNT / 2)
              .collect(Collectors.toSet()));
      assertThat(cluster.fetchStatus().runningCount()).isEqualTo(HOME_COUNT / 2);
      cluster.setStoppedHomes(Set.of());

      Instant origin = Instant.now();
      cluster.startMeasurement(origin);
      LocalRun run = TestRuns.openRun(cluster, spec);
      TestRuns.assertAllHomesCounted(run, plans);
      assertThat(Arrays.stream(cluster.fetchPollCounts()))
          .hasSize(HOME_COUNT)
          .allMatch(count -> count > 1);
      assertThat(cluster.awaitActivities(spec.day().date()).get(0))
          .hasSize(HOME_COUNT)
          .allMatch(home -> home.answerMillis()[0] < home.backupMillis())
          .allMatch(home -> home.answerMillis()[0] < home.storedMillis());
      assertHomeRoutes(
          cluster, spec.day().date(), plans.agents().get(0).id(), plans.agents().get(1).id());
    }
  }

  private static void assertHomeRoutes(
      FleetCluster cluster, LocalDate date, String id, String otherId) throws Exception {
    String instructionPath = "/v1/agents/" + id + "/instruction/" + date;
    String optOutPath = "/v1/agents/" + id + "/opt-out/" + date;
    ApiClient home = cluster.getHomeClient(id);
    home.sendRequest("PUT", optOutPath, null);

    assertThat(home.getJson(optOutPath).get("opted_out").asBoolean()).isTrue();
    JsonNode instruction = home.getJson(instructionPath);
    assertThat(instruction.get("default").asBoolean()).isTrue();
    assertThat(cluster.fetchInstructions(date))
        .hasSize(HOME_COUNT)
        .containsEntry(id, Json.MAPPER.convertValue(instruction.get("values"), int[].class));
    for (String path : List.of(instructionPath, optOutPath, "/v1/instructions/" + date)) {
      assertThatThrownBy(() -> cluster.getHomeClient(otherId).getJson(path))
          .hasMessageContaining("token");
    }
  }
}
