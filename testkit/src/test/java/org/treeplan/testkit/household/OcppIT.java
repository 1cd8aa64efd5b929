package org.treeplan.testkit.household;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;

/** A host drives a charger whose OCPP library validates the schemas. It is about 10:00. */
class OcppIT {
  private static final String PASSWORD = "0123456789abcdef0123456789abcdef";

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
    OcppCharger.assumeInstalled();
    cluster = new HouseholdCluster(directory, cleanup);
    address = cleanup.addResource(PortBlock.reserveAnyBlock()).allocateAddress();
    var settings =
        new OcppConfig.Charger("CP-1", PASSWORD, cluster.agent.id(), "car", 1, 3, 230, null);
    ConfigFiles.writeFile(
        cluster.configDirectory.resolve(OcppConfig.FILE_NAME),
        new OcppConfig(ConfigFiles.VERSION, address, List.of(settings)));
    cluster.replaceHostDisk();

    for (String[] credentials : new String[][] {{"CP-1", PASSWORD + "0"}, {"CP-2", PASSWORD}}) {
      OcppCharger stranger =
          cleanup.addResource(new OcppCharger(directory, address, credentials[0], credentials[1]));
      stranger.waitForEvent("failure");
      assertThat(stranger.readEvents()).hasSize(1);
    }
    OcppCharger charger =
        cleanup.addResource(new OcppCharger(directory, address, "CP-1", PASSWORD));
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
    charger.waitForProfile("no charge at all", List::isEmpty);
    charger.assertNoFailure();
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
}
