package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.ocpp.ChargerModel;
import org.treeplan.node.ocpp.TestCharger;

/** A host drives a {@link ChargerModel}, minute by minute. */
abstract class ChargerFixture extends HomeRoutesFixture {
  static final double SESSION_KWH = 22.2;

  /** The driver leaves less than a minute unreported, and a simulated minute has two steps. */
  static final double TOLERANCE_KWH = 2.0 * ChargerModel.CAR_WATTS / 60_000;

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  final ChargerModel charger = new ChargerModel(() -> now);
  @Nullable List<String> idTags;
  boolean hasNetwork = true;

  /** Null while the host is down. */
  private @Nullable TestCharger link;

  /** Starts the host's driver at noon, with a car that needs its energy from 18:00 until 07:00. */
  final void startHome() throws IOException {
    setHour(-2);
    describeCar("18:00");
    commitPlan(0);
    setTime(toTime(12));
    startDriver();
  }

  final void describeCar(String from) throws IOException {
    sendRequest(
        "PUT",
        "devices/car",
        """
        {"type": "ev", "max_power_watts": %s, "min_power_watts": 1400,
         "sessions": [{"from": "%s", "until": "07:00", "energy_kwh": %s}]}\
        """
            .formatted(ChargerModel.CAR_WATTS, from, SESSION_KWH));
  }

  final boolean isHostUp() {
    return link != null;
  }

  final void stopHost() {
    charger.closeConnection();
    link = null;
  }

  final void startHostAgain() throws IOException {
    restartHost();
    startDriver();
  }

  final void runUntil(double hour) {
    while (now.isBefore(toTime(hour))) {
      runMinute();
    }
  }

  /** Starts and ends at a whole minute. Its first seconds let the messages of a change pass. */
  final void runMinute() {
    Instant end = now.plusSeconds(60);
    TestCharger host = link;
    if (host == null || !hasNetwork) {
      charger.closeConnection();
    } else if (charger.hasPower() && !charger.isConnected()) {
      charger.openConnection(host);
      advanceTime(POLL_INTERVAL);
      host.pollDriver();
    }
    charger.updateState();
    advanceTime(POLL_INTERVAL);
    if (host != null) {
      api.checkTime();
      host.pollDriver();
    }
    charger.updateState();
    advanceTime(Duration.between(now, end));
  }

  final DeviceState getCar() {
    return api.getDeviceControl().getDevice(AGENT, "car");
  }

  final DeviceState.SessionState getSession() {
    return Objects.requireNonNull(getCar().session());
  }

  static Instant toTime(double hour) {
    return TODAY.getStart().plusSeconds(60 * Math.round(60 * hour));
  }

  private void advanceTime(Duration duration) {
    charger.chargeCar(duration);
    setTime(now.plus(duration));
  }

  private void startDriver() {
    api.checkTime();
    link =
        new TestCharger(
            AGENT,
            api.getDeviceControl(),
            directory.resolve("CP-1.json"),
            idTags,
            () -> now,
            charger);
  }
}
