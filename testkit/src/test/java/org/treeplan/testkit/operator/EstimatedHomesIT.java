package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.fault.Polling;

/** Homes revise their plans after the search, so the total keeps an estimate of their load. */
@Timeout(600)
class EstimatedHomesIT {
  private static final String DATE = OperatorCluster.DATE;
  private static final String RUN_PATH = "/v1/runs/" + DATE + "-1";
  private static final String ESTIMATES = ", with 1 home estimated";

  @TempDir Path directory;

  @Test
  void qualifiesAMetLimit() throws Exception {
    Path limit =
        Files.writeString(directory.resolve("limit.csv"), "limit (kW)\n" + "2000\n".repeat(96));
    verifyQualification(" --upper-limit " + limit, "all that have a limit", "met in every slot");
  }

  @Test
  void qualifiesTheBound() throws Exception {
    verifyQualification("", "homes", " W)");
  }

  @Test
  void countsTheHomesThatAnswerWithAnEstimateUntilABatchOpens() throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 400, 1, cleanup);
      cluster.readOutput("run --start-at PT5S --cutoff PT50M --date " + DATE);
      Polling.waitUntil(
          "round 0 is committed",
          () -> cluster.ledger.getJson(RUN_PATH).hasNonNull("latest_round"));
      List<String> agentIds =
          cluster.manifest.listProcesses(ClusterManifest.Role.HOST).get(0).agentIds();
      List<String> firstIds = agentIds.subList(0, TreeSettings.DEFAULT_MIN_MOVERS - 1);

      for (String agentId : firstIds) {
        submitFlatPlan(cluster, agentId, 1);
      }
      waitForEstimates(cluster, firstIds);

      submitFlatPlan(cluster, agentIds.get(firstIds.size()), 1);
      waitForEstimates(cluster, List.of());
    }
  }

  /** Waits for a round that sums all homes' answers, of which {@code expectedIds} are estimates. */
  private static void waitForEstimates(OperatorCluster cluster, List<String> expectedIds)
      throws InterruptedException {
    Polling.waitUntil(
        "the homes and offset_count agree on the estimates " + expectedIds,
        () -> {
          JsonNode round = cluster.ledger.getJson(RUN_PATH + "/rounds/latest");
          long[] remainders =
              round.get("total_watts").valueStream().mapToLong(JsonNode::asLong).toArray();
          List<String> estimatedIds = new ArrayList<>();
          for (var host : cluster.manifest.listProcesses(ClusterManifest.Role.HOST)) {
            for (String agentId : host.agentIds()) {
              JsonNode answer =
                  cluster.getJson(host, "/v1/agents/" + agentId + "/selection/" + DATE);
              if (!answer.get("round").equals(round.get("round"))) {
                return false;
              }
              // Until its revised shift is committed, a home is counted at an earlier plan.
              if (answer.get("counted_as").asText().equals("estimate")
                  || answer.get("has_newer_plans").asBoolean()) {
                estimatedIds.add(agentId);
              }
              Arrays.setAll(
                  remainders, slot -> remainders[slot] - answer.get("values").get(slot).asLong());
            }
          }
          assertThat(remainders).containsOnly(0);
          return estimatedIds.equals(expectedIds)
              && cluster.ledger.getJson(RUN_PATH).get("offset_count").asInt() == expectedIds.size();
        });
  }

  private static void submitFlatPlan(OperatorCluster cluster, String agentId, int watts)
      throws Exception {
    Map<String, Object> plan =
        Map.of(
            "unit",
            "W",
            "start",
            DATE + "T00:00+01:00",
            "duration",
            "PT24H",
            "values",
            Collections.nCopies(24, watts));
    cluster.firstHost.sendRequest(
        "PUT", "/v1/agents/" + agentId + "/plans/" + DATE, Map.of("plans", List.of(plan)));
  }

  /**
   * {@code tileText} and {@code statusText} are the figures that {@link #ESTIMATES} must follow.
   */
  private void verifyQualification(String runOptions, String tileText, String statusText)
      throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 400, 1, cleanup);
      cluster.readOutput("run --start-at PT5S --cutoff PT50M --date " + DATE + runOptions);
      browser.page.navigate(
          cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      browser.signIn(cluster.manifest.operatorToken());
      browser.assertText("#tree", "converged");

      submitFlatPlan(cluster, "0", 20_000);

      browser.assertText("#tiles", tileText + ESTIMATES);
      browser.assertText("#run-warnings", "1 home waiting");
      browser.saveScreenshot("estimates");
      assertThat(cluster.readOutput("status")).contains(statusText + ESTIMATES);
      assertThat(cluster.readOutput("homes --status waiting").lines()).hasSize(2);
      assertThat(browser.scriptErrors).isEmpty();
    }
  }
}
