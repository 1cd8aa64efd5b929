package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.ledgerapi.RoundView;

/** Follows the steps of docs/upgrade.md during a run, with this build before and after. */
@Timeout(900)
class RollingUpgradeIT {
  private static final List<String> REPLICAS = List.of("ledger-0", "ledger-1", "ledger-2");
  private static final List<String> HOMES = List.of("home-0", "home-1", "home-2", "home-3");
  private static final int FLEXIBLE_WATTS = 500;

  private final LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private TestDeployment deployment;
  private ApiClient ledger;
  private RunClient runs;
  private String runId;

  /** Above 25 kW in every stage, so that each revision is opened without awaiting a batch. */
  private int baseWatts = 40_000;

  @BeforeEach
  void startDeployment() throws Exception {
    deployment = new TestDeployment(root);
    deployment.runCommand(
        0,
        "init --output ~ --time-zone UTC --slot-minutes 60 --replicas %s,%s,%s"
            .formatted(
                deployment.allocateAddress(),
                deployment.allocateAddress(),
                deployment.allocateAddress()));
    for (String replica : REPLICAS) {
      deployment.startProcess("ledger", replica);
    }
    ledger = ApiClient.createForLedger(root.resolve("operator"));
    runs = new RunClient(ledger);
    waitForReplicas();
    deployment.runAsOperator(
        "enroll gateway add gateway --output ~/gateway/config --address "
            + deployment.allocateAddress());
    deployment.startProcess("gateway", "gateway");
    for (String home : HOMES) {
      deployment.joinHome(
          home,
          deployment.runAsOperator("enroll invite " + home + " --daily-kwh 840"),
          " --min-movers 2 --accept-exposure");
      deployment.startProcess("host", home);
    }
  }

  @AfterEach
  void stopDeployment() throws Exception {
    deployment.close();
  }

  @Test
  void keepsARunCommittingAfterEachStage() throws Exception {
    runId =
        deployment.runAsOperator(
            "run --start-at PT20M --cutoff PT1H --min-movers 2 --date " + date);
    RoundView first = commitLowerPlans();
    // This revision always arrives while the search is delayed, as later ones may after a restart.
    commitLowerPlans();
    deployment.runCommand(0, "backup --config ~/ledger-0/config --output ~/backup.zip");

    List<String> remaining = new ArrayList<>(REPLICAS);
    while (!remaining.isEmpty()) {
      List<String> states =
          ledger.getJson("/v1/replicas").get("replicas").findValuesAsText("state");
      String replica =
          remaining.stream()
              .filter(name -> !states.get(REPLICAS.indexOf(name)).equals("leader"))
              .findFirst()
              .orElse(remaining.get(0));
      remaining.remove(replica);
      deployment.restartProcess("ledger", replica);
      waitForReplicas();
    }
    commitLowerPlans();

    deployment.restartProcess("gateway", "gateway");
    ApiClient gateway =
        deployment.createClient(
            GatewayConfig.read(root.resolve("gateway/config")).apiAddress(), "");
    deployment.waitUntil(() -> isHealthy(gateway));
    commitLowerPlans();

    for (String home : HOMES) {
      deployment.restartProcess("host", home);
      ApiClient host = deployment.createHostClient(home);
      deployment.waitUntil(() -> isHealthy(host));
      assertThat(
              host.getJson("/v1/agents/" + home + "/selection/" + date).get("counted_as").asText())
          .isEqualTo("plan");
    }
    commitLowerPlans();

    assertThat(runs.getRound(runId, first.round())).usingRecursiveComparison().isEqualTo(first);
    for (var expected :
        Map.of("replica_count", 3, "gateway_count", 1, "host_count", 4).entrySet()) {
      deployment.waitUntil(
          () ->
              ledger.getJson("/v1/versions").at("/versions/0/" + expected.getKey()).asInt()
                  == expected.getValue());
    }
  }

  /** Returns a round that counts new plans of every home, and equals the sum of their answers. */
  private RoundView commitLowerPlans() throws Exception {
    // One home's revision lowers the peak whatever all homes select, so each must be admitted.
    baseWatts -= HOMES.size() * FLEXIBLE_WATTS;
    for (String home : HOMES) {
      deployment.submitPlans(home, date, baseWatts, FLEXIBLE_WATTS);
    }
    long expectedSum = HOMES.size() * (24L * baseWatts + 6 * FLEXIBLE_WATTS);
    deployment.waitUntil(() -> runs.getRun(runId).latestRound() != null);
    deployment.waitUntil(
        () -> Arrays.stream(runs.getLatestRound(runId).totalWatts()).sum() == expectedSum);
    RoundView round = runs.getLatestRound(runId);
    long[] total = new long[round.totalWatts().length];
    for (String home : HOMES) {
      JsonNode watts =
          deployment
              .createHostClient(home)
              .getJson("/v1/runs/" + runId + "/selections?round=" + round.round())
              .at("/selections/0/watts");
      Arrays.setAll(total, slot -> total[slot] + watts.get(slot).asLong());
    }
    assertThat(total).isEqualTo(round.totalWatts());
    return round;
  }

  private void waitForReplicas() throws Exception {
    for (Endpoint replica : ClientConfig.read(root.resolve("operator")).replicas()) {
      deployment.waitUntil(() -> isHealthy(ledger.withServer(replica, "")));
    }
  }

  private static boolean isHealthy(ApiClient client) throws IOException, InterruptedException {
    return client.getJson("/health").get("status").asText().equals("ok");
  }
}
