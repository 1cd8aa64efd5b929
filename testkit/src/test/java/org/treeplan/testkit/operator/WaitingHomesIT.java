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
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.fault.Polling;

/** Homes revise their plans after the search, so the total keeps their earlier plans. */
@Timeout(600)
class WaitingHomesIT {
  private static final String DATE = OperatorCluster.DATE;
  private static final String RUN_PATH = "/v1/runs/" + DATE + "-1";

  /** Lowers the peak, and is far enough from zero to be a novel plan. */
  private static final int NOVEL_WATTS = 150;

  @TempDir Path directory;

  @Test
  void qualifiesAMetLimit() throws Exception {
    Path limit =
        Files.writeString(directory.resolve("limit.csv"), "limit (kW)\n" + "2000\n".repeat(96));
    verifyQualification(
        " --upper-limit " + limit,
        "all that have a limit",
        "met in every slot",
        ", with 1 home waiting");
  }

  @Test
  void qualifiesTheBound() throws Exception {
    verifyQualification("", "homes", " W)", ", with 1 home fixed");
  }

  @Test
  void countsTheHomesThatWaitUntilAnUpdateOpens() throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 400, 1, cleanup);
      cluster.readOutput("run --start-at PT5S --gate-closure PT5S --cutoff PT50M --date " + DATE);
      Polling.waitUntil(
          "round 0 is committed",
          () -> cluster.ledger.getJson(RUN_PATH).hasNonNull("latest_round"));
      List<String> agentIds =
          cluster.manifest.listProcesses(ClusterManifest.Role.HOST).get(0).agentIds();
      List<String> firstIds = agentIds.subList(0, TreeSettings.DEFAULT_MIN_MOVERS - 1);

      for (String agentId : firstIds) {
        submitFlatPlan(cluster, agentId, NOVEL_WATTS);
      }
      waitForWaitingHomes(cluster, firstIds);

      submitFlatPlan(cluster, agentIds.get(firstIds.size()), NOVEL_WATTS);
      waitForWaitingHomes(cluster, List.of());
    }
  }

  @Test
  void reportsARiseAfterGateClosureUntilAnAmendmentCountsIt() throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 400, 1, cleanup);
      cluster.readOutput("run --start-at PT2S --gate-closure PT2S --cutoff PT50S --date " + DATE);
      Polling.waitUntil(
          "the search has stopped",
          () -> cluster.ledger.getJson(RUN_PATH).at("/tree/converged").asBoolean());
      for (String agentId :
          cluster
              .manifest
              .listProcesses(ClusterManifest.Role.HOST)
              .get(0)
              .agentIds()
              .subList(0, 40)) {
        submitFlatPlan(cluster, agentId, 10_000);
      }
      RunClient runs = new RunClient(cluster.ledger);
      Polling.waitUntil("the run is final", () -> runs.getRun(DATE + "-1").isFinal());

      assertThat(cluster.readOutput("status"))
          // The update opens as soon as 32 of them wait.
          .containsPattern("(3[2-9]|40) homes whose plans came after gate closure")
          .contains("To count them even at a higher cost, amend the day", "40 homes waiting");
      cluster.readOutput("run --cutoff PT55M --date " + DATE);
      Polling.waitUntil(
          "the rise is counted",
          () ->
              runs.getRun(DATE + "-2").latestRound() != null
                  && runs.getRun(DATE + "-2").offsetCount() == 0);
      assertThat(runs.getRun(DATE + "-2").peakWatts())
          .isGreaterThan(runs.getRun(DATE + "-1").peakWatts());
      browser.page.navigate(
          cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      browser.signIn(cluster.manifest.operatorToken());
      browser.assertText("#run-notes", "follow run " + DATE + "-1 until this amendment is final");
    }
  }

  /** Waits for a round that sums all homes' answers, of which {@code expectedIds} wait. */
  private static void waitForWaitingHomes(OperatorCluster cluster, List<String> expectedIds)
      throws InterruptedException {
    Polling.waitUntil(
        "the homes and offset_count agree on the waiting homes " + expectedIds,
        () -> {
          JsonNode round = cluster.ledger.getJson(RUN_PATH + "/rounds/latest");
          long[] remainders =
              round.get("total_watts").valueStream().mapToLong(JsonNode::asLong).toArray();
          List<String> waitingIds = new ArrayList<>();
          for (var host : cluster.manifest.listProcesses(ClusterManifest.Role.HOST)) {
            for (JsonNode counted :
                cluster
                    .getJson(host, RUN_PATH + "/selections?round=" + round.get("round"))
                    .get("selections")) {
              Arrays.setAll(
                  remainders, slot -> remainders[slot] - counted.get("watts").get(slot).asLong());
            }
            for (String agentId : host.agentIds()) {
              JsonNode answer =
                  cluster.getJson(host, "/v1/agents/" + agentId + "/selection/" + DATE);
              if (answer.get("has_newer_plans").asBoolean()) {
                waitingIds.add(agentId);
              }
            }
          }
          assertThat(remainders).containsOnly(0);
          return waitingIds.equals(expectedIds)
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

  /** {@code tileText} and {@code statusText} are the figures that {@code suffix} must follow. */
  private void verifyQualification(
      String runOptions, String tileText, String statusText, String suffix) throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 400, 1, cleanup);
      cluster.readOutput(
          "run --start-at PT5S --gate-closure PT5S --cutoff PT50M --date " + DATE + runOptions);
      browser.page.navigate(
          cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      browser.signIn(cluster.manifest.operatorToken());
      browser.assertText("#tree", "converged");

      submitFlatPlan(cluster, "0", 20_000);

      browser.assertText("#tiles", tileText + suffix);
      browser.assertText("#run-warnings", "1 home waiting");
      browser.saveScreenshot("waiting");
      assertThat(cluster.readOutput("status")).contains(statusText + suffix);
      assertThat(cluster.readOutput("homes --status waiting").lines()).hasSize(2);
      assertThat(browser.scriptErrors).isEmpty();
    }
  }
}
