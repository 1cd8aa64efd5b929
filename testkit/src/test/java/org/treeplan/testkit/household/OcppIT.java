package org.treeplan.testkit.household;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.fault.Polling;

/** A host drives a charger whose OCPP library validates the schemas. It is about 10:00. */
class OcppIT {
  private static final String PASSWORD = "0123456789abcdef0123456789abcdef";
  private static final int WATTS_PER_AMPERE = 3 * 230;

  @TempDir Path directory;
  private final ExitCleanup cleanup = new ExitCleanup();
  private HouseholdCluster cluster;
  private Endpoint address;

  @AfterEach
  void stopProcesses() {
    cleanup.close();
  }

  @Test
  void followsALatePlugInChargeNowAndARestart() throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "node -e 'require(\"ocpp-rpc\")'").start().waitFor() == 0,
        "needs Node.js with ocpp-rpc on NODE_PATH");
    cluster = new HouseholdCluster(directory, cleanup);
    address = cleanup.addResource(PortBlock.reserveAnyBlock()).allocateAddress();
    var settings =
        new OcppConfig.Charger("CP-1", PASSWORD, cluster.agent.id(), "car", 1, 3, 230, null);
    ConfigFiles.writeFile(
        cluster.configDirectory.resolve(OcppConfig.FILE_NAME),
        new OcppConfig(ConfigFiles.VERSION, address, List.of(settings)));
    cluster.replaceHostDisk();

    for (String[] credentials : new String[][] {{"CP-1", PASSWORD + "0"}, {"CP-2", PASSWORD}}) {
      Charger stranger = new Charger(credentials[0], credentials[1]);
      stranger.waitForEvent("failure");
      assertThat(stranger.readEvents()).hasSize(1);
    }
    Charger charger = new Charger("CP-1", PASSWORD);
    charger.waitForEvent("booted");
    charger.waitForEvent("ClearChargingProfile");

    // The car usually arrives at 08:00, so its 11 kWh were planned before now.
    Instant departure = cluster.tomorrow.atTime(7, 0).atZone(cluster.timeZone).toInstant();
    var session = Map.of("from", "08:00", "until", "07:00", "energy_kwh", 11);
    cluster.sendRequest(
        "PUT",
        "devices/car",
        Map.of(
            "type",
            "ev",
            "max_power_watts",
            11_040,
            "min_power_watts",
            4140,
            "sessions",
            List.of(session)));
    postEvent(Map.of("type", "finished"));
    charger.waitForProfile("no charge tonight", plan -> computeKwh(plan, departure) < 0.3);

    postEvent(Map.of("type", "unplugged"));
    charger.sendStatus("Preparing");
    charger.waitForEvent("started");
    charger.waitForProfile("the late car's energy", plan -> computeKwh(plan, departure) > 10.5);
    assertThat(readCar().at("/session/event").asText()).isEqualTo("plugged_in");

    postEvent(Map.of("type", "charge_now", "energy_kwh", 22));
    List<Dispatch> immediate =
        charger.waitForProfile("charge now", plan -> computeKwh(plan, departure) > 21.5);
    assertThat(immediate.get(0).watts()).isEqualTo(11_040);
    assertThat(immediate.get(0).start()).isBefore(Instant.now().plusSeconds(61));

    JsonNode sessionBefore = readCar().get("session");
    cluster.faults.killProcesses(List.of(cluster.host));
    charger.skipEvents();
    cluster.faults.restartWithoutPlans(cluster.host);
    charger.waitForEvent("reported");
    List<Dispatch> restarted = charger.waitForProfile("a profile", plan -> true);
    assertThat(restarted.get(0).end()).isEqualTo(immediate.get(0).end());
    assertThat(readCar().at("/session/start")).isEqualTo(sessionBefore.get("start"));

    charger.sendStatus("Available");
    charger.waitForProfile("the departure", plan -> computeKwh(plan, departure) < 0.3);
    cluster.sendRequest("DELETE", "devices/car", null);
    charger.waitForEvent("ClearChargingProfile");
    assertThat(Files.readString(charger.log)).doesNotContain("\"invalid\"", "\"failure\"");
  }

  private void postEvent(Map<String, Object> event) throws Exception {
    cluster.sendRequest("POST", "devices/car/events", event);
  }

  private JsonNode readCar() throws Exception {
    return cluster.sendRequest("GET", "devices/car", null);
  }

  private static double computeKwh(List<Dispatch> plan, Instant departure) {
    return Dispatch.sumWattMinutes(plan, Instant.now(), departure) / 60_000.0;
  }

  /** Returns the periods of a profile that allow a current, each of which a charger can take. */
  private static List<Dispatch> parseProfile(JsonNode request) {
    JsonNode schedule = request.at("/csChargingProfiles/chargingSchedule");
    assertThat(schedule.get("chargingRateUnit").asText()).isEqualTo("A");
    Instant start = Instant.parse(schedule.get("startSchedule").asText());
    JsonNode periods = schedule.get("chargingSchedulePeriod");
    List<Dispatch> dispatches = new ArrayList<>();
    for (int index = 0; index < periods.size(); index++) {
      double amperes = periods.get(index).get("limit").asDouble();
      if (amperes > 0) {
        assertThat(amperes).isBetween(6.0, 16.0);
        dispatches.add(
            new Dispatch(
                start.plus(Duration.ofSeconds(periods.get(index).get("startPeriod").asLong())),
                start.plus(Duration.ofSeconds(periods.get(index + 1).get("startPeriod").asLong())),
                (int) Math.round(amperes * WATTS_PER_AMPERE)));
      }
    }
    return dispatches;
  }

  /** The process of src/test/ocpp/charger.js. */
  private final class Charger {
    private final Path log = Files.createTempFile(directory, "charger", ".log");
    private final Process process;
    private int skippedCount;

    Charger(String id, String password) throws IOException {
      process =
          new ProcessBuilder(
                  "node", "src/test/ocpp/charger.js", "ws://" + address + "/ocpp", id, password)
              .redirectOutput(log.toFile())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      cleanup.addResource(process::destroyForcibly);
    }

    void sendStatus(String status) throws IOException {
      skipEvents();
      process.getOutputStream().write((status + "\n").getBytes(UTF_8));
      process.getOutputStream().flush();
    }

    void skipEvents() throws IOException {
      skippedCount += readEvents().size();
    }

    List<JsonNode> readEvents() throws IOException {
      List<JsonNode> events = new ArrayList<>();
      for (String line : Files.readAllLines(log)) {
        events.add(Json.MAPPER.readTree(line));
      }
      return events.subList(skippedCount, events.size());
    }

    void waitForEvent(String name) throws Exception {
      Polling.waitUntil(
          "the charger has the event " + name,
          () -> readEvents().stream().anyMatch(event -> event.get("event").asText().equals(name)));
    }

    /** Waits until the newest profile satisfies {@code condition}, and returns it. */
    List<Dispatch> waitForProfile(String description, Predicate<List<Dispatch>> condition)
        throws Exception {
      List<Dispatch> newest = new ArrayList<>();
      Polling.waitUntil(
          "the charger's profile has " + description,
          () -> {
            List<JsonNode> profiles =
                readEvents().stream().filter(event -> event.has("csChargingProfiles")).toList();
            newest.clear();
            profiles.stream()
                .reduce((earlier, later) -> later)
                .map(OcppIT::parseProfile)
                .ifPresent(newest::addAll);
            return !profiles.isEmpty() && condition.test(newest);
          });
      return newest;
    }
  }
}
