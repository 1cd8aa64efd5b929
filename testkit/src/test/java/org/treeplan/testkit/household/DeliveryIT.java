package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Download;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.fault.Polling;
import org.treeplan.testkit.operator.TestBrowser;

/** Readings over HTTP and MQTT reach the operator's export and both pages. Saves screenshots. */
@Timeout(600)
class DeliveryIT {
  private static final int EXTRA_WATTS = 100;

  @Test
  void showsTheMeteredLoadToTheOperatorAndTheMember(@TempDir Path directory) throws Exception {
    try (TestBrowser browser = new TestBrowser();
        ExitCleanup cleanup = new ExitCleanup()) {
      var broker = cleanup.addResource(new Mosquitto(directory.resolve("broker")));
      broker.restartBroker();
      var cluster = new HouseholdCluster(directory, cleanup);
      LocalDate date = cluster.today.minusDays(1);
      ConfigFiles.writeFile(
          cluster.configDirectory.resolve(MqttConfig.FILE_NAME),
          Mosquitto.formatConfig("mqtt://127.0.0.1:" + broker.plainPort, Mosquitto.PASSWORD, null)
              .put("accepts_readings", true));
      cluster.faults.killProcesses(List.of(cluster.host));
      cluster.faults.restartWithoutPlans(cluster.host);
      cluster.runUntilFinal(date);

      List<AgentConfig> agents = HostConfig.read(cluster.configDirectory).agents();
      for (AgentConfig agent : agents.subList(1, agents.size())) {
        cluster.sendRequest(agent, "PUT", "meter/" + date, createReadings(cluster, agent, date));
      }
      String payload = Json.format(createReadings(cluster, cluster.agent, date));
      Polling.waitUntil(
          "the host has the published readings",
          () -> {
            broker.publishMessage(
                "treeplan/agent-" + cluster.agent.number() + "/meter/" + date, payload);
            return !cluster.sendRequest("GET", "meter", null).get("dates").isEmpty();
          });

      verifyExport(cluster, date, agents.size());
      verifyDashboard(browser, cluster, agents.size());
      verifyHouseholdPage(browser, cluster, date);
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  /** Returns the counted plan plus {@link #EXTRA_WATTS}, without the first hour. */
  private static Map<String, Object> createReadings(
      HouseholdCluster cluster, AgentConfig agent, LocalDate date) throws Exception {
    JsonNode planned = cluster.sendRequest(agent, "GET", "selection/" + date, null).get("values");
    return Map.of(
        "start",
        date.atTime(1, 0).atZone(cluster.timeZone).toOffsetDateTime(),
        "duration",
        "PT23H",
        "unit",
        "W",
        "values",
        planned.valueStream().skip(4).map(watts -> watts.asInt() + EXTRA_WATTS).toList());
  }

  private static void verifyExport(HouseholdCluster cluster, LocalDate date, int meteredCount) {
    var collected = cluster.runCommand("delivery --collect --date " + date);

    assertThat(collected.errorOutput()).contains(meteredCount + " of 150 homes metered");
    assertThat(collected.output().lines().skip(1).map(line -> line.split(",")))
        .hasSize(96)
        .allSatisfy(
            cells ->
                assertThat(Long.parseLong(cells[7]) - Long.parseLong(cells[6]))
                    .isEqualTo(Integer.parseInt(cells[2]) < 4 ? 0 : meteredCount * EXTRA_WATTS));
    assertThat(cluster.runCommand("delivery --unmetered --date " + date).output().lines())
        .hasSize(1 + 150 - meteredCount)
        .doesNotContain(cluster.agent.id());
    assertThat(
            cluster
                .runCommand(
                    "delivery --format json --from %s --to %s".formatted(date, cluster.tomorrow))
                .output())
        .contains("\"gap_slot_count\":" + 4 * meteredCount);
  }

  private static void verifyDashboard(
      TestBrowser browser, HouseholdCluster cluster, int meteredCount) {
    browser.page.navigate(cluster.replicas.get(0).url());
    browser.signIn(cluster.getManifest().operatorToken());
    browser.assertText("#delivery-tiles", meteredCount + "of 150, 4.2% of their slots missing");
    browser.assertText("#delivery-chart", "Actual");
    browser.saveScreenshot("delivery-dashboard");
    browser.page.click("[aria-label='Previous delivery day']");
    browser.assertText("#delivery-tiles", "no final result");
  }

  private static void verifyHouseholdPage(
      TestBrowser browser, HouseholdCluster cluster, LocalDate date) throws IOException {
    browser.page.navigate(cluster.host.url() + "/#" + date);
    browser.signIn(cluster.agent.apiToken());
    browser.assertText("#meter-summary", "This leaves out 1 h without readings.");
    browser.assertText("#meter-chart", "Meter");
    browser.usePhoneViewport();
    browser.saveScreenshot("delivery-household");

    Download statement =
        browser.page.waitForDownload(() -> browser.page.click("#download-statement"));

    assertThat(Files.readAllLines(statement.path()).get(1))
        .startsWith(date + ",92,4,")
        .contains(",2.300,");
  }
}
