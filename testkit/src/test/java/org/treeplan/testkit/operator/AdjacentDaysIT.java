package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ExitCleanup;

/** Homes charge at 23:00 by default, and an amendment's cap moves some of them to 01:00. */
@Timeout(600)
class AdjacentDaysIT {
  private static final int AGENT_COUNT = 200;
  private static final int BASE_WATTS = 500;
  private static final int CAP_WATTS = 400_000;
  private final LocalDate firstDate = Year.now(ZoneOffset.UTC).plusYears(1).atDay(20);
  private final LocalDate nextDate = firstDate.plusDays(1);

  @Test
  void countsTheLoadThatAnOpenAmendmentHasMovedPastMidnight(@TempDir Path directory)
      throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, AGENT_COUNT, 1, cleanup);
      var hosts = new ClusterClient(cluster.manifest);
      int[] baseWatts = new int[36];
      Arrays.fill(baseWatts, BASE_WATTS);
      for (LocalDate date : List.of(firstDate, nextDate)) {
        for (int agent = 0; agent < AGENT_COUNT; agent++) {
          HourlyPlans.submitPlans(
              hosts,
              agent,
              date,
              HourlyPlans.addLoad(baseWatts, 23, 3000),
              HourlyPlans.addLoad(baseWatts, 25, 3000));
        }
      }
      int[] prices = IntStream.range(0, 96).map(slot -> slot < 92 ? 20 : 10).toArray();
      String base =
          openRun(cluster, Map.of("finalize", "converged", "cost", "price", "prices", prices));
      while (!getRun(cluster, base).get("state").asText().equals("final")) {
        Thread.sleep(100);
      }
      int[] limits =
          IntStream.range(0, 96).map(slot -> slot < 92 ? 9_000_000 : CAP_WATTS).toArray();
      String amendment =
          openRun(cluster, Map.of("finalize", "cutoff", "upper_limit_watts", limits));
      while (getRun(cluster, amendment).path("peak_watts").asLong(Long.MAX_VALUE) > CAP_WATTS) {
        Thread.sleep(100);
      }

      cluster.readOutput("run --cutoff PT60S --finalize converged --wait --date " + nextDate);

      long movedWatts = getLatestRound(cluster, amendment).at("/lookahead_watts/4").asLong();
      assertThat(movedWatts).isGreaterThan((long) AGENT_COUNT * BASE_WATTS);
      assertThat(getLatestRound(cluster, nextDate + "-1").at("/total_watts/4").asLong())
          .as("the next day's total at 01:00")
          .isEqualTo(movedWatts);
    }
  }

  private String openRun(OperatorCluster cluster, Map<String, Object> options) throws Exception {
    Map<String, Object> body = new HashMap<>(options);
    body.put("date", firstDate.toString());
    body.put("cutoff", OffsetDateTime.now(ZoneOffset.UTC).plusMinutes(9).toString());
    return cluster.ledger.sendJson("POST", "/v1/runs", body, JsonNode.class).get("id").asText();
  }

  private static JsonNode getRun(OperatorCluster cluster, String id) throws Exception {
    return cluster.ledger.getJson("/v1/runs/" + id);
  }

  private static JsonNode getLatestRound(OperatorCluster cluster, String id) throws Exception {
    return cluster.ledger.getJson("/v1/runs/" + id + "/rounds/latest");
  }
}
