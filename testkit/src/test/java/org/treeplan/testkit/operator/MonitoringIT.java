package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ExitCleanup;

/** Checks the example alerts and the metrics with Prometheus's own tool. */
@Timeout(600)
class MonitoringIT {
  @Test
  void firesTheExpectedAlerts() throws Exception {
    assertSuccess("", "promtool", "test", "rules", "src/test/prometheus/alerts-test.yml");
  }

  @Test
  void servesValidMetrics(@TempDir Path directory) throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 100, 1, cleanup);
      for (ApiClient client : List.of(cluster.ledger, cluster.firstHost)) {
        String metrics =
            new String(client.sendRequest("GET", "/metrics", null), StandardCharsets.UTF_8);
        assertThat(metrics).contains("treeplan_transport_sent_bytes_total");
        assertSuccess(metrics, "promtool", "check", "metrics");
      }
    }
  }

  /** Holds a real scrape constant, as a replica that has lost its quorum before the cutoff does. */
  @Test
  void firesTheCutoffAlertFromAReplicasMetrics(@TempDir Path directory) throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      var cluster = new OperatorCluster(directory, 100, 1, cleanup);
      cluster.readOutput("run --fresh --cutoff PT1H --date " + OperatorCluster.DATE);
      String metrics =
          new String(cluster.ledger.sendRequest("GET", "/metrics", null), StandardCharsets.UTF_8);
      assertThat(metrics).contains("treeplan_run_agents 100.0", "treeplan_run_final 0.0");

      Path test = directory.resolve("cutoff-test.yml");
      Files.writeString(
          test,
          """
          rule_files: ["%s"]
          tests:
            - interval: 1m
              input_series: [%s]
              promql_expr_test:
                - expr: count(ALERTS{alertname="TreeplanCutoffMissed",alertstate="firing"})
                  eval_time: 70m
                  exp_samples: [{labels: "{}", value: 1}]
          """
              .formatted(
                  test.getParent()
                      .toRealPath()
                      .relativize(Path.of("../docs/prometheus-alerts.yml").toRealPath()),
                  formatSeries(metrics)));
      assertSuccess("", "promtool", "test", "rules", test.toString());
    }
  }

  /** Makes timestamps relative to now, because promtool's clock starts at 0. */
  private static String formatSeries(String metrics) {
    return Pattern.compile("(?m)^(treeplan_(?:ledger_leader|(?:current_)?run_\\S+)) (\\d\\S*)$")
        .matcher(metrics)
        .results()
        .map(
            sample -> {
              long origin =
                  sample.group(1).contains("timestamp") ? Instant.now().getEpochSecond() : 0;
              long value = (long) Double.parseDouble(sample.group(2)) - origin;
              return "{series: '%s', values: %s+0x70}".formatted(sample.group(1), value);
            })
        .collect(Collectors.joining(", "));
  }

  private static void assertSuccess(String input, String... command) throws Exception {
    Process process = startOrSkip(command);
    try (var writer = process.outputWriter(StandardCharsets.UTF_8)) {
      writer.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static Process startOrSkip(String... command) {
    try {
      return new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      return abort(e.getMessage());
    }
  }
}
