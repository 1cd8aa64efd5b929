package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.ledgerapi.RoundView;

@Timeout(600)
class LookaheadIT {
  private static final int AGENT_COUNT = 200;
  private static final int LONG_PLAN_COUNT = 160;

  /** Has 25 hours, so hour 25 begins the next day. */
  private static final String DATE = "2027-10-31";

  @Test
  void countsTheLoadAfterMidnightOfADstDay(@TempDir Path directory) throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, AGENT_COUNT, 1, cleanup);
      var hosts = new ClusterClient(cluster.manifest);
      for (int agent = 0; agent < LONG_PLAN_COUNT; agent++) {
        submitPlans(hosts, agent, 49, 19, 21, 23, 25);
      }
      for (int agent = LONG_PLAN_COUNT; agent < AGENT_COUNT; agent++) {
        submitPlans(hosts, agent, 25, 19, 21, 23);
      }
      assertThat(submitPlans(hosts, 0, 49, 19, 40)).contains("6.00 kWh more than the default plan");
      submitPlans(hosts, 0, 49, 19, 21, 23, 25);

      String output =
          cluster.readOutput(
              "run --cutoff PT4M --finalize converged --wait --lookahead-hours 6 --date " + DATE);

      assertThat(output).contains("Lookahead peak");
      RoundView round = new RunClient(cluster.ledger).getLatestRound(DATE + "-1");
      assertThat(round.totalWatts()).hasSize(100);
      assertThat(round.lookaheadWatts()).hasSize(24);
      assertThat(Math.max(round.peakWatts(), round.lookaheadWatts()[0]))
          .isBetween(250_000L, 350_000L);
      List<HostSelections.AgentEntry> entries = new ArrayList<>();
      for (var host : cluster.manifest.listProcesses(ClusterManifest.Role.HOST)) {
        entries.addAll(
            hosts
                .getClient(host)
                .sendJson(
                    "GET", "/v1/runs/" + round.run() + "/selections", null, HostSelections.class)
                .selections());
      }
      assertThat(sumWatts(entries.stream().map(HostSelections.AgentEntry::watts)))
          .isEqualTo(round.totalWatts());
      assertThat(sumWatts(entries.stream().map(HostSelections.AgentEntry::lookaheadWatts)))
          .isEqualTo(round.lookaheadWatts());
      var selection = cluster.firstHost.getJson("/v1/agents/0/selection/" + DATE);
      assertThat(selection.get("duration").asText()).isEqualTo("PT49H");
      assertThat(selection.get("values")).hasSize(196);
      try (TestBrowser browser = new TestBrowser()) {
        browser.page.navigate(
            cluster.manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
        browser.signIn(cluster.manifest.operatorToken());
        browser.assertText("#tiles", "Peak after midnight");
        browser.assertText("#tiles", "of the peak before optimization, until midnight");
        assertThat(browser.page.evaluate("charts.get('load-chart').plot.data[2].length"))
            .isEqualTo(100 + 24 + 1);
        browser.saveScreenshot("lookahead");
        assertThat(browser.scriptErrors).isEmpty();
      }
    }
  }

  private static long[] sumWatts(Stream<int[]> plans) {
    return Aggregate.sum(
        plans.map(watts -> Arrays.stream(watts).asLongStream().toArray()).toList());
  }

  /** Returns the receipt. */
  private static String submitPlans(
      ClusterClient hosts, int agent, int hourCount, int... startHours) throws Exception {
    var plans =
        Arrays.stream(startHours)
            .mapToObj(
                startHour ->
                    Map.of(
                        "unit",
                        "W",
                        "start",
                        DATE + "T00:00+02:00",
                        "duration",
                        "PT" + hourCount + "H",
                        "values",
                        IntStream.range(0, hourCount)
                            .map(hour -> hour == startHour || hour == startHour + 1 ? 3500 : 500)
                            .toArray()))
            .toList();
    ApiClient host = hosts.getClient(hosts.getManifest().findHost(Integer.toString(agent)));
    return new String(
        host.sendRequest("PUT", "/v1/agents/" + agent + "/plans/" + DATE, Map.of("plans", plans)),
        StandardCharsets.UTF_8);
  }
}
