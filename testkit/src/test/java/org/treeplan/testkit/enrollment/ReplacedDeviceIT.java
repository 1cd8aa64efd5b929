package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;

/** Follows the row "New device, secret lost" of docs/enrollment.md, and then amends the day. */
@Timeout(600)
class ReplacedDeviceIT {
  private static final int HOME_COUNT = 6;
  private static final String JOIN_OPTIONS = " --min-movers 2";

  private final LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);

  @Test
  void countsTheHouseholdOnce(@TempDir Path root) throws Exception {
    try (var deployment = new TestDeployment(root)) {
      ApiClient ledger = deployment.startLedger();
      for (int home = 0; home < HOME_COUNT; home++) {
        String name = "home-" + home;
        deployment.joinHome(
            name,
            deployment.runAsOperator("enroll invite " + name + " --daily-kwh 24"),
            JOIN_OPTIONS);
        deployment.startProcess("host", name);
      }
      for (int home = 0; home < HOME_COUNT; home++) {
        deployment.submitPlans("home-" + home, date, 100 + home, 4000);
      }
      String command =
          "run --min-movers 2 --cutoff PT60S --finalize converged --wait --date " + date;
      deployment.runAsOperator(command);

      deployment.killProcess("home-0");
      deployment.joinHome("new", deployment.runAsOperator("enroll replace home-0"), JOIN_OPTIONS);
      deployment.startProcess("host", "new");
      deployment.submitPlans("new", date, 100, 4000);
      deployment.runAsOperator(command);

      assertThat(sumWatts(ledger, 2)).isEqualTo(sumWatts(ledger, 1));
      assertThat(deployment.runAsOperator("homes --date " + date).lines())
          .filteredOn(row -> row.startsWith("home-"))
          .hasSize(HOME_COUNT);
      assertThat(ledger.getJson("/v1/runs/" + date + "-2").findValuesAsText("code"))
          .contains("homes_not_in_roster");
      var selection =
          deployment.sendGet(
              "new", deployment.readHost("new").apiToken(), "/v1/agents/home-0/selection/" + date);
      assertThat(selection.statusCode()).isEqualTo(404);
      assertThat(selection.body()).contains("this device enrolled after");
    }
  }

  private long sumWatts(ApiClient ledger, int runNumber) throws Exception {
    long sum = 0;
    for (JsonNode watts :
        ledger
            .getJson("/v1/runs/%s-%d/rounds/latest".formatted(date, runNumber))
            .get("total_watts")) {
      sum += watts.asLong();
    }
    return sum;
  }
}
