package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import eu.chargetime.ocpp.model.core.ChargingProfilePurposeType;
import eu.chargetime.ocpp.model.core.Reason;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.Dispatch;

/** One fault of a charger at a time. The car is planned for 18:00 to 21:00. */
class ChargerFaultsTest extends ChargerFixture {
  @Test
  void aNightWithoutFaultsNeedsNoRevisionAndOneStart() throws IOException {
    plugCarAt(17.5);
    List<Dispatch> planned = getCar().plannedDispatches();
    runUntil(20);
    assertThat(getCar().plannedDispatches()).isEqualTo(planned);
    assertThat(getCar().warnings()).isEmpty();

    assertChargedBy(21.1);
    assertThat(charger.startRequestCount).isOne();
  }

  @Test
  void aChargeThatMovesWhileTheChargerIsOfflineIsMadeUp() throws IOException {
    startHome();
    describeCar("01:00");
    plugCar(17.5);
    hasNetwork = false;
    runMinute();
    describeCar("18:00");
    runUntil(19);
    assertThat(getCar().warnings()).singleElement().asString().contains("not connected");
    hasNetwork = true;

    assertChargedBy(22.2);
  }

  @Test
  void whatAnOutdatedProfileHasAllowedIsNotPlannedAgain() throws IOException {
    plugCarAt(17.5);
    hasNetwork = false;
    runMinute();
    describeCar("19:00");
    runUntil(22.1);
    hasNetwork = true;

    assertChargedBy(23.5);
  }

  @Test
  void aPowerFailureOfTheHomeIsMadeUp() throws IOException {
    plugCarAt(17.5);
    runUntil(19);
    charger.cutPower();
    stopHost();
    setTime(toTime(23));
    charger.restorePower(Reason.PowerLoss);
    startHostAgain();
    runUntil(28);

    // The host stores the time of its last contact every 15 minutes, up to 3 minutes late.
    assertThat(charger.chargedKwh).isBetween(SESSION_KWH - TOLERANCE_KWH, SESSION_KWH + 2.3);
  }

  @ParameterizedTest
  @CsvSource({"Reboot, 0", "PowerLoss, 0", "Reboot, 120"})
  void aRebootDuringANetworkOutagePlansNoMeteredEnergyAgain(Reason reason, int outageMinutes)
      throws IOException {
    charger.hasMeter = true;
    plugCarAt(17.9);
    hasNetwork = false;
    runUntil(20);
    charger.cutPower();
    setTime(now.plusSeconds(60L * outageMinutes));
    charger.restorePower(reason);
    hasNetwork = true;

    runUntil(24.5);

    // The limit of 11 A is 2.6% more than the car draws, and dates the stop that much earlier.
    assertThat(charger.chargedKwh).isBetween(SESSION_KWH - TOLERANCE_KWH, SESSION_KWH + 0.7);
  }

  @Test
  void aChargerThatStopsAtZeroAmperesIsStartedForTheCharge() throws IOException {
    charger.stopsAtZeroAmperes = true;
    plugCarAt(17.5);

    assertChargedBy(21.2);
    assertThat(charger.startRequestCount).isEqualTo(2);
  }

  @Test
  void aRejectedStartIsRepeatedAndReported() throws IOException {
    charger.rejectsStarts = true;
    plugCarAt(17.5);
    runUntil(18.5);
    assertThat(getCar().warnings()).singleElement().asString().contains("does not start");
    charger.rejectsStarts = false;

    assertChargedBy(21.8);
    assertThat(getCar().warnings()).isEmpty();
  }

  @Test
  void aBlockedExtraChargeKeepsItsEnergy() throws IOException {
    charger.rejectsStarts = true;
    plugCarAt(13);
    sendRequest("POST", "devices/car/events", "{\"type\": \"skip\"}");
    sendRequest("POST", "devices/car/events", "{\"type\": \"charge_now\", \"energy_kwh\": 1.5}");
    runUntil(13.6);

    charger.rejectsStarts = false;
    runUntil(14.2);

    assertThat(charger.chargedKwh).isCloseTo(1.5, within(TOLERANCE_KWH));
  }

  @Test
  void aLocalStopHoldsUntilTheMemberAsksForACharge() throws IOException {
    plugCarAt(17.5);
    runUntil(19);
    charger.stopTransaction(Reason.Local);
    runUntil(20);
    assertThat(charger.startRequestCount).isOne();
    assertThat(getCar().warnings()).singleElement().asString().contains("stopped by its user");

    sendRequest("POST", "devices/car/events", "{\"type\": \"charge_now\"}");

    assertChargedBy(22.3);
  }

  @Test
  void aChargerWithCardsIsNeverStartedAndHasAShortfall() throws IOException {
    idTags = List.of("tag");
    plugCarAt(29);
    runUntil(30.9);

    assertThat(charger.startRequestCount).isZero();
    assertThat(getCar().warnings()).singleElement().asString().contains("needs a card");
    assertThat(getSession().shortfallKwh()).isGreaterThan(SESSION_KWH - 1);
  }

  @Test
  void foreignTransactionProfilesAreClearedAndTheMaximumStays() throws IOException {
    charger.addForeignProfile(0, ChargingProfilePurposeType.TxDefaultProfile, 0);
    charger.addForeignProfile(1, ChargingProfilePurposeType.TxDefaultProfile, 0);
    charger.addForeignProfile(1, ChargingProfilePurposeType.TxProfile, 0);
    charger.addForeignProfile(0, ChargingProfilePurposeType.ChargePointMaxProfile, 10);
    plugCarAt(18.1);

    assertThat(charger.getLimitWatts()).isEqualTo(6900);
  }

  @Test
  void aLinkThatDropsBeforeTheNextProfileLeavesTheLimit() throws IOException {
    assertLimitAfterInterruptedConnection();
  }

  @ParameterizedTest
  @ValueSource(strings = {"99", "9999", "none"})
  void aChargerWithManyStackLevelsKeepsItsLimit(String maxStackLevel) throws IOException {
    charger.maxStackLevel = maxStackLevel;
    assertLimitAfterInterruptedConnection();
  }

  private void assertLimitAfterInterruptedConnection() throws IOException {
    plugCarAt(17);
    charger.closeConnection();
    charger.dropsBeforeProfile = true;
    runMinute();
    hasNetwork = false;
    runUntil(17.5);

    assertThat(charger.getLimitWatts()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"99", "-1", "none"})
  void foreignProfilesAreClearedWithoutAUsableStackLevel(String maxStackLevel) throws IOException {
    charger.maxStackLevel = maxStackLevel;
    charger.addForeignProfile(1, ChargingProfilePurposeType.TxDefaultProfile, 0);
    plugCarAt(18.1);

    assertThat(charger.getLimitWatts()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"99, 99, 999", "9999, 200, 9999", "none, 200, 999", "none, 8, 0"})
  void aForeignProfileIsClearedBesideTheHostsOwn(
      String maxStackLevel, int foreignLevel, int maxClearableLevel) throws IOException {
    charger.maxStackLevel = maxStackLevel;
    charger.maxClearableLevel = maxClearableLevel;
    plugCarAt(17);
    charger.closeConnection();
    charger.addForeignProfile(1, ChargingProfilePurposeType.TxDefaultProfile, 0, foreignLevel);

    runUntil(18.1);

    assertThat(charger.getLimitWatts()).isPositive();
    assertThat(getCar().warnings()).isEmpty();
  }

  /** The member's events are all that the host knows of the car. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondNightsArrivalGetsItsEnergyWhileTheChargerIsOffline(boolean hasConnected)
      throws IOException {
    hasNetwork = hasConnected;
    plugCarAt(17);
    hasNetwork = false;
    runMinute();
    sendRequest("POST", "devices/car/events", "{\"type\": \"plugged_in\"}");
    setTime(toTime(47));
    api.checkTime();

    sendRequest("POST", "devices/car/events", "{\"type\": \"plugged_in\"}");

    assertThat(getSession().remainingKwh()).isEqualTo(SESSION_KWH);
  }

  @Test
  void aCarsLowestPowerIsRaisedToTheChargers() throws IOException {
    plugCarAt(13);
    assertThat(((Car) getCar().description()).minPowerWatts()).isEqualTo(4140);

    describeCar("19:00");

    assertThat(((Car) getCar().description()).minPowerWatts()).isEqualTo(4140);
  }

  @Test
  void aChargerThatRejectsTenthsGetsWholeAmperes() throws IOException {
    charger.takesOnlyWholeAmperes = true;
    plugCarAt(17.5);
    assertThat(charger.getLimitWatts()).isZero();
    runUntil(18.1);

    assertThat(charger.getLimitWatts()).isEqualTo(11 * 690);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRejectedProfileIsReportedAndLeavesNoOutdatedLimit(boolean isCallError) throws IOException {
    plugCarAt(13);
    charger.rejectsProfiles = !isCallError;
    charger.failsProfiles = isCallError;
    sendRequest("POST", "devices/car/events", "{\"type\": \"charge_now\"}");
    runUntil(13.2);

    assertThat(charger.getPowerWatts()).isPositive();
    assertThat(getCar().warnings()).singleElement().asString().contains("does not follow");
  }

  @Test
  void aRebootKeepsTheStatedDeparture() throws IOException {
    charger.reportsAvailableAtBoot = true;
    plugCarAt(17.5);
    stateDeparture(28.5);
    charger.cutPower();
    setTime(toTime(20));
    charger.restorePower(Reason.PowerLoss);
    runUntil(20.1);

    assertThat(getSession().end()).isEqualTo(toTime(28.5));
  }

  @Test
  void aQueuedStopAtTheEndOfAChargeIsNoDepartureAfterAReboot() throws IOException {
    charger.stopsAtZeroAmperes = true;
    plugCarAt(20.5);
    stateDeparture(30);
    runUntil(21);
    hasNetwork = false;
    runMinute();
    setTime(getCar().plannedDispatches().get(0).end());
    runMinute();
    charger.cutPower();
    setTime(now.plusSeconds(2400));
    charger.restorePower(Reason.PowerLoss);
    hasNetwork = true;
    runMinute();
    runMinute();

    assertThat(getSession().energyKwh()).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCarThatReturnsUnseenGetsWhatWasStatedForItsNewStay(boolean isStated) throws IOException {
    plugCarAt(20.9);
    hasNetwork = false;
    runMinute();
    charger.unplugCar();
    setTime(toTime(23));
    charger.plugCar(100);
    if (isStated) {
      stateDeparture(30);
    }
    hasNetwork = true;
    runUntil(23.1);

    assertThat(getSession().end()).isEqualTo(toTime(isStated ? 30 : 31));
    assertThat(getSession().remainingKwh()).isCloseTo(isStated ? 40 : SESSION_KWH, within(1.0));
  }

  @Test
  void aDeletedCarIsSwitchedOff() throws IOException {
    plugCarAt(18.1);
    assertThat(fetchStatus("DELETE", "devices/car", "")).isBetween(200, 204);
    runUntil(18.3);

    assertThat(charger.getLimitWatts()).isZero();
  }

  private void stateDeparture(double hour) throws IOException {
    sendRequest(
        "POST",
        "devices/car/events",
        "{\"type\": \"plugged_in\", \"energy_kwh\": 40, \"departure\": \"%s\"}"
            .formatted(toTime(hour)));
  }

  private void plugCarAt(double hour) throws IOException {
    startHome();
    plugCar(hour);
  }

  private void plugCar(double hour) {
    setTime(toTime(hour));
    runMinute();
    charger.plugCar(100);
    runMinute();
    runMinute();
  }

  private void assertChargedBy(double hour) {
    runUntil(hour);
    assertThat(charger.chargedKwh).isCloseTo(SESSION_KWH, within(2 * TOLERANCE_KWH));
    assertThat(getSession().remainingKwh()).isZero();
  }
}
