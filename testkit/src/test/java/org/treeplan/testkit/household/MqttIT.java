package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.household.Mosquitto.UNAVAILABLE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.fault.Polling;

/** A host process and Mosquitto. Entities are read through their discovery documents alone. */
@Timeout(600)
class MqttIT {
  private static final String POWER = "sensor/planned_power";
  private static final String TOMORROW = "sensor/plan_tomorrow";
  private static final String FINAL = "binary_sensor/tomorrow_final";
  private static final String CONNECTION = "binary_sensor/connection";

  private final ExitCleanup cleanup = new ExitCleanup();
  private Mosquitto broker;
  private HouseholdCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    broker = cleanup.addResource(new Mosquitto(directory.resolve("broker")));
    cluster = new HouseholdCluster(directory, cleanup);
    cluster.submitPlans(cluster.today, 400, "evening");
  }

  @AfterEach
  void stopProcesses() throws Exception {
    cleanup.close();
  }

  @Test
  void entitiesAreCurrentOrUnavailable() throws Exception {
    restartHost(
        "mqtts://localhost:" + broker.tlsPort, Mosquitto.PASSWORD, broker.caFile.toString());
    broker.restartBroker();
    waitForState(POWER, "400");
    waitForState(CONNECTION, "ON");
    waitForState(FINAL, "OFF");

    cluster.submitPlans(cluster.tomorrow, 400, "evening", "night");
    cluster.runUntilFinal(cluster.tomorrow);
    waitForState(FINAL, "ON");
    JsonNode selection = cluster.sendRequest("GET", "selection/" + cluster.tomorrow, null);
    assertThat(readTopic(TOMORROW, "state_topic")).isEqualTo(selection.get("id").asText());
    assertThat(Json.MAPPER.readTree(readTopic(TOMORROW, "json_attributes_topic")).get("values"))
        .isEqualTo(selection.get("values"));
    List<JsonNode> scheduledWatts =
        cluster.sendRequest("GET", "schedule", null).findValues("watts");
    assertThat(scheduledWatts.subList(scheduledWatts.size() - 96, scheduledWatts.size()))
        .containsExactlyElementsOf(selection.get("values"));

    broker.restartBroker();
    cluster.submitPlans(cluster.today, 500, "evening");
    waitForState(POWER, "500");
    verifyBirthMessageRepeatsDiscovery();

    cluster.faults.killProcesses(cluster.replicas);
    waitForState(CONNECTION, "OFF");
    waitForState(POWER, "500");

    cluster.faults.killProcesses(List.of(cluster.host));
    waitForState(POWER, UNAVAILABLE);
    broker.replaceSubscriber();
    assertThat(broker.readPayloads().keySet())
        .noneMatch(topic -> topic.startsWith("treeplan/agent-"));

    HostConfig config = HostConfig.read(cluster.configDirectory);
    config.agents().get(0).secret()[0]++;
    config.write(cluster.configDirectory);
    restartHost("mqtt://127.0.0.1:" + broker.plainPort, Mosquitto.PASSWORD, null);
    waitForState(CONNECTION, "OFF");
    String topic = "treeplan/agent-" + cluster.agent.number() + "/plan_tomorrow/availability";
    Polling.waitUntil(
        "a wrong secret makes the plan unavailable",
        () -> "offline".equals(broker.readPayloads().get(topic)));
  }

  @Test
  void publishesTheSetpointOfACarThatChargesByYesterdaysPlan() throws Exception {
    LocalDate yesterday = cluster.today.minusDays(1);
    String query = "?elapsed=ignore&overlap=replace";
    JsonNode todaysPlans = cluster.sendRequest("GET", "plans/" + cluster.today, null);
    ObjectNode plan = todaysPlans.at("/plans/0").deepCopy();
    plan.put("start", OffsetDateTime.parse(plan.get("start").asText()).minusDays(1).toString())
        .put("duration", "P2D")
        .putPOJO("values", Collections.nCopies(48, 400))
        .putPOJO("payload", Map.of("P_deferrable0", Collections.nCopies(192, 300)));
    cluster.sendRequest("PUT", "plans/" + yesterday + query, Map.of("plans", List.of(plan)));
    // Today's power now includes that load.
    cluster.sendRequest("PUT", "plans/" + cluster.today + query, todaysPlans);

    restartHost("mqtt://127.0.0.1:" + broker.plainPort, Mosquitto.PASSWORD, null);
    broker.restartBroker();
    waitForState(POWER, "400");

    assertThat(
            Json.MAPPER
                .readTree(readTopic(POWER, "json_attributes_topic"))
                .at("/setpoints/P_deferrable0")
                .asInt())
        .isEqualTo(300);
  }

  @Test
  void aRefusedConnectionIsLoggedAndPublishesNothing() throws Exception {
    broker.restartBroker();
    String url = "mqtts://127.0.0.1:" + broker.tlsPort;

    restartHost(url, "wrong password", broker.caFile.toString());
    waitForLog("NOT_AUTHORIZED");
    restartHost(url, Mosquitto.PASSWORD, null);
    waitForLog("certification path");

    assertThat(broker.readPayloads()).containsOnlyKeys("probe");
    assertThat(Files.readString(Path.of(cluster.host.logFile())))
        .doesNotContain("wrong password", Mosquitto.PASSWORD);
  }

  private void verifyBirthMessageRepeatsDiscovery() throws Exception {
    broker.publishMessage(getDiscoveryTopic(POWER), "{}");
    waitForState(POWER, UNAVAILABLE);
    broker.publishMessage("homeassistant/status", "online");
    waitForState(POWER, "500");
  }

  private void restartHost(String url, String password, @Nullable String caFile)
      throws IOException {
    ConfigFiles.writeFile(
        cluster.configDirectory.resolve(MqttConfig.FILE_NAME),
        Mosquitto.formatConfig(url, password, caFile));
    cluster.faults.killProcesses(List.of(cluster.host));
    cluster.faults.restartProcess(cluster.host, cluster.host.command());
  }

  private void waitForLog(String expectedText) throws Exception {
    Polling.waitUntil(
        "the host logs " + expectedText,
        () -> Files.readString(Path.of(cluster.host.logFile())).contains(expectedText));
  }

  private void waitForState(String entity, String expectedState) throws Exception {
    Polling.waitUntil(
        entity + " is " + expectedState,
        () -> readTopic(entity, "state_topic").equals(expectedState));
  }

  private String readTopic(String entity, String field) throws IOException {
    return broker.readEntity(getDiscoveryTopic(entity), field);
  }

  private String getDiscoveryTopic(String entity) {
    return "homeassistant/"
        + entity.replace("/", "/treeplan_" + cluster.agent.number() + "/")
        + "/config";
  }
}
