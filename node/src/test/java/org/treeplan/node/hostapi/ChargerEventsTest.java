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
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.devices.TimeRange;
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
  @CsvSource({"1, EVDisconnected, 22.2", "1, PowerLoss, 9", "2, EVDisconnected, 0"})
  void aQueuedStopOfTheConnectorMakesTheEnergyDueAgain(
      int connector, Reason reason, double expectedKwh) throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(connector, now);
    setHour(12);
    // Only an arrival replaces the stated energy by the described one.
    postEvent("{\"type\": \"plugged_in\", \"energy_kwh\": 9}");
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

  @ParameterizedTest
  @EnumSource(names = {"Local", "Remote", "UnlockCommand"})
  void aStopAfterTheDepartureDoesNotBlockTheNextStart(Reason reason) {
    var model = new ChargerModel(() -> now);
    TestCharger charger = connectCharger(model);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    setHour(12);
    charger.sendStatus(ChargePointStatus.Available);
    charger.stopTransaction(transactionId, now, reason);
    pollDriver(charger);
    setHour(18.5);

    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(model.startRequestCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"22.45, false, 0", "22.85, false, 22.2", "22.85, true, 9"})
  void anAbsenceCountsFromTheQueuedStop(double returnHour, boolean isStated, double expectedKwh)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    setHour(22);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    Instant departure = now;
    charger.closeConnection();
    setHour(22.4);
    charger.openConnection();
    charger.stopTransaction(transactionId, departure, Reason.EVDisconnected);
    sendStatus(charger, ChargePointStatus.Available);
    setHour(returnHour);
    if (isStated) {
      postEvent("{\"type\": \"plugged_in\", \"energy_kwh\": 9}");
    }

    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @ParameterizedTest
  @CsvSource({"Reboot, 0", "Reboot, 10", "Other, 0", "Other, 3", "HardReset, 10", "Local, 3"})
  void aStopThatIsStampedAtBootDatesFromTheSilence(Reason reason, int connectionDelayMinutes)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    setHour(17);
    postEvent("{\"type\": \"plugged_in\", \"energy_kwh\": 9}");
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    charger.closeConnection();
    setHour(23);
    charger.openConnection();
    charger.sendBoot();

    charger.stopTransaction(transactionId, now.minusSeconds(60L * connectionDelayMinutes), reason);
    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isCloseTo(9, within(0.2));
  }

  @ParameterizedTest
  @CsvSource({
    "EVDisconnected, 4, false, 40, 40",
    "EVDisconnected, 7200, false, 40, 40",
    "EVDisconnected, 7200, true, 9, 9",
    "EVDisconnected, 86400, false, 40, 22.2",
    "Local, 4, true, 9, 9",
    "Local, 7200, false, 9, 22.2",
    "Local, 7200, false, 40, 40"
  })
  void aSlowlyReplayedQueueKeepsTheStatedEnergy(
      Reason reason,
      int arrivalDelaySeconds,
      boolean restartsDriver,
      int statedKwh,
      double expectedKwh)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    charger.closeConnection();
    setHour(13);
    Instant departure = now;
    setHour(22.1);
    postEvent("{\"type\": \"plugged_in\", \"energy_kwh\": %s}".formatted(statedKwh));
    setHour(22.5);
    charger.openConnection();
    charger.stopTransaction(transactionId, departure, reason);
    sendStatus(charger, ChargePointStatus.Available);
    setTime(now.plusSeconds(arrivalDelaySeconds));
    api.checkTime();
    charger = restartsDriver ? connectCharger() : charger;

    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true", "false, true"})
  void anExtraChargeMakesUpAllOfItsLosses(boolean hasSession, boolean hasShortLoss)
      throws IOException {
    setHour(11);
    if (!hasSession) {
      sendRequest(
          "PUT",
          "devices/car",
          """
          {"type": "ev", "max_power_watts": 7400,
           "sessions": [{"weekdays": [%s], "from": "18:00", "until": "07:00", "energy_kwh": 9}]}\
          """
              .formatted(now.atZone(ZONE).getDayOfWeek().plus(3).getValue()));
    }
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    setHour(12);
    if (hasSession) {
      postEvent("{\"type\": \"skip\"}");
    }
    postEvent("{\"type\": \"charge_now\", \"energy_kwh\": 22.2}");
    sendStatus(charger, ChargePointStatus.Charging);
    if (hasShortLoss) {
      setHour(12.2);
      sendStatus(charger, ChargePointStatus.SuspendedEVSE);
      sendStatus(charger, ChargePointStatus.Charging);
    }
    setHour(12.5);
    sendStatus(charger, ChargePointStatus.Charging);
    charger.closeConnection();
    setHour(16);
    charger.openConnection();
    charger.sendBoot();

    charger.stopTransaction(transactionId, now, Reason.PowerLoss);
    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isCloseTo(18.5, within(0.3));
  }

  @ParameterizedTest
  @CsvSource({"-1, false, 22.2", "0, false, 22.2", "42, false, 22.2", "-1, true, 0", "42, true, 0"})
  void aStopWithAnUnknownIdConcernsTheOnlyConnector(
      int transactionId, boolean hasOtherConnector, double expectedKwh) throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    charger.sendStatus(hasOtherConnector ? 2 : 0, ChargePointStatus.Available, null);
    Instant departure = now.plus(Duration.ofHours(1));
    setHour(22);

    charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    charger.stopTransaction(transactionId, departure, Reason.EVDisconnected);
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @Test
  void aCurtailmentOutlastsARestart() throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    setTime(TODAY.getStart().plus(Duration.ofHours(19)));
    sendStatus(charger, ChargePointStatus.Charging);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    setHour(22);
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isCloseTo(14.8, within(0.2));
  }

  /** Without timestamps, the fault dates from the start of the silence. */
  @ParameterizedTest
  @CsvSource({"true, false, 7.4", "true, true, 7.4", "false, false, 22.2"})
  void aQueuedFaultIsMadeUp(boolean hasTimestamps, boolean isReplayedSlowly, double expectedKwh)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    charger.closeConnection();
    setHour(22);

    charger.openConnection();
    int hour = 18;
    for (ChargePointStatus status :
        List.of(
            ChargePointStatus.Charging,
            ChargePointStatus.Faulted,
            ChargePointStatus.Charging,
            ChargePointStatus.SuspendedEVSE)) {
      charger.sendStatus(
          1, status, hasTimestamps ? TODAY.getStart().plus(Duration.ofHours(hour)) : null);
      if (isReplayedSlowly && hour == 18) {
        pollDriver(charger);
      }
      hour++;
    }
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isCloseTo(expectedKwh, within(0.2));
  }

  @Test
  void moreLossesThanTheLogKeepsAreAllMadeUp() throws IOException {
    setHour(22);
    for (int index = 0; index < 80; index++) {
      Instant start = TODAY.getStart().plus(Duration.ofHours(18)).plusSeconds(120L * index);
      api.getDeviceControl()
          .applyUndelivered(AGENT, "car", new TimeRange(start, start.plusSeconds(110)));
    }

    // The log closes 16 gaps of 10 s.
    assertThat(fetchRemainingKwh()).isCloseTo(7.4 * (80 * 110 + 16 * 10) / 3600, within(0.02));
  }

  @Test
  void theTimeThatAStaleClockSkipsIsNotDelivered() throws IOException {
    TestCharger charger = connectCharger();
    setHour(17);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    host.hasLedgerTime = false;
    restartHost();
    charger = connectCharger();
    charger.sendBoot();
    charger.stopTransaction(transactionId, now, Reason.PowerLoss);
    sendStatus(charger, ChargePointStatus.Preparing);
    charger.startTransaction(1, now);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    setHour(23);
    host.hasLedgerTime = true;
    api.checkTime();
    pollDriver(charger);

    assertThat(fetchRemainingKwh()).isCloseTo(SESSION_KWH, within(0.2));
  }

  /** A charger whose clock is behind stamps its starts that way too. */
  @ParameterizedTest
  @CsvSource({"true, 0, 22.2", "false, 0, 22.2", "false, 90, 0"})
  void aStopThatArrivesLateKeepsItsTime(boolean reconnects, int clockLagMinutes, double expectedKwh)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    setHour(17);
    int transactionId = charger.startTransaction(1, now.minusSeconds(60L * clockLagMinutes));
    setHour(22.5);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    if (reconnects) {
      charger.closeConnection();
      charger.openConnection();
    }

    charger.stopTransaction(transactionId, now.minusSeconds(5400), Reason.EVDisconnected);
    charger.startTransaction(1, now.minusSeconds(60L * Math.max(30, clockLagMinutes)));
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  @ParameterizedTest
  @CsvSource({"16, 22.2", "21.9, 2"})
  void aStatedEnergyEndsWithItsUnseenStay(double secondDepartureHour, double expectedKwh)
      throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    charger.closeConnection();
    setHour(14.1);
    postEvent("{\"type\": \"plugged_in\", \"energy_kwh\": 2}");
    setHour(22.1);

    charger.openConnection();
    charger.stopTransaction(transactionId, ChargerFixture.toTime(13), Reason.EVDisconnected);
    transactionId = charger.startTransaction(1, ChargerFixture.toTime(14));
    charger.stopTransaction(
        transactionId, ChargerFixture.toTime(secondDepartureHour), Reason.EVDisconnected);
    charger.startTransaction(1, ChargerFixture.toTime(22));
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
  }

  /** The larger energy and the earlier departure apply. */
  @ParameterizedTest
  @CsvSource({"40, 29, 40, 29", "2, 29, 22.2, 29", "40, 80, 40, 31"})
  void anErrandKeepsWhatWasStatedUnlessTheDescriptionAsksForMore(
      int statedKwh, int statedHour, double expectedKwh, int expectedHour) throws IOException {
    TestCharger charger = connectCharger();
    setHour(18);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    postEvent(
        "{\"type\": \"plugged_in\", \"energy_kwh\": %s, \"departure\": \"%s\"}"
            .formatted(statedKwh, ChargerFixture.toTime(statedHour)));
    setHour(19);
    sendStatus(charger, ChargePointStatus.Available);
    setHour(19.75);

    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isEqualTo(expectedKwh);
    assertThat(sendRequest("GET", "devices/car", "").at("/session/end").asText())
        .isEqualTo(ChargerFixture.toTime(expectedHour).toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 34})
  void anErrandBeforeTheWindowDoesNotPostponeAStatedSession(int statedHour) throws IOException {
    TestCharger charger = connectCharger();
    setHour(12);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    postEvent(
        "{\"type\": \"plugged_in\", \"energy_kwh\": 120, \"departure\": \"%s\"}"
            .formatted(ChargerFixture.toTime(statedHour)));
    setHour(12.5);
    sendStatus(charger, ChargePointStatus.Available);
    setHour(13.25);

    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isEqualTo(120);
    assertThat(sendRequest("GET", "devices/car", "").at("/session/shortfall_kwh").asText())
        .isEqualTo("0.0");
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 23})
  void aPowerCutThatLosesTheDiskIsMadeUp(int stampHour) throws IOException {
    TestCharger charger = connectCharger();
    setHour(16);
    sendStatus(charger, ChargePointStatus.SuspendedEVSE);
    int transactionId = charger.startTransaction(1, now);
    storeBackups();
    setHour(23);
    loseDisk();
    Files.delete(directory.resolve("CP-1.json"));
    readBackups();
    api.checkTime();

    charger = connectCharger();
    charger.sendBoot();
    charger.stopTransaction(transactionId, ChargerFixture.toTime(stampHour), Reason.PowerLoss);
    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(fetchRemainingKwh()).isCloseTo(SESSION_KWH, within(0.2));
  }

  @Test
  void anArrivalDropsAnExtraChargeThatHasEnded() throws IOException {
    TestCharger charger = connectCharger();
    sendStatus(charger, ChargePointStatus.Available);
    setHour(9);
    postEvent("{\"type\": \"charge_now\", \"energy_kwh\": 9}");
    pollDriver(charger);
    setHour(17);
    pollDriver(charger);

    sendStatus(charger, ChargePointStatus.Preparing);

    assertThat(api.getDeviceControl().getDevice(AGENT, "car").plannedDispatches().get(0).start())
        .isEqualTo(ChargerFixture.toTime(18));
  }

  @Test
  void aRestartKeepsTheMembersDeparture() throws IOException {
    setHour(18);
    sendStatus(connectCharger(), ChargePointStatus.SuspendedEVSE);
    postEvent("{\"type\": \"unplugged\"}");
    setHour(18.2);

    sendStatus(connectCharger(), ChargePointStatus.SuspendedEVSE);

    assertThat(fetchRemainingKwh()).isZero();
  }

  private void postEvent(String event) throws IOException {
    sendRequest("POST", "devices/car/events", event);
  }

  private TestCharger connectCharger() {
    return connectCharger(new ChargerModel(() -> now));
  }

  private TestCharger connectCharger(ChargerModel responder) {
    var charger =
        new TestCharger(
            AGENT,
            api.getDeviceControl(),
            directory.resolve("CP-1.json"),
            null,
            () -> now,
            responder);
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
