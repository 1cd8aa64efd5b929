package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import eu.chargetime.ocpp.model.core.ChargePointStatus;
import eu.chargetime.ocpp.model.core.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.ocpp.ChargerModel;
import org.treeplan.node.ocpp.TestCharger;

/** A charger's reports become the events of a car that is planned for 18:00 to 21:00. */
class ChargerEventsTest extends HomeRoutesFixture {
  private static final double SESSION_KWH = 22.2;

  @BeforeEach
  void describeCar() throws IOException {
    setHour(-2);
    sendRequest(
        "PUT",
        "devices/car",
        """
        {"type": "ev", "max_power_watts": 7400,
         "sessions": [{"from": "18:00", "until": "07:00", "energy_kwh": 22.2}]}\
        """);
    commitPlan(0);
    setHour(6);
    api.checkTime();
  }

  @Test
  void aPlugInWaitsUntilTheBackupHasRestoredTheCar() throws IOException {
    storeBackups();
    setHour(22);
    loseDisk();
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    readBackups();
    api.checkTime();
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isEqualTo(SESSION_KWH);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 22.2"})
  void aNewDiskTakesACarThatWasPluggedInForAnArrivalOnlyAfterAStop(
      boolean hasStopped, double expectedKwh) throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    Instant departure = now.plus(Duration.ofHours(1));
    storeBackups();
    setHour(22);
    loseDisk();
    Files.delete(directory.resolve("CP-1.json"));
    charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    if (hasStopped) {
      charger.stopTransaction(transactionId, departure, Reason.EVDisconnected);
    }

    readBackups();
    api.checkTime();
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @ParameterizedTest
  @CsvSource({"1, EVDisconnected, 22.2", "1, PowerLoss, 22.2", "2, EVDisconnected, 0"})
  void aQueuedStopOfTheConnectorMakesTheEnergyDueAgain(
      int connector, Reason reason, double expectedKwh) throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(connector, now);
    Instant departure = now.plus(Duration.ofHours(1));
    setHour(22);
    charger = connectCharger();

    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    charger.stopTransaction(transactionId, departure, reason);
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @ParameterizedTest
  @CsvSource({"true, 22.25, 22.2", "false, 22.25, 0", "false, 23, 22.2"})
  void onlyAShortAbsenceFromAKnownTimeIsResumed(
      boolean wasDisconnected, double returnHour, double expectedKwh) throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    setHour(22);
    charger = wasDisconnected ? connectCharger() : charger;

    sendStatus(charger, ChargePointStatus.Available);
    setHour(returnHour);
    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @Test
  void anOldDiskTakesNoCarThatHasStayedForAnArrival() throws IOException {
    Path oldDisk = copyDisk();
    setHour(17.5);
    sendStatus(connectCharger(), ChargePointStatus.SuspendedEVSE);
    storeBackups();
    setHour(22);
    replaceDisk(oldDisk);
    Files.delete(directory.resolve("CP-1.json"));
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    readBackups();
    api.checkTime();
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isZero();
  }

  @Test
  void anOldDiskThatHasMissedADepartureTakesTheCarForAnArrival() throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    Path oldDisk = copyDisk();
    byte[] oldRecord = Files.readAllBytes(directory.resolve("CP-1.json"));
    setHour(8);
    sendStatus(charger, ChargePointStatus.Available);
    storeBackups();
    setHour(22);
    replaceDisk(oldDisk);
    Files.write(directory.resolve("CP-1.json"), oldRecord);
    charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    readBackups();
    api.checkTime();
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isEqualTo(SESSION_KWH);
  }

  @ParameterizedTest
  @CsvSource({"PowerLoss, 14.8", "Reboot, 0"})
  void onlyAPowerLossMakesUpTheEnergyOfTheHostsDowntime(Reason reason, double expectedKwh)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    setTime(TODAY.getStart().plus(Duration.ofHours(19)));
    api.checkTime();
    sendStatus(charger, ChargePointStatus.Charging);
    rounds.close();
    setHour(22);
    restartHost();
    assertThat(sendRequest("GET", "devices/car", "").at("/session/unverified_kwh").asDouble())
        .isCloseTo(14.8, within(0.01));
    charger = connectCharger();

    charger.stopTransaction(transactionId, now, reason);
    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isCloseTo(expectedKwh, within(0.01));
  }

  private TestCharger connectCharger() {
    var charger =
        new TestCharger(
            AGENT,
            api.getDeviceControl(),
            directory.resolve("CP-1.json"),
            null,
            () -> now,
            new ChargerModel(() -> now));
    charger.openConnection();
    return charger;
  }

  private void sendStatus(TestCharger charger, ChargePointStatus status) {
    charger.sendStatus(status);
    pollDriver(charger);
  }

  private void pollDriver(TestCharger charger) {
    setTime(now.plusSeconds(2));
    charger.pollDriver();
  }

  private double fetchRemainingKwh() throws IOException {
    return sendRequest("GET", "devices/car", "").at("/session/remaining_kwh").asDouble();
  }
}
