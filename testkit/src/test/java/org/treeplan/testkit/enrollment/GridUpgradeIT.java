package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts the current code on 2,000 stand-ins of an earlier release, in two enforced feeders. */
@ParameterizedClass
@ValueSource(strings = {"commit-0a661ae", "commit-25b67d8", "commit-61810fa6"})
class GridUpgradeIT {
  @Parameter private String release;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private StoredDeployment deployment;

  @BeforeEach
  void copyDeployment() throws IOException {
    deployment = new StoredDeployment(release + "/grid", root);
  }

  @AfterEach
  void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @Test
  void storedRunsAndARepetitionHaveExactNodeTotals() throws Exception {
    deployment.replayLogs();
    deployment.assertResponses(path -> true);
    assertExactNodeTotals(deployment.finalDate, 1);

    assertExactNodeTotals(deployment.openDate, 1);

    deployment.repeatRun(0, deployment.finalDate, "");
    assertExactNodeTotals(deployment.finalDate, 2);

    assertThat(deployment.getLatestRound(deployment.finalDate + "-2").get("peak_watts").asLong())
        .isLessThan(1_300_000);
  }

  /** Even agents are in the node north, and odd ones in south. */
  private void assertExactNodeTotals(String date, int number) throws Exception {
    Map<String, long[]> sums =
        Map.of("town", new long[24], "north", new long[24], "south", new long[24]);
    deployment
        .assertExactFinalTotal(date, number)
        .forEach(
            (agent, selection) -> {
              assertThat(selection.get("counted_as").asText()).isEqualTo("plan");
              for (int slot = 0; slot < 24; slot++) {
                long watts = selection.get("values").get(slot).asLong();
                sums.get("town")[slot] += watts;
                sums.get(Integer.parseInt(agent) % 2 == 0 ? "north" : "south")[slot] += watts;
              }
            });
    assertThat(deployment.getLatestRound(date + "-" + number).get("nodes"))
        .hasSize(3)
        .allSatisfy(
            node ->
                assertThat(
                        node.get("total_watts").valueStream().mapToLong(JsonNode::asLong).toArray())
                    .isEqualTo(sums.get(node.get("node_id").asText())));
  }
}
