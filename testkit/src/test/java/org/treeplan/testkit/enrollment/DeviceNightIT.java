package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.testkit.household.Mosquitto;
import org.treeplan.testkit.household.OcppCharger;

/**
 * Two nights elapse on a host process that drives a charger and Mosquitto. The test advances the
 * host's clock, so the ledger is down. The car takes what the charger's stored profile allows.
 */
@Timeout(600)
class DeviceNightIT {
  private static final String HOME = "home";
  private static final String PASSWORD = "0123456789abcdef0123456789abcdef";
  private static final int MAX_WATTS = 11_040;
  private static final double ONE_MINUTE_KWH = MAX_WATTS / 60_000.0;

  private final ExitCleanup cleanup = new ExitCleanup();
  private LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(1);
  private TestDeployment deployment;
  private Mosquitto broker;
  private OcppCharger charger;
  private ApiClient host;
  private String carTopic;
  private List<Dispatch> profile = List.of();
  private Instant meteredUntil = toInstant("21:00");
  private double meteredKwh;

  @AfterEach
  void stopProcesses() {
    cleanup.close();
  }

  /** The nights share a host, because one without a ledger first waits 2 minutes for backups. */
  @Test
  void aCarGetsItsEnergyEachNight(@TempDir Path root) throws Exception {
    OcppCharger.assumeInstalled();
    startHome(root);
    runNightWithARejectedStartARebootAndAnOutage();

    charger.sendStatus("Available");
    deployment.waitUntil(() -> !readCarEvent().equals("plugged_in"));
    date = date.plusDays(1);
    meteredKwh = 0;
    skipTime("21:00");
    runNightWithALatePlugInARestartAndChargeNow();
    charger.assertNoFailure();
  }

  private void runNightWithARejectedStartARebootAndAnOutage() throws Exception {
    charger.sendCommand("reject-next-start");
    charger.sendStatus("Preparing");
    charger.waitForEvent("rejected");
    charger.waitForEvent("started");
    waitForProfileUntil("07:00", 44);
    advanceClock("22:00", MAX_WATTS);

    reportCharging();
    charger.sendCommand("reboot");
    charger.waitForEvent("started");
    waitForProfileUntil("07:00", 44 - meteredKwh);
    advanceClock("23:00", MAX_WATTS);

    reportCharging();
    charger.sendCommand("cut-power");
    charger.waitForEvent("off");
    skipTime("01:30");
    charger.sendCommand("restore-power");
    charger.waitForEvent("started");
    waitForProfileUntil("07:00", 44 - meteredKwh);
    advanceClock("06:30", 0);

    // The host dates each of the two interruptions up to 3 minutes early, and rounds up.
    assertThat(meteredKwh).isBetween(44.0, 44 + 9 * ONE_MINUTE_KWH);
  }

  private void runNightWithALatePlugInARestartAndChargeNow() throws Exception {
    charger.sendStatus("Preparing");
    charger.waitForEvent("started");
    waitForProfileUntil("07:00", 44);
    advanceClock("22:00", MAX_WATTS);

    deployment.killProcess(HOME);
    charger.skipEvents();
    deployment.setWallClock(toInstant("00:30"));
    deployment.startProcess("host", HOME);
    charger.waitForEvent("reported");
    advanceClock("00:30", MAX_WATTS);
    profile = charger.waitForProfile("any content", unused -> true);
    advanceClock("03:00", 0);
    assertThat(meteredKwh).isBetween(44.0, 44 + ONE_MINUTE_KWH);

    broker.publishMessage(carTopic + "command", "{\"type\": \"charge_now\", \"energy_kwh\": 5}");
    waitForProfileUntil("04:00", 5);
    advanceClock("03:15", MAX_WATTS);
    advanceClock("07:00", 0);

    assertThat(meteredKwh).isBetween(49.0, 49 + 2 * ONE_MINUTE_KWH);
  }

  /** Describes a car that usually arrives at 12:00, and sets the clock to 21:00. */
  private void startHome(Path root) throws Exception {
    broker = cleanup.addResource(new Mosquitto(root.resolve("broker")));
    broker.restartBroker();
    deployment = cleanup.addResource(new TestDeployment(root));
    deployment.startSingleReplica(ZoneOffset.UTC);
    deployment.joinHome(
        HOME,
        deployment.runAsOperator("enroll invite home --daily-kwh 9"),
        " --power-limit-watts 17250");
    deployment.startProcess("host", HOME);
    host = deployment.createHostClient(HOME);
    var session = Map.of("from", "12:00", "until", "07:00", "energy_kwh", 44);
    var car = Map.of("type", "ev", "max_power_watts", MAX_WATTS, "sessions", List.of(session));
    deployment.waitUntil(
        () -> host.sendRequest("PUT", "/v1/agents/home/devices/car", car).length > 0);
    deployment.killProcess("ledger-0");
    deployment.killProcess(HOME);

    Path config = root.resolve("home/config");
    broker.writeCommandConfig(config);
    Endpoint address = Endpoint.parse(deployment.allocateAddress());
    var settings = new OcppConfig.Charger("CP-1", PASSWORD, HOME, "car", 1, 3, 230, null);
    ConfigFiles.writeFile(
        config.resolve(OcppConfig.FILE_NAME),
        new OcppConfig(ConfigFiles.VERSION, address, List.of(settings)));
    carTopic =
        "treeplan/agent-%s/devices/car/"
            .formatted(deployment.readHost(HOME).agents().get(0).number());
    deployment.setWallClock(meteredUntil);
    deployment.startProcess("host", HOME);
    deployment.waitUntil(() -> host.getJson("/health").isObject());
    charger = cleanup.addResource(new OcppCharger(root, address, "CP-1", PASSWORD));
    charger.waitForEvent("booted");
  }

  private void waitForProfileUntil(String time, double expectedKwh) throws Exception {
    profile =
        charger.waitForProfile(
            expectedKwh + " kWh by " + time, plan -> sumKwh(plan, toInstant(time)) >= expectedKwh);
  }

  /** Without a message or a poll since the clock's step, the skipped hour would be a silence. */
  private void reportCharging() throws Exception {
    charger.sendStatus("Charging");
    charger.waitForEvent("done");
  }

  private String readCarEvent() throws IOException, InterruptedException {
    return host.getJson("/v1/agents/home/devices/car").at("/session/event").asText();
  }

  /** Sets the clock to {@code time} without metering the car. */
  private void skipTime(String time) throws Exception {
    meteredUntil = toInstant(time);
    deployment.setWallClock(meteredUntil.plusSeconds(2));
    deployment.waitUntil(
        () ->
            !Instant.parse(host.getJson("/v1/status").get("time").asText()).isBefore(meteredUntil));
  }

  /** Meters the car until {@code time}, when the charger and MQTT must have the same power. */
  private void advanceClock(String time, int expectedWatts) throws Exception {
    Instant now = toInstant(time);
    meteredKwh += sumKwh(profile, now);
    skipTime(time);
    deployment.waitUntil(
        () ->
            Integer.toString(expectedWatts)
                .equals(broker.readPayloads().get(carTopic + "power/state")));
    assertThat(Dispatch.sumWattMinutes(profile, now, now.plusSeconds(60)))
        .as(time)
        .isEqualTo(expectedWatts);
  }

  private double sumKwh(List<Dispatch> plan, Instant end) {
    return Dispatch.sumWattMinutes(plan, meteredUntil, end) / 60_000.0;
  }

  private Instant toInstant(String text) {
    LocalTime time = LocalTime.parse(text);
    return date.plusDays(time.isBefore(LocalTime.NOON) ? 1 : 0)
        .atTime(time)
        .toInstant(ZoneOffset.UTC);
  }
}
