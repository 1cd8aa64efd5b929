package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.testkit.fault.Polling;

@Timeout(600)
class DailyInputsIT {
  private static final int AGENT_COUNT = 200;
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");

  /** A coming day for which the hosts have no plans yet, in hourly steps. */
  private final DeliveryDay day =
      new DeliveryDay(
          Stream.of(2, 3)
              .map(LocalDate.now(ZONE)::plusDays)
              .filter(date -> !date.toString().equals(OperatorCluster.DATE))
              .findFirst()
              .orElseThrow(),
          ZONE,
          3600);

  @Test
  void selectsByPricesThatAreSetAfterTheRunOpens(@TempDir Path directory) throws Exception {
    Path priceFile =
        Files.write(
            directory.resolve("prices.csv"),
            IntStream.range(0, day.getSlotCount())
                .mapToObj(
                    hour ->
                        day.getStart().plus(Duration.ofHours(hour))
                            + ","
                            + (hour == 13 ? -50 : 100))
                .toList());
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, AGENT_COUNT, 3, cleanup);
      var hosts = new ClusterClient(cluster.manifest);
      var runs = new RunClient(cluster.ledger);
      String id =
          cluster
              .readOutput(
                  "run --start-at PT4M --cutoff PT8M --finalize converged --date " + day.date())
              .strip();
      // The run does not start while agent 0 has no plans.
      for (int agent = 1; agent < AGENT_COUNT; agent++) {
        submitPlans(hosts, agent);
      }
      Polling.waitUntil("the run has a root", () -> runs.getRun(id).tree().epoch() > 0);
      assertThat(
              cluster
                  .runCommand(
                      "inputs set --cost price --date " + day.date(), "--prices=" + priceFile)
                  .output())
          .contains("[cost, prices]");
      submitPlans(hosts, 0);
      Polling.waitUntil("the run is final", () -> runs.getRun(id).isFinal());

      assertThat(runs.getLatestRound(id).totalWatts()[13 * 4]).isEqualTo(4000 * AGENT_COUNT);
      assertThat(
              cluster.firstHost.getJson("/v1/agents/0/selection/" + day.date()).get("id").asText())
          .isEqualTo("h13");
      assertThat(cluster.readOutput("inputs show --date " + day.date())).contains("-50.0");
      assertThat(cluster.runCommand("inputs clear --date " + day.date()).errorOutput())
          .contains("has started");
      for (String command :
          List.of("schedule set", "inputs set --date " + day.date().plusDays(1))) {
        assertThat(cluster.runCommand(command, "--prices=" + priceFile).errorOutput())
            .contains(priceFile.toString());
      }
    }
  }

  private void submitPlans(ClusterClient hosts, int agent) throws Exception {
    hosts
        .getClient(hosts.getManifest().findHost(Integer.toString(agent)))
        .sendRequest(
            "PUT",
            "/v1/agents/" + agent + "/plans/" + day.date(),
            Map.of("plans", List.of(createPlan(18), createPlan(3), createPlan(13))));
  }

  private Map<String, Object> createPlan(int peakHour) {
    return Map.of(
        "id",
        "h" + peakHour,
        "unit",
        "W",
        "start",
        day.getStart(),
        "duration",
        Duration.ofHours(day.getSlotCount()),
        "values",
        IntStream.range(0, day.getSlotCount())
            .map(hour -> hour == peakHour ? 4000 : 500)
            .toArray());
  }
}
