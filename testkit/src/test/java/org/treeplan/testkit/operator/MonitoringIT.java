package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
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
