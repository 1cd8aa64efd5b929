package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.household.Mosquitto;

/** One enrolled home's process, at the limit of its heap and beside an MQTT broker. */
@Timeout(600)
class HomeDeviceIT {
  private static final String HOME = "home";

  @TempDir private Path root;
  private TestDeployment deployment;

  @BeforeEach
  void enrollHome() throws Exception {
    deployment = new TestDeployment(root);
    deployment.startLedger();
    deployment.joinHome(HOME, deployment.runAsOperator("enroll invite home --daily-kwh 9"), "");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    deployment.close();
  }

  @Test
  void storesAndServesMorePlansThanItsHeapHolds() throws Exception {
    deployment.setHeapMebibytes(64);
    deployment.startProcess("host", HOME);
    ApiClient host = deployment.createHostClient(HOME);
    deployment.waitUntil(() -> host.getJson("/health").path("status").asText().equals("ok"));

    for (int daysAhead = 2; daysAhead < 26; daysAhead++) {
      submitPlans(host, daysAhead, 256, "x".repeat(12_000));
    }
    deployment.restartProcess("host", HOME);
    deployment.waitUntil(() -> host.getJson("/health").path("status").asText().equals("ok"));

    assertThat(host.getJson("/v1/agents/home/days").get("days")).hasSize(24);
  }

  @Test
  void publishesUnderACustomPrefixUntilItIsRevoked() throws Exception {
    try (Mosquitto broker = new Mosquitto(root.resolve("broker"))) {
      broker.restartBroker();
      broker.writeConfig(root.resolve("home/config"), "broker.pem");
      Path configFile = root.resolve("home/config/mqtt.json");
      Files.writeString(
          configFile,
          ((ObjectNode) Json.MAPPER.readTree(configFile.toFile()))
              .put("discovery_prefix", "custom")
              .toString());
      deployment.startProcess("host", HOME);
      ApiClient host = deployment.createHostClient(HOME);
      int agent = deployment.readHost(HOME).agents().get(0).number();
      String availabilityTopic =
          "treeplan/host-" + deployment.readHost(HOME).number() + "/availability";
      waitForPayload(broker, availabilityTopic, "online");

      // The date may change during the test.
      submitPlans(host, 1, 1, "");
      submitPlans(host, 2, 1, "");
      waitForPayload(broker, "treeplan/agent-" + agent + "/plan_tomorrow/state", "plan 0");

      String discoveryTopic = "custom/sensor/treeplan_" + agent + "/plan_today/config";
      broker.publishMessage(discoveryTopic, "forgotten");
      waitForPayload(broker, discoveryTopic, "forgotten");
      broker.publishMessage("homeassistant/status", "online");
      waitForPayload(broker, discoveryTopic, "state_topic");

      deployment.runAsOperator("enroll remove home");
      waitForPayload(broker, availabilityTopic, "offline");

      IntStream.range(0, 3).forEach(replica -> deployment.killProcess("ledger-" + replica));
      deployment.restartProcess("host", HOME);
      deployment.waitUntil(() -> host.getJson("/health").isObject());
      assertThat(host.getJson("/health").path("refusal").asText()).isEqualTo("revoked");
    }
  }

  @Test
  void acceptsPlansOfflineAfterItsKeyWasRenewed() throws Exception {
    deployment.startProcess("host", HOME);
    ApiClient host = deployment.createHostClient(HOME);
    deployment.waitUntil(() -> host.getJson("/health").path("status").asText().equals("ok"));
    deployment.runCommand(0, "enroll renew --config ~/home/config");
    deployment.waitUntil(() -> Files.exists(root.resolve("home/data/rounds/revoked")));

    IntStream.range(0, 3).forEach(replica -> deployment.killProcess("ledger-" + replica));
    deployment.restartProcess("host", HOME);
    deployment.waitUntil(() -> host.getJson("/health").isObject());

    assertThat(host.getJson("/health").path("refusal").asText()).isNotEqualTo("revoked");
    submitPlans(host, 1, 1, "");
  }

  private void waitForPayload(Mosquitto broker, String topic, String expectedText)
      throws InterruptedException {
    deployment.waitUntil(
        () -> broker.readPayloads().getOrDefault(topic, "").contains(expectedText));
  }

  /** Each plan has the id with which Home Assistant resets a sensor. */
  private void submitPlans(ApiClient host, int daysAhead, int planCount, String payload)
      throws Exception {
    ZoneId zone = deployment.readHost(HOME).cluster().timeZone();
    var day = new DeliveryDay(LocalDate.now(zone).plusDays(daysAhead), zone, 900);
    var plan =
        Map.of(
            "id",
            "None",
            "start",
            day.getStart(),
            "duration",
            "P1D",
            "unit",
            "W",
            "values",
            new int[day.getSlotCount()],
            "payload",
            payload);
    host.sendRequest(
        "PUT",
        "/v1/agents/home/plans/" + day.date(),
        Map.of("plans", Collections.nCopies(planCount, plan)));
  }
}
