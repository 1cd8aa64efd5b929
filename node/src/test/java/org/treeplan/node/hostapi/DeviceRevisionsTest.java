package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.devices.ChargerReport;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.member.Candidates;

/** What new generated plans keep: the instruction, its statement, and a choice for the next run. */
class DeviceRevisionsTest extends DevicesFixture {
  @ParameterizedTest
  @CsvSource({"6, false", "19, false", "6, true", "19, true"})
  void lessEnergyShortensTheDispatch(int kwh, boolean isAmended) throws IOException {
    Dispatch selected = selectNight().get(0);
    setHour(17.8);

    postEvent("{'type':'plugged_in','energy_kwh':%s}".formatted(kwh));
    if (isAmended) {
      ledger.openRun(Duration.ofMinutes(5)).setTotalWatts(createFallingTotal()).finishRun();
    }

    assertThat(listDispatches(0, 0, 36))
        .singleElement()
        .matches(run -> run.start().equals(selected.start()) && run.watts() == selected.watts());
    assertThat(sumKwh(0, 36)).isBetween((double) kwh, kwh + 0.13);
  }

  @Test
  void moreEnergyExtendsTheDispatch() throws IOException {
    Dispatch selected = selectNight().get(0);
    setHour(17.8);

    postEvent("{'type':'plugged_in','energy_kwh':30}");

    assertThat(listDispatches(0, 0, 36))
        .singleElement()
        .matches(
            run -> !run.start().isAfter(selected.start()) && !run.end().isBefore(selected.end()));
    assertThat(sumKwh(0, 36)).isBetween(30.0, 30.13);
  }

  @Test
  void anEarlierDepartureTakesTheNearestMinutes() throws IOException {
    selectNight();
    setHour(17.8);

    postEvent("{'type':'plugged_in','departure':'%s'}".formatted(toInstant(26)));

    assertThat(listDispatches(0, 0, 36)).containsExactly(createDispatch(23, 26, 7400));
  }

  @Test
  void anotherDeviceLeavesTheDispatchesAsTheyAre() throws IOException {
    List<Dispatch> selected = selectNight();

    putDevice("boiler", BOILER);
    putDevice("house", "{'type':'base_load','daily_kwh':24}");

    assertThat(listDispatches(0, 0, 36)).isEqualTo(selected);
  }

  @Test
  void aFrozenNightLeavesCandidatesForTheEvening() throws IOException {
    setHour(-2);
    putDevice("car", CAR);
    commitPlan(0);
    setHour(14.5);
    api.checkTime();
    commitNextPlan(0);

    for (double hour : new double[] {17, 18, 19}) {
      setHour(hour);
      api.checkTime();

      assertThat(listDispatches(0, 0, 36)).containsExactly(createDispatch(18, 21, 7400));
      assertThat(getSource(TODAY)).isEqualTo("selection");
      Candidates offered = ledger.openRun(Duration.ofMinutes(5)).getCandidates();
      ledger.finishRun();
      assertThat(Arrays.stream(offered.eligibleIndexes()))
          .hasSizeGreaterThanOrEqualTo(4)
          .anyMatch(index -> offered.plans().getWatts(index)[82] < 1000);
    }
  }

  @Test
  void aStartRenewsNoCandidates() throws IOException {
    selectNight();
    setHour(17);
    JsonNode before = sendRequest("GET", "plans/" + TODAY.date(), "");

    restartHost();
    api.checkTime();

    assertThat(sendRequest("GET", "plans/" + TODAY.date(), "")).isEqualTo(before);
  }

  @Test
  void theLookaheadHasTheNextDatesSessionsOnce() throws IOException {
    setHour(-2);
    putDevice("house", "{'type':'base_load','daily_kwh':0}");
    putDevice("boiler", BOILER.replace("10:00", "00:00").replace("22:00", "03:00"));

    int[] watts = ledger.openRun().getCandidates().plans().getWatts(0);
    ledger.countPlan(0).finishRun();
    setHour(11);
    api.checkTime();
    putDevice("boiler", BOILER.replace("10:00", "00:00").replace("22:00", "04:00"));

    assertThat(Arrays.stream(watts, 96, 108).sum()).isBetween(8 * 2000 - 2, 8 * 2000 + 2);
    assertThat(getSource(TODAY)).isEqualTo("selection");
    assertThat(fetchSlots(TOMORROW).findValues("watts").stream().mapToInt(JsonNode::asInt).sum())
        .isEqualTo(8 * 2000);
  }

  @ParameterizedTest
  @CsvSource({"22, plugged_in", "23, charge_now", "26, plugged_in", "30.75, unplugged"})
  void anEventKeepsTheShiftAndTheBurden(double hour, String type) throws IOException {
    selectNight();
    setHour(hour);
    api.checkTime();

    postEvent("{'type':'%s'}".formatted(type));
    setHour(hour + 0.5);
    putDevice("car", CAR.replace("1400", "1500"));

    setHour(32);
    sendRequest(
        "PUT",
        "meter/" + TODAY.date(),
        Json.format(
            Map.of(
                "start", TODAY.getStart(), "duration", "P1D", "unit", "W", "values", new int[96])));
    assertThat(
            sendRequest("GET", "statements/2027-02", "").at("/total/planned_shift_kwh").asDouble())
        .isBetween(22.19, 22.21);
    assertThat(sendRequest("GET", "days", "").get("days"))
        .filteredOn(day -> day.get("date").asText().equals(TODAY.date().toString()))
        .singleElement()
        .matches(day -> day.get("burden").asDouble() == 1);
  }

  @Test
  void aReplacementStopsOnlyTheDevicesThatItNames() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    putDevice("boiler", BOILER.replace("10:00", "04:00").replace("22:00", "11:00"));
    putDevice(
        "pump",
        "{'type':'heat_pump','power_watts':1000,'max_power_watts':2000,'max_pause':'PT1H'}");
    setHour(22);

    submitPlans(200, TODAY, "?overlap=replace", planCharge(TODAY, 22, PlanBuilder.DEVICE, 26));
    setHour(22.5);
    api.checkTime();

    assertThat(listDispatches(1, 24, 48)).containsExactly(createDispatch(28, 30, 2000));
    assertThat(listDispatches(2, 24, 48)).containsExactly(createDispatch(24, 48, 1000));
  }

  @Test
  void chargeNowStartsAlthoughTomorrowsPlansChargeThatNight() throws IOException {
    setHour(12);
    putDevice("car", CAR.replace("18:00", "22:00").replace("22.2", "3.7"));
    submitPlans(
        200,
        TOMORROW,
        "?overlap=replace",
        planTomorrow().addLoad(PlanBuilder.DEVICE, 2, 3, CAR_WATTS));
    postEvent("{'type':'plugged_in'}");
    setTime(toInstant(19).minusSeconds(30));

    postEvent("{'type':'charge_now'}");

    assertThat(listDispatches(0, 0, 24)).containsExactly(createDispatch(19, 19.5, 7400));
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 11})
  void anUndeliveredRunIsMadeUp(double outageHour) throws IOException {
    setHour(9);
    putDevice("boiler", BOILER);
    setTime(toInstant(13).minusSeconds(30));

    api.getDeviceControl()
        .applyUndelivered(AGENT, "boiler", new TimeRange(toInstant(outageHour), toInstant(13)));

    assertThat(listDispatches(0, 13, 24))
        .containsExactly(createDispatch(13, 25 - outageHour, 2000));
  }

  @ParameterizedTest
  @CsvSource({"18:00, 0", "06:00, 22.2"})
  void aCarsClosedWindowCountsOnlyForASimilarOne(String editedFrom, double expectedKwh)
      throws IOException {
    setHour(12);
    putDevice("car", CAR);
    setHour(32);
    api.checkTime();

    putDevice("car", CAR.replace("18:00", editedFrom).replace("07:00", "17:00"));

    assertThat(sumKwh(32, 41)).isEqualTo(expectedKwh);
  }

  @Test
  void anEditAfterTheWindowRepeatsNoRun() throws IOException {
    setHour(12);
    putDevice("boiler", BOILER.replace("10:00", "13:00").replace("22:00", "17:00"));
    setHour(17.5);

    putDevice("boiler", BOILER.replace("10:00", "16:00"));

    assertThat(listDispatches(0, 0, 48))
        .containsExactly(createDispatch(13, 15, 2000), createDispatch(40, 42, 2000));
  }

  @Test
  void aChargersReportAfterADamagedFileKeepsTheInstruction() throws IOException {
    List<Dispatch> selected = selectNight();
    Files.writeString(directory.resolve("devices/0.json"), "{");
    restartHost();

    api.getDeviceControl().applyChargerReport(AGENT, "car", ChargerReport.ARRIVAL);

    assertThat(listDispatches(0, 0, 36)).isEqualTo(selected);
    assertThat(server.sendRequest("GET", "/health", "none", "").body())
        .contains("describe its devices again");
  }

  @Test
  void aChargersReportOnAnOldDiskKeepsTheStatedEnergy() throws IOException {
    selectNight();
    Path oldDisk = copyDisk();
    setHour(17);
    postEvent("{'type':'plugged_in','energy_kwh':50}");
    storeBackups();
    setHour(17.5);
    replaceDisk(oldDisk);

    api.getDeviceControl().applyChargerReport(AGENT, "car", ChargerReport.ARRIVAL);
    readBackups();
    api.checkTime();

    assertThat(sumKwh(17, 31)).isBetween(50.0, 50.13);
  }

  @Test
  void anEventOfAFastClockIsCorrectedAlsoAfterARestart() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    localClockError = Duration.ofHours(2);
    host.hasLedgerTime = false;
    restartHost();
    postEvent("{'type':'charge_now','energy_kwh':10}");
    restartHost();

    host.hasLedgerTime = true;
    localClockError = Duration.ZERO;
    api.checkTime();

    assertThat(sumKwh(12, 13.5)).isBetween(10.0, 10.13);
  }

  @Test
  void anEventWhosePlansCannotBeStoredChangesNothing() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    Path plans = directory.resolve("plans").resolve(TODAY.date().toString());
    Path moved = Files.move(plans, directory.resolve("moved"));
    Files.createFile(plans);

    sendRefused(507, "POST", "devices/car/events", "{'type':'skip'}");
    Files.delete(plans);
    Files.move(moved, plans);
    setHour(13);
    api.checkTime();

    assertThat(sumKwh(18, 31)).isEqualTo(22.2);
  }

  /** Makes the evening cheaper than the night. */
  private static long[] createFallingTotal() {
    return IntStream.range(0, 144).mapToLong(slot -> slot < 96 ? 0 : 1_000_000).toArray();
  }

  @Test
  void aHeatPumpThatSubmittedPlansDoNotNameHasNoSetpoint() throws IOException {
    setHour(9);
    putDevice("car", CAR);
    putDevice(
        "pump",
        "{'type':'heat_pump','power_watts':1000,'max_power_watts':3000,'max_pause':'PT1H'}");
    setHour(12);
    assertThat(api.getDeviceControl().getDevice(AGENT, "pump").powerWatts()).isEqualTo(1000);

    submitPlans(
        200, TODAY, "?elapsed=ignore&overlap=replace", planCharge(TODAY, 12, "P_deferrable0", 20));
    setHour(13);

    assertThat(api.getDeviceControl().getDevice(AGENT, "pump").powerWatts()).isNull();
    assertThat(api.getDeviceControl().getDevice(AGENT, "car").powerWatts()).isZero();
    assertThat(sendRequest("GET", "schedule", "").at("/slots/0/setpoints").toString())
        .isEqualTo("{\"P_deferrable0\":0}");
  }
}
