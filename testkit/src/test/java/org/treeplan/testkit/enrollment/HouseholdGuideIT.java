package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;

/**
 * Homes that each follow docs/household.md in their own process, beside three replicas. Needs about
 * 16 GB.
 */
@Tag("slow")
@Timeout(1800)
class HouseholdGuideIT {
  private static final int HOME_COUNT = 100;
  private static final int THREAD_COUNT = 4;

  private final LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);

  @Test
  void everyHomeGetsASelection(@TempDir Path directory) throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      ApiClient ledger = deployment.startLedger();
      deployment.setHeapMebibytes(64);
      List<Integer> homes = IntStream.range(0, HOME_COUNT).boxed().toList();
      List<ApiClient> clients =
          ConcurrentCalls.mapItems(homes, THREAD_COUNT, home -> setUpHome(deployment, home));

      RunClient runs = new RunClient(ledger);
      OpenRunBody body = new OpenRunBody();
      body.date = date;
      body.startAt = OffsetDateTime.now(ZoneOffset.UTC).plusMinutes(2);
      body.cutoff = body.startAt.plusMinutes(5);
      body.finalize = OpenRunBody.Finalization.CONVERGED;
      String runId = runs.openRun(body);
      while (!runs.getRun(runId).isFinal()) {
        Thread.sleep(500);
      }

      List<RoundView> rounds = runs.listRounds(runId);
      RoundView finalRound = rounds.get(rounds.size() - 1);
      long[] totalWatts = new long[finalRound.totalWatts().length];
      for (int home : homes) {
        JsonNode selection =
            clients.get(home).getJson("/v1/agents/home-" + home + "/selection/" + date);
        assertThat(selection.path("counted_as").asText()).as("home-%s", home).isEqualTo("plan");
        Arrays.setAll(
            totalWatts, slot -> totalWatts[slot] + selection.path("values").get(slot).asLong());
      }
      assertThat(totalWatts).isEqualTo(finalRound.totalWatts());
      assertThat(finalRound.peakWatts()).isLessThan(HOME_COUNT * 4600L / 2);
    }
  }

  private ApiClient setUpHome(TestDeployment deployment, int home)
      throws IOException, InterruptedException {
    String name = "home-" + home;
    String token = deployment.runAsOperator("enroll invite " + name + " --daily-kwh 31");
    deployment.runCommand(
        0,
        "enroll join --token %s --config ~/%s/config --power-limit-watts 17250 --api-address %s"
            .formatted(token, name, deployment.allocateAddress()));
    deployment.startProcess("host", name);
    ApiClient client =
        deployment
            .createHostClient(name)
            .withToken(deployment.readHost(name).agents().get(0).apiToken());
    deployment.waitUntil(() -> client.getJson("/health").path("status").asText().equals("ok"));
    client.sendRequest(
        "PUT",
        "/v1/agents/" + name + "/plans/" + date,
        Map.of(
            "plans",
            List.of(createPlan(18, 0), createPlan(home % 8, 0.2), createPlan(8 + home % 7, 0.3))));
    return client;
  }

  /** Returns a base load with two hours of charging from {@code chargeHour}. */
  private Map<String, Object> createPlan(int chargeHour, double cost) {
    double[] kilowatts =
        IntStream.range(0, 24)
            .mapToDouble(hour -> hour == chargeHour || hour == chargeHour + 1 ? 4.6 : 1)
            .toArray();
    return Map.of(
        "cost",
        cost,
        "start",
        date + "T00:00:00Z",
        "duration",
        "P1D",
        "unit",
        "kW",
        "values",
        kilowatts);
  }
}
