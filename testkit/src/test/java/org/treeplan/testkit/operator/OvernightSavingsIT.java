package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ExitCleanup;

/** Two days of homes that charge from 23:00 by default, and can postpone that past midnight. */
@Timeout(600)
class OvernightSavingsIT {
  private static final int AGENT_COUNT = 200;
  private static final int BASE_WATTS = 500;
  private static final int CHARGER_WATTS = 3000;
  private static final int DEFAULT_HOUR = 23;
  private static final int HOUR_COUNT = 36;
  private static final LocalDate FIRST_DATE = LocalDate.parse(OperatorCluster.DATE);

  @Test
  void takesThePreviousDaysMovesOutOfTheLoadBefore(@TempDir Path directory) throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, AGENT_COUNT, 1, cleanup);
      var hosts = new ClusterClient(cluster.manifest);
      for (LocalDate date : List.of(FIRST_DATE, FIRST_DATE.plusDays(1))) {
        for (int agent = 0; agent < AGENT_COUNT; agent++) {
          submitPlans(hosts, agent, date);
        }
        cluster.readOutput("run --cutoff PT4M --finalize converged --wait --date " + date);
      }

      long[] beforeWatts = exportWattsBefore(cluster);

      long[] expected = new long[96];
      Arrays.setAll(
          expected,
          slot ->
              (long) AGENT_COUNT * (BASE_WATTS + (slot / 4 == DEFAULT_HOUR ? CHARGER_WATTS : 0)));
      assertThat(beforeWatts).isEqualTo(expected);
      assertThat(
              cluster
                  .ledger
                  .getJson("/v1/runs/%s-1/rounds/0".formatted(FIRST_DATE.plusDays(1)))
                  .at("/total_watts/4")
                  .asLong())
          .as("round 0 at 01:00 has the postponed charges")
          .isGreaterThan(expected[4]);
    }
  }

  @Test
  void takesNoLossOfALongPlanForLoadAfterMidnight(@TempDir Path directory) throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, AGENT_COUNT, 1, cleanup);
      var hosts = new ClusterClient(cluster.manifest);
      int[] baseWatts = IntStream.range(0, HOUR_COUNT).map(hour -> BASE_WATTS + hour).toArray();
      int[] defaultWatts = HourlyPlans.addLoad(baseWatts, 6, 3000);
      for (LocalDate date : List.of(FIRST_DATE, FIRST_DATE.plusDays(1))) {
        for (int agent = 0; agent < AGENT_COUNT; agent++) {
          HourlyPlans.submitPlans(
              hosts, agent, date, defaultWatts, HourlyPlans.addLoad(baseWatts, 3, 3300));
        }
        cluster.readOutput("run --cutoff PT4M --finalize converged --wait --date " + date);
      }

      assertThat(exportWattsBefore(cluster))
          .isEqualTo(
              IntStream.range(0, 96)
                  .mapToLong(slot -> (long) AGENT_COUNT * defaultWatts[slot / 4])
                  .toArray());
    }
  }

  private static long[] exportWattsBefore(OperatorCluster cluster) {
    return cluster
        .readOutput("export --from %s --to %1$s".formatted(FIRST_DATE.plusDays(1)))
        .lines()
        .skip(1)
        .mapToLong(row -> Long.parseLong(row.split(",", -1)[5]))
        .toArray();
  }

  /** On the second day, each plan includes the previous selection's load after midnight. */
  private static void submitPlans(ClusterClient hosts, int agent, LocalDate date) throws Exception {
    ApiClient host = hosts.getClient(hosts.getManifest().findHost(Integer.toString(agent)));
    int[] fixedWatts = new int[HOUR_COUNT];
    Arrays.fill(fixedWatts, BASE_WATTS);
    if (date.isAfter(FIRST_DATE)) {
      JsonNode values =
          host.getJson("/v1/agents/" + agent + "/selection/" + FIRST_DATE).get("values");
      for (int hour = 24; hour < HOUR_COUNT; hour++) {
        fixedWatts[hour - 24] = values.get(4 * hour).asInt();
      }
    }
    HourlyPlans.submitPlans(
        hosts,
        agent,
        date,
        HourlyPlans.addLoad(fixedWatts, DEFAULT_HOUR, CHARGER_WATTS),
        HourlyPlans.addLoad(fixedWatts, 25, CHARGER_WATTS));
  }
}
