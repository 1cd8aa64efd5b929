package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.devices.ChargerReport;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.run.RunTerms;

/** The host plans described devices by itself, and revises the plans after an event. */
class DevicesTest extends DevicesFixture {
  @Test
  void aDescriptionGivesEachDaySixteenCandidatesWhoseDefaultStartsEarliest() throws IOException {
    setHour(-1);
    putDevice("car", CAR);
    JsonNode boiler = putDevice("boiler", BOILER);
    setHour(1);
    restartHost();
    api.checkTime();

    assertThat(boiler.get("setpoint").asText()).isEqualTo("P_deferrable1");
    assertThat(listDispatches(1, 0, 48))
        .containsExactly(createDispatch(10, 12, 2000), createDispatch(34, 36, 2000));
    assertThat(listDispatches(0, 8, 48))
        .containsExactly(createDispatch(18, 21, 7400), createDispatch(42, 45, 7400));
    assertThat(nextLedger.openRun().getCandidates().eligibleIndexes()).hasSize(16);
    assertThat(sendRequest("GET", "devices", "").findValuesAsText("name"))
        .containsExactly("car", "boiler");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          22.2                   | 97                          | at most 96.2 kWh
          22.2                   | -1                          | energy_kwh is -1.0
          'ev'                   | 'bus'                       | type: expected one of
          'max_power_watts':7400, | ``                         | max_power_watts is missing
          7400                   | 100000                      | power_limit_watts
          1400                   | 7401                        | min_power_watts is 7401
          '18:00'                | '18:00:30'                  | sessions[0].from: expected a time of day
          '18:00'                | '24:00'                     | sessions[0].from: expected a time of day
          'from':'18:00',        | ``                          | from is missing
          'from'                 | 'weekdays':[0],'from'       | weekdays is 0
          'from'                 | 'weekday':1,'from'          | unknown field
          [{                     | [null,{                     | sessions is missing
          [{                     | [{'weekdays':[1],'from':'06:00','until':'08:00','energy_kwh':1},{ | overlap on weekday 1 at 06:00
          """)
  void badInputKeepsTheEarlierDescription(String text, String replacement, String cause)
      throws IOException {
    JsonNode before = putDevice("car", CAR).get("description");

    assertThat(sendRefused(400, "PUT", "devices/car", CAR.replace(text, replacement)))
        .contains(cause);

    assertThat(sendRequest("GET", "devices/car", "").get("description")).isEqualTo(before);
  }

  @Test
  void devicesThatNeverRanLeaveNoSetpoints() throws IOException {
    setHour(1);
    putDevice("car", CAR);
    for (int count = 0; count < 3; count++) {
      putDevice("boiler", BOILER);
      sendRequest("DELETE", "devices/boiler", "");
    }

    assertThat(sendRequest("GET", "schedule", "").toString())
        .contains("P_deferrable0")
        .doesNotContain("P_deferrable1");
  }

  @Test
  void requestsNeedAValidNameADeviceAndTheAgentsToken() throws IOException {
    putDevice("boiler", BOILER);

    assertThat(sendRefused(400, "PUT", "devices/My%20car", CAR)).contains("a-z");
    assertThat(sendRefused(400, "PUT", "devices/boiler", BOILER.replace("22:00", "11:00")))
        .contains("60 minutes");
    assertThat(sendRefused(400, "POST", "devices/boiler/events", "{'type':'unplugged'}"))
        .contains("no such event");
    assertThat(sendRefused(400, "PUT", "devices/boiler", BOILER.replace("'PT2H'", "120")))
        .contains("duration");
    sendRefused(400, "POST", "devices/boiler/events", "{'type':2}");
    sendRefused(404, "POST", "devices/car/events", "{'type':'unplugged'}");
    for (String method : List.of("GET", "PUT", "DELETE")) {
      assertThat(
              server.sendRequest(method, "/v1/agents/a/devices/boiler", "wrong", "").statusCode())
          .isEqualTo(401);
    }
  }

  @Test
  void aPunctualPlugInKeepsTheSelection() throws IOException {
    List<Dispatch> selected = selectNight();
    setHour(18.5);

    postEvent("{'type':'plugged_in'}");

    assertThat(listDispatches(0, 0, 36)).isEqualTo(selected);
    assertThat(getSource(TODAY)).isEqualTo("selection");
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @ParameterizedTest
  @ValueSource(doubles = {12, 21, 23.75, 26})
  void aPlugInGetsItsEnergyByItsDeparture(double hour) throws IOException {
    selectNight();
    setHour(hour);

    JsonNode car =
        postEvent(
            "{'type':'plugged_in','energy_kwh':11,'departure':'%s'}".formatted(toInstant(29)));

    assertThat(sumKwh(hour + 2 / 60.0, 29)).isBetween(11.0, 11.13);
    assertThat(sumKwh(29, 40)).isZero();
    assertThat(car.at("/session/shortfall_kwh").asDouble()).isZero();
  }

  @Test
  void aDepartureThatIsTooEarlyGetsAllThatFitsAndReportsTheRest() throws IOException {
    selectNight();
    setTime(toInstant(19).minusSeconds(30));

    JsonNode car = postEvent("{'type':'plugged_in','departure':'%s'}".formatted(toInstant(20)));

    assertThat(listDispatches(0, 0, 36)).containsExactly(createDispatch(19, 20, 7400));
    assertThat(car.at("/session/shortfall_kwh").asDouble()).isEqualTo(14.8);
  }

  @Test
  void energyThatDoesNotFitInOneDatesPlansGoesOnInTheNext() throws IOException {
    selectNight();
    setTime(toInstant(23).minusSeconds(30));

    postEvent("{'type':'plugged_in','energy_kwh':111,'departure':'%s'}".formatted(toInstant(40)));

    assertThat(sumKwh(23, 40)).isBetween(111.0, 111.13);
  }

  @Test
  void chargeNowRunsTheRestAtOnceAndUnpluggingEndsIt() throws IOException {
    selectNight();
    setTime(toInstant(19).minusSeconds(30));
    postEvent("{'type':'charge_now'}");
    assertThat(listDispatches(0, 0, 36)).containsExactly(createDispatch(19, 22, 7400));

    setTime(toInstant(20).minusSeconds(30));
    restartHost();
    assertThat(postEvent("{'type':'plugged_in'}").get("power_watts").asInt()).isEqualTo(7400);
    postEvent("{'type':'unplugged'}");

    assertThat(listDispatches(0, 0, 36)).containsExactly(createDispatch(19, 20, 7400));
    assertThat(sumKwh(42, 56)).isCloseTo(22.2, within(0.13));
  }

  @Test
  void anEarlyStartReplacesTheSessionOfAPluggedCarAndOfAnAppliance() throws IOException {
    setHour(7.5);
    putDevice("car", CAR);
    putDevice("boiler", BOILER);
    postEvent("{'type':'plugged_in'}");
    setTime(toInstant(8).minusSeconds(30));

    postEvent("{'type':'charge_now'}");
    sendRequest("POST", "devices/boiler/events", "{\"type\":\"charge_now\"}");

    assertThat(listDispatches(0, 0, 36)).containsExactly(createDispatch(8, 11, 7400));
    assertThat(listDispatches(1, 0, 24)).containsExactly(createDispatch(8, 10, 2000));
    setHour(12);
    postEvent("{'type':'unplugged'}");
    assertThat(sumKwh(18, 31)).isCloseTo(22.2, within(0.13));
  }

  @Test
  void chargeNowBeforeTheWindowIsAnExtraCharge() throws IOException {
    setHour(13);
    putDevice("car", CAR);

    postEvent("{'type':'charge_now'}");

    assertThat(sumKwh(13, 18)).isEqualTo(22.2);
    assertThat(sumKwh(18, 31)).isEqualTo(22.2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type':'plugged_in'}                 | 19 | {'type':'plugged_in'}                | 22.2
          ``                                    | 19 | {'type':'plugged_in'}                | 22.2
          {'type':'plugged_in'}                 | 19 | {'type':'charge_now'}                | 22.2
          {'type':'plugged_in'}                 | 30 | {'type':'plugged_in'}                | 22.2
          {'type':'charge_now','energy_kwh':9}  | 19 | {'type':'plugged_in'}                | 22.2
          {'type':'plugged_in','energy_kwh':30} | 19 | {'type':'plugged_in'}                | 30
          {'type':'plugged_in'}                 | 19 | {'type':'plugged_in','energy_kwh':5} | 12.4
          {'type':'unplugged'}                  | 19 | {'type':'plugged_in'}                | 22.2
          {'type':'skip'}                       | 19 | {'type':'plugged_in'}                | 0
          """)
  void aCarThatReturnsResumesItsSession(
      String firstEvent, int unplugHour, String returnEvent, double expectedKwh)
      throws IOException {
    setTime(toInstant(18).minusSeconds(30));
    putDevice("car", CAR);
    if (!firstEvent.isEmpty()) {
      postEvent(firstEvent);
    }
    setTime(toInstant(unplugHour).minusSeconds(30));
    api.checkTime();
    postEvent("{'type':'unplugged'}");
    setHour(unplugHour + 0.05);
    postEvent("{'type':'unplugged'}");
    setHour(unplugHour + 0.1);
    restartHost();

    postEvent(returnEvent);

    assertThat(sumKwh(18, 42)).isBetween(expectedKwh, expectedKwh + 0.13);
    assertThat(sumKwh(42, 55)).isBetween(22.2, 22.33);
  }

  @Test
  void anInterruptedImmediateChargeGetsTheTimeThatTheCarWasAway() throws IOException {
    setTime(toInstant(13).minusSeconds(30));
    putDevice("car", CAR);
    postEvent("{'type':'charge_now','energy_kwh':7.4}");
    setTime(toInstant(13.5).minusSeconds(30));
    postEvent("{'type':'unplugged'}");
    setTime(toInstant(13.75).minusSeconds(30));

    postEvent("{'type':'plugged_in'}");

    assertThat(listDispatches(0, 13, 18))
        .containsExactly(createDispatch(13, 13.5, 7400), createDispatch(13.75, 14.25, 7400));
  }

  @Test
  void anEditWhileTheCarIsAwayAppliesWhenItReturns() throws IOException {
    setHour(17);
    putDevice("car", CAR);
    setHour(19);
    postEvent("{'type':'unplugged'}");
    setHour(20);
    putDevice("car", CAR.replace("22.2", "30"));

    postEvent("{'type':'plugged_in'}");

    assertThat(sumKwh(18, 31)).isBetween(30.0, 30.13);
  }

  @Test
  void unpluggingKeepsTheNextSessionSkipped() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    postEvent("{'type':'skip'}");
    setHour(13);

    postEvent("{'type':'unplugged'}");

    assertThat(sumKwh(12, 42)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"'', 27.2", "finished, 24.79", "charge_now, 27.2"})
  void anExtraChargeThatRunsIntoTheWindowOnlyPostponesIt(String laterEvent, double expectedKwh)
      throws IOException {
    setHour(17.5);
    putDevice("car", CAR);

    postEvent("{'type':'charge_now','energy_kwh':5}");
    if (!laterEvent.isEmpty()) {
      setHour(17.85);
      postEvent("{'type':'%s'}".formatted(laterEvent));
    }

    assertThat(sumKwh(17, 31)).isCloseTo(expectedKwh, within(0.25));
  }

  @ParameterizedTest
  @CsvSource({"18.25, ''", "22, ''", "22, ',''energy_kwh'':5'"})
  void aCarThatArrivesAfterChargeNowGetsItsWholeEnergy(double arrivalHour, String energyField)
      throws IOException {
    setHour(8);
    putDevice("car", CAR);
    postEvent("{'type':'unplugged'}");
    setHour(18.2);
    postEvent("{'type':'charge_now'%s}".formatted(energyField));
    setTime(toInstant(arrivalHour).minusSeconds(30));

    postEvent("{'type':'plugged_in'}");

    assertThat(sumKwh(arrivalHour, 31)).isBetween(22.2, 22.33);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'energy_kwh':5"})
  void anEditOfTheEnergyAppliesAfterChargeNow(String energyField) throws IOException {
    setHour(18);
    putDevice("car", CAR);
    postEvent("{'type':'plugged_in'}");
    setHour(19);
    postEvent("{'type':'charge_now'%s}".formatted(energyField));
    setHour(22);

    putDevice("car", CAR.replace("22.2", "40"));

    assertThat(sumKwh(18, 31)).isBetween(40.0, 40.13);
  }

  @ParameterizedTest
  @CsvSource({
    "11, 10:00, 14:00, 12",
    "11, 2000, 1000, 12",
    "11, 2000, 3000, 12",
    "11, PT2H, PT3H, 13",
    "11.5, PT2H, PT1H, 11.5",
    "13, 2000, 3000, 12",
    "13, PT2H, PT3H, 12"
  })
  void anEditNeitherSplitsNorRepeatsARunThatHasBegun(
      double hour, String text, String replacement, double expectedEndHour) throws IOException {
    setHour(9);
    putDevice("boiler", BOILER);
    setTime(toInstant(hour).minusSeconds(30));

    JsonNode boiler = putDevice("boiler", BOILER.replace(text, replacement));

    List<Dispatch> runs = listDispatches(0, 0, 24);
    assertThat(runs.get(runs.size() - 1).end()).isEqualTo(toInstant(expectedEndHour));
    assertThat(
            runs.stream()
                .mapToLong(run -> Duration.between(run.start(), run.end()).toMinutes())
                .sum())
        .isEqualTo(Math.round(60 * (expectedEndHour - 10)));
    assertThat(boiler.at("/session/shortfall_kwh").asDouble()).isZero();
    assertThat(listDispatches(0, 24, 48)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "-5, plugged_in, 22.2",
    "12, plugged_in, 22.2",
    "-5, charge_now, 5",
    "30, charge_now, 5"
  })
  void anEventUnderAWrongClockAppliesAtItsTrueTime(int errorHours, String type, double expectedKwh)
      throws IOException {
    setHour(12);
    putDevice("car", CAR);
    setHour(22);
    localClockError = Duration.ofHours(errorHours);
    host.hasQuorum = false;
    host.hasLedgerTime = false;
    restartHost();
    api.checkTime();
    postEvent("{'type':'%s','energy_kwh':%s}".formatted(type, expectedKwh));

    host.hasLedgerTime = true;
    localClockError = Duration.ZERO;
    api.checkTime();

    assertThat(sumKwh(22, 31)).isBetween(expectedKwh, expectedKwh + 0.13);
    assertThat(sumKwh(31, 55)).isBetween(22.2, 22.33);
  }

  @Test
  void chargeNowLastsLongerAtALowerPower() throws IOException {
    setHour(8);
    putDevice("car", CAR);
    postEvent("{'type':'charge_now','energy_kwh':10}");

    putDevice("car", CAR.replace("7400", "2300"));

    assertThat(sumKwh(8, 18)).isBetween(10.0, 10.04);
  }

  @Test
  void anEditAppliesToWhatAPlugInHasNotStated() throws IOException {
    setHour(17);
    putDevice("car", CAR);
    postEvent("{'type':'plugged_in'}");
    setHour(17.5);

    putDevice("car", CAR.replace("07:00", "23:00").replace("22.2", "25"));
    assertThat(sumKwh(18, 23)).isBetween(25.0, 25.13);

    postEvent("{'type':'plugged_in','energy_kwh':5}");
    JsonNode car = putDevice("car", CAR);
    assertThat(sumKwh(17, 36)).isBetween(5.0, 5.13);
    assertThat(car.at("/session/end").asText()).isEqualTo(toInstant(31).toString());
  }

  @ParameterizedTest
  @ValueSource(doubles = {19, 23})
  void aNewDepartureDoesNotRepeatTheEnergy(double hour) throws IOException {
    setHour(18);
    putDevice("car", CAR);
    postEvent("{'type':'plugged_in','energy_kwh':20}");
    setHour(hour);

    postEvent("{'type':'plugged_in','departure':'%s'}".formatted(toInstant(30)));

    assertThat(sumKwh(18, 36)).isBetween(20.0, 20.13);
  }

  @ParameterizedTest
  @CsvSource({"7400,1400,30", "1400,3700,38"})
  void aLongSessionCountsWhatHasBeenDelivered(String firstWatts, String laterWatts, int hour)
      throws IOException {
    setHour(18);
    putDevice("car", CAR.replace("7400", firstWatts).replace("22.2", "1"));
    postEvent("{'type':'plugged_in','energy_kwh':60,'departure':'%s'}".formatted(toInstant(68)));
    setHour(hour);
    api.checkTime();

    putDevice("car", CAR.replace("7400", laterWatts).replace("22.2", "1"));

    setHour(48);
    api.checkTime();
    assertThat(sumKwh(18, 68)).isBetween(60.0, 60.2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {11.5, 13})
  void aWindowFromYesterdayIsUsedAfterNoon(double hour) throws IOException {
    setHour(hour);

    putDevice("car", CAR.replace("07:00", "17:00"));
    putDevice("boiler", BOILER.replace("22:00", "18:00").replace("10:00", "20:00"));

    assertThat(sumKwh(0, 17)).isBetween(22.2, 22.33);
    assertThat(Dispatch.sumWattMinutes(listDispatches(1, 0, 18), toInstant(0), toInstant(18)))
        .isEqualTo(2000 * 120);
  }

  @Test
  void onlySkipCancelsARunWhoseWindowHasYetToOpen() throws IOException {
    setHour(8);
    putDevice("boiler", BOILER);

    assertThat(sendRefused(409, "POST", "devices/boiler/events", "{'type':'finished'}"))
        .contains("skip");
    assertThat(listDispatches(0, 0, 48)).hasSize(2);
    sendRequest("POST", "devices/boiler/events", "{\"type\":\"skip\"}");

    assertThat(listDispatches(0, 0, 48)).containsExactly(createDispatch(34, 36, 2000));
  }

  @Test
  void explicitPlansTakePrecedenceOnTheirDateOnly() throws IOException {
    setHour(-1);
    putDevice("boiler", BOILER);
    putPlans(TODAY, -1, 5);
    setHour(1);
    api.checkTime();
    putDevice("boiler", BOILER.replace("2000", "1000"));

    assertThat(sendRefused(409, "POST", "devices/boiler/events", "{'type':'charge_now'}"))
        .contains("precedence");
    assertThat(listDispatches(0, 0, 48))
        .containsExactly(createDispatch(5, 6, CAR_WATTS), createDispatch(34, 36, 1000));
  }

  @Test
  void eventsAreRefusedWhileYesterdaysExplicitPlansRunTheDevice() throws IOException {
    putDevice("car", CAR);
    putPlans(TODAY, "?overlap=replace", -1, 26);
    setHour(25);
    api.checkTime();

    assertThat(sendRefused(409, "POST", "devices/car/events", "{'type':'unplugged'}"))
        .contains(TODAY.date() + " take precedence");

    setHour(28);
    postEvent("{'type':'charge_now','energy_kwh':10}");
    assertThat(sumKwh(28, 29.4)).isBetween(10.0, 10.13);
  }

  @ParameterizedTest
  @CsvSource({"-1,''", "1,?overlap=replace"})
  void aSessionCountsWhatTheExplicitPlansOfYesterdayDeliver(int hour, String query)
      throws IOException {
    setHour(hour);
    putDevice("car", CAR.replace("18:00", "01:00").replace("22.2", "8"));
    submitPlans(
        200, TODAY, query, planCharge(TODAY, Math.max(0, hour), PlanBuilder.DEVICE, 27, 28));
    setHour(12);
    api.checkTime();

    putDevice("boiler", BOILER);

    assertThat(listDispatches(0, 24, 36)).containsExactly(createDispatch(27, 29, CAR_WATTS));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSessionCountsWhatTheExplicitPlansOfTomorrowDeliver(int hourCount) throws IOException {
    setHour(12);
    putDevice("car", CAR.replace("18:00", "22:00").replace("22.2", "8"));
    commitPlan(1);
    submitPlans(
        200,
        TOMORROW,
        "?overlap=replace",
        planTomorrow().addLoad(PlanBuilder.DEVICE, 5, 5 + hourCount, CAR_WATTS));

    putDevice("boiler", BOILER);

    assertThat(sumKwh(22, 31)).isBetween(8.0, 8.13);
    assertThat(listDispatches(0, 24, 31))
        .containsExactly(createDispatch(29, 29 + hourCount, CAR_WATTS));
  }

  @Test
  void aShortImmediateChargeKeepsTheRestOfTheSession() throws IOException {
    setHour(15);
    putDevice("car", CAR);
    postEvent("{'type':'plugged_in'}");

    postEvent("{'type':'charge_now','energy_kwh':3}");
    assertThat(sumKwh(15, 18)).isBetween(3.0, 3.13);
    assertThat(sumKwh(15, 31)).isBetween(22.2, 22.33);

    postEvent("{'type':'charge_now'}");
    assertThat(sumKwh(15, 18.1)).isBetween(22.2, 22.33);
    assertThat(sumKwh(18.1, 31)).isZero();
  }

  @Test
  void changesOnAnOldDiskAreMergedWithTheBackup() throws IOException {
    selectNight();
    putDevice("washer", BOILER);
    Path oldDisk = copyDisk();
    putDevice("car", CAR.replace("22.2", "40"));
    putDevice("boiler", BOILER);
    sendRequest("DELETE", "devices/washer", "");
    storeBackups();
    setHour(17);
    replaceDisk(oldDisk);

    assertThat(sendRefused(503, "PUT", "devices/dryer", BOILER)).contains("once it is connected");
    postEvent("{'type':'plugged_in'}");
    readBackups();
    api.checkTime();

    assertThat(sendRequest("GET", "devices", "").findValuesAsText("name"))
        .containsExactly("car", "boiler");
    assertThat(sendRequest("GET", "devices/car", "").at("/session/event").asText())
        .isEqualTo("plugged_in");
    assertThat(sumKwh(17, 31)).isBetween(40.0, 40.13);
  }

  @Test
  void reservedPlansDoNotStopTheRevisionsOfTheGeneratedOnes() throws IOException {
    selectNight();
    submitPlans(200, TODAY, "?next_run=true", planCharge(TODAY, 11, "P_deferrable7", 20));

    sendRequest("DELETE", "devices/car", "");
    assertThat(sumKwh(12, 36)).isZero();

    ledger.openRun();
    assertThat(listDispatches(7)).containsExactly(createDispatch(20, 21, CAR_WATTS));
  }

  @Test
  void aConditionalRunLeavesReservedPlansReserved() throws IOException {
    selectNight();
    submitPlans(200, TODAY, "?next_run=true", planCharge(TODAY, 11, "P_deferrable7", 20));

    ledger.discardRun(RunTerms.Condition.NEVER);
    ledger.discardRun(RunTerms.Condition.LIMITS_MET);

    assertThat(listDispatches(7)).isEmpty();
    ledger.openRun();
    assertThat(listDispatches(7)).containsExactly(createDispatch(20, 21, CAR_WATTS));
  }

  @Test
  void aHeatPumpKeepsRunningWhenItsHostReturnsAfterDays() throws IOException {
    putDevice(
        "pump",
        "{'type':'heat_pump','power_watts':1000,'max_power_watts':2000,'max_pause':'PT2H'}");
    setHour(3 * 24 + 19);
    restartHost();

    api.checkTime();

    assertThat(sendRequest("GET", "devices/pump", "").get("power_watts").asInt()).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {19, 22})
  void aLaterWindowKeepsWhatHasBeenDelivered(double hour) throws IOException {
    setHour(9);
    putDevice("car", CAR);
    putDevice("boiler", BOILER.replace("22:00", "23:00"));
    setHour(hour);

    putDevice("car", CAR.replace("18:00", "20:00"));
    putDevice("car", CAR.replace("18:00", "18:30"));
    JsonNode boiler =
        putDevice("boiler", BOILER.replace("10:00", "13:00").replace("22:00", "23:00"));

    assertThat(sumKwh(18, 31)).isBetween(22.2, 22.33);
    assertThat(sumKwh(42, 55)).isBetween(22.2, 22.33);
    assertThat(listDispatches(1, 0, 24)).containsExactly(createDispatch(10, 12, 2000));
    assertThat(boiler.at("/session/shortfall_kwh").asDouble()).isZero();
  }

  @Test
  void anEditDuringAPauseKeepsItsRecovery() throws IOException {
    String pump =
        "{'type':'heat_pump','power_watts':1000,'max_power_watts':2000,'max_pause':'PT2H'}";
    setHour(-1);
    putDevice("pump", pump);
    commitPlan(1);
    setTime(listDispatches(0, -2, 24).get(0).end().plusSeconds(1800));

    putDevice("pump", pump.replace("}", ",'months':[2]}"));

    assertThat(listDispatches(0)).anyMatch(run -> run.watts() > 1000 && run.start().isAfter(now));
    assertThat(sumKwh(0, 24)).isEqualTo(24);
  }

  @Test
  void aDayStaysMovedAfterARevision() throws IOException {
    selectNight();
    setHour(23);

    postEvent("{'type':'charge_now'}");

    JsonNode day = sendRequest("GET", "days/" + TODAY.date(), "");
    assertThat(day.at("/instruction/default").asBoolean()).isTrue();
    assertThat(day.get("moved_earlier").asBoolean()).isTrue();
  }

  @Test
  void aRemovedDeviceIsSwitchedOffAndItsSetpointIsNotReused() throws IOException {
    selectNight();

    sendRequest("DELETE", "devices/car", "");

    assertThat(listDispatches(0, 13, 60)).isEmpty();
    assertThat(fetchSlots(TOMORROW).findValues("watts")).allMatch(watts -> watts.asInt() < 500);
    assertThat(putDevice("boiler", BOILER).get("setpoint").asText()).isEqualTo("P_deferrable1");
  }

  @Test
  void aHeatPumpHasNoSetpointOutsideItsPlannedDays() throws IOException {
    String pump =
        "{'type':'heat_pump','power_watts':1000,'max_power_watts':2000,'max_pause':'PT2H','months':[2]}";
    setHour(24 * 26 + 1);

    JsonNode described = putDevice("pump", pump);

    assertThat(described.get("planned_dispatches")).hasSize(1);
    assertThat(described.get("power_watts").isNull()).isTrue();
    assertThat(sendRequest("GET", "schedule?date=2027-03-01", "").findValues("setpoints"))
        .isEmpty();
  }

  @Test
  void aForecastReplacesTheScaledProfile() throws IOException {
    setHour(-1);
    putDevice("house", "{'type':'base_load','daily_kwh':24}");
    putDevice("boiler", BOILER);
    assertThat(
            fetchSlots(TODAY).valueStream().mapToInt(slot -> slot.get("watts").asInt()).sum()
                / 4000.0)
        .isCloseTo(28, within(0.05));

    sendRequest(
        "PUT",
        "forecast/" + TODAY.date(),
        Json.format(planToday(0, 24).addPower(9, 15, -3300).toSchedule()));

    assertThat(fetchSlots(TODAY).at("/0/watts").asInt()).isEqualTo(300);
    assertThat(fetchSlots(TODAY).at("/40/watts").asInt()).isEqualTo(-1000);
    sendRequest("DELETE", "forecast/" + TODAY.date(), "");
    assertThat(fetchSlots(TODAY).at("/0/watts").asInt()).isGreaterThan(700);
  }

  @Test
  void aDamagedDescriptionKeepsTheInstructionAndIsReported() throws IOException {
    List<Dispatch> selected = selectNight();
    Files.writeString(directory.resolve("devices/0.json"), "{");

    restartHost();
    api.checkTime();

    assertThat(listDispatches(0, 0, 36)).isEqualTo(selected);
    assertThat(server.sendRequest("GET", "/health", "none", "").body())
        .contains("describe its devices again");
  }

  @Test
  void aNewDiskGetsTheDescriptionsAndKeepsTheSelection() throws IOException {
    List<Dispatch> selected = selectNight();
    storeBackups();

    loseDisk();
    readBackups();
    api.checkTime();

    assertThat(listDispatches(0, 0, 36)).isEqualTo(selected);
    assertThat(List.of(getSource(TODAY), getSource(TOMORROW))).containsOnly("selection");
    assertThat(sendRequest("GET", "devices/car", "").at("/session/remaining_kwh").asDouble())
        .isEqualTo(22.2);
    assertThat(nextLedger.openRun().getCandidates().eligibleIndexes()).hasSize(16);
  }

  @ParameterizedTest
  @ValueSource(ints = {22, 26})
  void aNewDiskPlansNoDateBeforeItHasReadItsBackup(int hour) throws IOException {
    setHour(-2);
    putDevice("car", CAR);
    commitPlan(0);
    setHour(11);
    api.checkTime();
    commitNextPlan(0);
    storeBackups();
    setHour(hour);
    loseDisk();

    nextLedger.restoreBackup();
    restartHost();
    api.checkTime();

    assertThat(sumKwh(hour, 31)).isZero();
  }

  /** Without a charger's reports, the car may have been away for the window's first hour. */
  @ParameterizedTest
  @CsvSource({"true, true, 45", "false, false, 46", "true, false, 46", "false, true, 45"})
  void aNewDepartureOnTheSecondNightIsAnArrivalUnlessAChargerHasSeenTheCarStay(
      boolean hadCharger, boolean hasCharger, int expectedEndHour) throws IOException {
    setHour(18);
    putDevice("car", CAR);
    postEvent("{'type':'plugged_in'}");
    if (hadCharger) {
      api.getDeviceControl().applyChargerReport(AGENT, "car", ChargerReport.ARRIVAL);
    }
    if (hasCharger) {
      api.getDeviceControl().getChargers().putCharger(AGENT, "car", 0, false, true, List.of());
    }
    setTime(toInstant(43).minusSeconds(30));
    api.checkTime();

    postEvent("{'type':'plugged_in','departure':'%s'}".formatted(toInstant(54)));

    assertThat(listDispatches(0, 42, 60))
        .containsExactly(createDispatch(42, expectedEndHour, 7400));
  }

  @Test
  void aRoundThatArrivesWhileTomorrowIsPlannedMovesTheNightOnce() throws Exception {
    setHour(-2);
    putDevice("car", CAR.replace("18:00", "23:00"));
    setHour(11);
    api.checkTime();
    ledger.openRun(Duration.ofMinutes(5)).countPlan(1);
    var delivery = new Thread(ledger::finishRun);
    host.onTimeQuery =
        () -> {
          if (delivery.getState() == Thread.State.NEW && isSubmittingPlans()) {
            delivery.start();
            waitUntilEndedOrBlocked(delivery);
          }
        };

    sendRequest("PUT", "forecast/" + TOMORROW.date(), Json.format(planTomorrow().toSchedule()));

    delivery.join();
    assertThat(getSource(TODAY)).isEqualTo("selection");
    assertTomorrowHasBaseLoadAndCar();
  }

  @ParameterizedTest
  @CsvSource({"16, 50, 28, 16.25, 50", "18, 10, 66, 22, 10"})
  void aCarThatIsPluggedInAgainAtOnceKeepsWhatWasStated(
      int hour, int kwh, int departureHour, double unplugHour, double expectedKwh)
      throws IOException {
    setTime(toInstant(hour).minusSeconds(30));
    putDevice("car", CAR);
    postEvent(
        "{'type':'plugged_in','energy_kwh':%s,'departure':'%s'}"
            .formatted(kwh, toInstant(departureHour)));
    setHour(unplugHour);
    postEvent("{'type':'unplugged'}");
    setHour(unplugHour + 0.1);

    postEvent("{'type':'plugged_in'}");

    assertThat(sumKwh(0, departureHour)).isBetween(expectedKwh, expectedKwh + 0.13);
  }

  @ParameterizedTest
  @CsvSource({"22:00, 24.5, 01:00, 49", "01:00, 28, 22:00, 46"})
  void aRunStandsForTheEditedWindowOfItsNight(
      String from, double editHour, String editedFrom, int nextRunHour) throws IOException {
    String boiler = BOILER.replace("22:00", "07:00");
    setHour(12);
    putDevice("boiler", boiler.replace("10:00", from));
    setHour(editHour);
    api.checkTime();

    putDevice("boiler", boiler.replace("10:00", editedFrom));

    assertThat(listDispatches(0, editHour, 55))
        .containsExactly(createDispatch(nextRunHour, nextRunHour + 2, 2000));
  }

  @Test
  void aFinishedRunStandsForTheEditedWindow() throws IOException {
    setHour(9);
    putDevice("boiler", BOILER.replace("22:00", "14:00"));
    setHour(11.9);
    sendRequest("POST", "devices/boiler/events", "{\"type\":\"finished\"}");
    setHour(13);

    putDevice("boiler", BOILER.replace("10:00", "15:00"));

    assertThat(listDispatches(0, 13, 48)).containsExactly(createDispatch(39, 41, 2000));
  }

  @Test
  void anEditOnAnOldDiskKeepsTheSubmittedPlansOfTheBackup() throws IOException {
    setHour(-2);
    putDevice("car", CAR);
    commitPlan(0);
    setHour(12);
    Path oldDisk = copyDisk();
    submitPlans(200, TODAY, "?overlap=replace", planCharge(TODAY, 12, PlanBuilder.DEVICE, 13));
    storeBackups();
    setHour(17);
    replaceDisk(oldDisk);
    putDevice("car", CAR.replace("22.2", "21"));

    readBackups();
    api.checkTime();

    assertThat(listDispatches(0, 12, 36)).containsExactly(createDispatch(13, 14, CAR_WATTS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCountedPlanThatArrivesBeforeItsSetpointsChangesNoPowerOfTheNextDate(boolean isPlannedFirst)
      throws IOException {
    selectNight();
    storeBackups();
    loseDisk();
    nextLedger.restoreBackup();
    String forecast = Json.format(planTomorrow().toSchedule());

    if (isPlannedFirst) {
      sendRequest("PUT", "forecast/" + TOMORROW.date(), forecast);
    }
    ledger.restoreCountedPlan();
    sendRequest("PUT", "forecast/" + TOMORROW.date(), forecast);
    readBackups();
    api.checkTime();

    assertThat(sumKwh(24, 31)).isGreaterThanOrEqualTo(22);
    assertTomorrowHasBaseLoadAndCar();
  }

  @Test
  void aNewDiskRepeatsNoChargeOfADateWithoutAResult() throws IOException {
    setHour(12);
    putDevice("car", CAR);
    commitNextPlan(0);
    setHour(22);
    storeBackups();

    loseDisk();
    readBackups();
    api.checkTime();

    assertThat(sumKwh(22, 31)).isZero();
  }

  @Test
  void skipCancelsTheSessionThatTheCarHasLeft() throws IOException {
    setHour(17);
    putDevice("car", CAR);
    setHour(19);
    postEvent("{'type':'unplugged'}");
    setHour(19.5);

    postEvent("{'type':'skip'}");

    assertThat(sumKwh(42, 55)).isBetween(22.2, 22.33);
  }

  @ParameterizedTest
  @ValueSource(doubles = {12.25, 14})
  void anExtraChargeKeepsASessionSkipped(double unplugHour) throws IOException {
    setHour(12);
    putDevice("car", CAR);
    postEvent("{'type':'skip'}");
    postEvent("{'type':'charge_now','energy_kwh':5}");
    setHour(unplugHour);

    postEvent("{'type':'unplugged'}");

    assertThat(sumKwh(12, 12.25)).isPositive();
    assertThat(sumKwh(unplugHour + 0.05, 42)).isZero();
  }

  @Test
  void aHostWithoutDescriptionsStoresNothing() throws IOException {
    api.checkTime();

    assertThat(sendRequest("GET", "devices", "").get("devices")).isEmpty();
    assertThat(store.listDates()).isEmpty();
    assertThat(directory.resolve("devices")).doesNotExist();
  }

  private void assertTomorrowHasBaseLoadAndCar() {
    assertThat(api.getInstructions().listSlots(AGENT, TOMORROW.date()))
        .filteredOn(slot -> Duration.between(slot.start(), slot.end()).toMinutes() == 15)
        .map(slot -> slot.watts() - slot.setpoints().getOrDefault("P_deferrable0", 0).intValue())
        .containsOnly(PlanBuilder.BASE_WATTS);
  }

  private static boolean isSubmittingPlans() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("submitPlans")));
  }

  /** The writer of rounds blocks on a lock that the calling request holds. */
  private static void waitUntilEndedOrBlocked(Thread delivery) {
    List<Thread> writers =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("round-writer"))
            .toList();
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    while (delivery.isAlive()
        && System.nanoTime() - deadlineNanos < 0
        && Stream.concat(writers.stream(), Stream.of(delivery))
            .noneMatch(thread -> thread.getState() == Thread.State.BLOCKED)) {
      LockSupport.parkNanos(100_000);
    }
  }
}
