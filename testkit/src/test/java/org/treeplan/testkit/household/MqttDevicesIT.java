package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.fault.Polling;

/** Described devices over Mosquitto, used through their discovery documents. It is about 10:00. */
class MqttDevicesIT {
  private static final String DISPATCHING = "binary_sensor/-car/dispatching";
  private static final String TARGET = "sensor/-car/charge_target";
  private static final String CHARGE_NOW = "button/-car/charge_now";
  private static final String LAST_COMMAND = "sensor//last_command";

  private final ExitCleanup cleanup = new ExitCleanup();
  private Mosquitto broker;
  private HouseholdCluster cluster;

  @AfterEach
  void stopProcesses() {
    cleanup.close();
  }

  @Test
  void followsALatePlugInChargeNowAndARestart(@TempDir Path directory) throws Exception {
    broker = cleanup.addResource(new Mosquitto(directory.resolve("broker")));
    broker.restartBroker();
    cluster = new HouseholdCluster(directory, cleanup);
    broker.writeCommandConfig(cluster.configDirectory);
    cluster.replaceHostDisk();
    Polling.waitUntil(
        "the host answers", () -> cluster.sendRequest("GET", "devices", null) != null);
    var session = Map.of("from", "08:00", "until", "07:00", "energy_kwh", 11);
    cluster.sendRequest(
        "PUT",
        "devices/car",
        Map.of("type", "ev", "max_power_watts", 7400, "sessions", List.of(session)));
    cluster.sendRequest(
        "PUT",
        "devices/heating",
        Map.of(
            "type", "heat_pump", "power_watts", 900, "max_power_watts", 1800, "max_pause", "PT1H"));
    waitForState(TARGET, "11.0");
    JsonNode button = readDiscovery(CHARGE_NOW);
    String commandTopic = button.get("command_topic").asText();

    Instant departure = cluster.tomorrow.atTime(6, 30).atZone(cluster.timeZone).toInstant();
    broker.publishMessage(
        commandTopic,
        Json.format(Map.of("type", "plugged_in", "energy_kwh", 14.8, "departure", departure)));
    waitForState(LAST_COMMAND, "accepted");
    assertThat(readState(TARGET)).isEqualTo("14.8");
    assertThat(readState("sensor/-car/target_time")).isEqualTo(departure.toString());
    Instant start = Instant.parse(readSession().get("start").asText());
    assertThat(Dispatch.sumWattMinutes(readDispatches(), start, departure)).isEqualTo(14_800 * 60);

    broker.publishMessage(commandTopic, button.get("payload_press").asText(), "-r");
    Polling.waitUntil(
        "the car charges now",
        () -> readAttributes(TARGET).path("event").asText().equals("charge_now"));
    JsonNode immediateSession = readSession();
    Instant immediateStart = Instant.parse(immediateSession.get("start").asText());
    Instant immediateEnd = readDispatches().get(0).end();
    assertThat(Dispatch.sumWattMinutes(readDispatches(), immediateStart, immediateEnd) / 60_000.0)
        .isCloseTo(immediateSession.get("energy_kwh").asDouble(), within(0.13));

    cluster.faults.killProcesses(List.of(cluster.host));
    waitForState(TARGET, Mosquitto.UNAVAILABLE);
    // The documents of a device that was removed while the host had no connection.
    for (String entity : List.of("binary_sensor/-old/dispatching", "sensor/-old/power")) {
      broker.publishMessage(getDiscoveryTopic(entity), "{}", "-r");
    }
    cluster.faults.restartWithoutPlans(cluster.host);
    waitForState(LAST_COMMAND, "refused");
    assertThat(readAttributes(LAST_COMMAND).get("error").asText()).contains("retained");
    broker.publishMessage(commandTopic, button.get("payload_press").asText());
    waitForState(LAST_COMMAND, "repeated");
    assertThat(readSession().get("start")).isEqualTo(immediateSession.get("start"));
    assertThat(readDispatches().get(0).end()).isEqualTo(immediateEnd);

    String targetAvailability = readDiscovery(TARGET).at("/availability/1/topic").asText();
    String powerTopic = readDiscovery("sensor/-heating/power").get("state_topic").asText();
    cluster.sendRequest("DELETE", "devices/car", null);
    Polling.waitUntil(
        "the car's entities are deleted",
        () -> "(null)".equals(broker.readPayloads().get(getDiscoveryTopic(DISPATCHING))));
    assertThat(broker.readPayloads()).containsEntry(targetAvailability, "offline");
    broker.replaceSubscriber();
    assertThat(broker.readPayloads().keySet())
        .doesNotContain(commandTopic)
        .filteredOn(topic -> topic.matches(".*/treeplan_\\d+-.*"))
        .containsExactlyInAnyOrder(
            getDiscoveryTopic("binary_sensor/-heating/dispatching"),
            getDiscoveryTopic("sensor/-heating/power"));

    waitForState("sensor/-heating/power", "900");
    cluster.sendRequest("DELETE", "devices/heating", null);
    Polling.waitUntil(
        "the deleted device has 0 W", () -> "0".equals(broker.readPayloads().get(powerTopic)));
  }

  private JsonNode readSession() throws Exception {
    return cluster.sendRequest("GET", "devices/car", null).get("session");
  }

  /** Reads the attributes also before the plans' first minute, when the state is unavailable. */
  private List<Dispatch> readDispatches() throws IOException {
    String topic = readDiscovery(DISPATCHING).get("json_attributes_topic").asText();
    return List.of(
        Json.MAPPER.treeToValue(
            Json.MAPPER.readTree(broker.readPayloads().get(topic)).get("planned_dispatches"),
            Dispatch[].class));
  }

  private void waitForState(String entity, String expectedState) throws Exception {
    Polling.waitUntil(
        entity + " is " + expectedState, () -> readState(entity).equals(expectedState));
  }

  private String readState(String entity) throws IOException {
    return broker.readEntity(getDiscoveryTopic(entity), "state_topic");
  }

  private JsonNode readAttributes(String entity) throws IOException {
    return Json.MAPPER.readTree(
        broker.readEntity(getDiscoveryTopic(entity), "json_attributes_topic"));
  }

  private JsonNode readDiscovery(String entity) throws IOException {
    return Json.MAPPER.readTree(broker.readPayloads().get(getDiscoveryTopic(entity)));
  }

  private String getDiscoveryTopic(String entity) {
    return "homeassistant/"
        + entity.replaceFirst("/", "/treeplan_" + cluster.agent.number())
        + "/config";
  }
}
