package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.http.Json;

/** What a home was told for the time that has elapsed never changes, and no load runs twice. */
class ElapsedSlotsTest extends HomeRoutesFixture {
  @ParameterizedTest
  @CsvSource({"P_deferrable0,P_deferrable0 is 0 W", "unnamed,the power is 300 W"})
  void plansThatRepeatAnElapsedLoadAreRefusedWithTheSlotAndTheRemedy(String name, String cause)
      throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 2));
    setHour(10);

    assertThat(submitRefused(TODAY, "", planCharges(TODAY, name, 18, 21)))
        .contains("plan 0", cause, "slot 8 (2027-02-02T02:00+01:00)", "elapsed=ignore");
    assertPowerHours(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {DEVICE, "unnamed"})
  void aCandidateThatDiffersIsIneligibleAndTheReceiptSaysSo(String name) throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 2));
    setHour(10);

    JsonNode ineligible =
        submitPlans(200, TODAY, "", planCharges(TODAY, name, 18, 2, 3)).get("ineligible");

    assertThat(ineligible.findValuesAsText("plan_index")).containsExactly("0", "2");
    assertThat(ineligible.at("/0/reason").asText()).contains("slot 8");
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1);
    assertPowerHours(2);
  }

  @ParameterizedTest
  @CsvSource({"0,?elapsed=ignore", "10,''"})
  void aPlannerThatOmitsOrIgnoresTheElapsedSlotsGetsASecondRun(int startHour, String query)
      throws IOException {
    putPlans(TODAY, -1, 2);
    setHour(10);

    submitPlans(200, TODAY, query, planCharge(TODAY, startHour, DEVICE, 18));

    assertChargingHours(2, 18);
  }

  @Test
  void anArrayThatFitsBothStepsAndSlotsIsRefused() throws IOException {
    setHour(14);
    PlanBuilder plan = planToday(14, 38).setStepMinutes(30).addLoad("charge_amps", 22, 24, 16);

    assertThat(submitPlans(400, TODAY, "", plan).get("detail").asText())
        .contains("charge_amps", "P_");
  }

  @Test
  void aDayThatEndedLongAgoKeepsItsInstruction() throws IOException {
    putPlans(TODAY, -1, 2);
    setHour(49);

    assertThat(submitRefused(TODAY, "", planCharge(TODAY, 0, DEVICE, 18))).contains("has ended");
    putPlans(TODAY, -1, 2);

    assertThat(fetchSlots(TODAY).at("/8/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void candidatesWithEqualNamedLoadsDoNotSwitchAnUnnamedOneThatHasElapsed(
      int index, boolean isRevised) throws IOException {
    PlanBuilder[] plans = planCharges(TODAY, "unnamed", 18, 2);
    List.of(plans).forEach(plan -> plan.addLoad(DEVICE, 0, 0, 0));
    submitPlans(200, TODAY, "", plans);
    commitPlan(index);
    setHour(10);
    if (isRevised) {
      List.of(plans).forEach(plan -> plan.addPower(24, 36, 10));
      submitPlans(200, TODAY, "", plans);
    }

    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(index);
    setOptOut(TODAY, true);
    assertThat(listScheduledHours()).isEqualTo(index == 0 ? List.of(18) : List.of());
  }

  @Test
  void namedLoadsLetTheForecastChangeOnBothSidesOfTheCurrentSlot() throws IOException {
    putPlans(TODAY, -1, 2);
    setHour(12);

    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 2).addPower(0, 12, -100).addPower(12, 36, 5000));

    assertThat(getInstruction(TODAY).at("/values/47").asInt()).isEqualTo(BASE_WATTS);
    assertThat(getInstruction(TODAY).at("/values/48").asInt()).isEqualTo(BASE_WATTS + 5000);
  }

  @Test
  void aSmallUnnamedLoadIsNotRepeatedBesideANewForecast() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 24).addPower(0, 24, 1200).addPower(3, 5, 1000));
    setHour(12);

    submitRefused(
        TODAY,
        "",
        planToday(0, 24).addPower(0, 24, 1200).addPower(18, 20, 1000).addPower(13, 16, 10));
  }

  /** The power at the grid connection does not show these loads. */
  @Test
  void aLoadThatABatterySuppliedIsNotRepeated() throws IOException {
    PlanBuilder early = planCharge(TODAY, 0, DEVICE, 2).addBattery(2, 3, CAR_WATTS);
    PlanBuilder late = planCharge(TODAY, 0, DEVICE, 18).addBattery(18, 19, CAR_WATTS);
    submitPlans(200, TODAY, "", late, early);
    commitPlan(1);
    setHour(12);

    setOptOut(TODAY, true);
    assertChargingHours(2);
    setOptOut(TODAY, false);
    submitRefused(TODAY, "", late);
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1);
  }

  @Test
  void aCandidateThatMovesEnergyOutOfTheHorizonDoesNotRefuseTheOthers() throws IOException {
    JsonNode receipt =
        submitPlans(
            200,
            TODAY,
            "",
            planToday(0, 40).addLoad(DEVICE, 18, 19, CAR_WATTS),
            planToday(0, 40).addLoad(DEVICE, 38, 39, CAR_WATTS),
            planToday(0, 40).addLoad(DEVICE, 20, 21, CAR_WATTS));

    assertThat(receipt.at("/ineligible/0/reason").asText()).contains("4.00 kWh more");
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(0, 2);
  }

  @Test
  void aRevisionInsideASlotKeepsItsEnergy() throws IOException {
    putPlans(TODAY, -1, 22);
    setHour(19 + 5 / 60.0);

    submitPlans(
        200, TODAY, "", planCharge(TODAY, 19 + 5 / 60.0, DEVICE, 19 + 5 / 60.0).setStepMinutes(5));

    List<JsonNode> running =
        listSlots().stream().filter(slot -> slot.at("/setpoints/" + DEVICE).asInt() > 0).toList();
    assertThat(running).allMatch(slot -> slot.at("/setpoints/" + DEVICE).asInt() == CAR_WATTS);
    assertThat(running.get(0).get("start").asText()).isEqualTo("2027-02-02T18:05:00Z");
    assertThat(running.get(running.size() - 1).get("end").asText())
        .isEqualTo("2027-02-02T19:05:00Z");
    assertThat(getInstruction(TODAY).at("/values/76").asInt()).isEqualTo(BASE_WATTS + 2667);
  }

  @Test
  void noSetpointIsAveragedAndStoredPlansKeepTheirSteps() throws IOException {
    PlanBuilder plan = planToday(0, 24).addLoad(DEVICE, 2 + 1 / 6.0, 4 + 1 / 6.0, 4140);
    String route = "plans/" + TODAY.date();
    sendRequest("PUT", route, Json.format(plan.setStepMinutes(5).toEmhassResult()));
    setHour(3);
    JsonNode slots = fetchSlots(TODAY);

    sendRequest("PUT", route, sendRequest("GET", route, "").toString());

    assertThat(fetchSlots(TODAY)).isEqualTo(slots);
    assertThat(slots.findValuesAsText(DEVICE)).containsOnly("0", "4140");
    assertThat(getInstruction(TODAY).at("/payload/" + DEVICE))
        .hasSize(96)
        .map(JsonNode::asInt)
        .containsOnly(0, 4140);
  }

  @ParameterizedTest
  @CsvSource({"20,200", "35,409"})
  void onlyTheElapsedPartOfTheCurrentStepCountsAsOmitted(int minute, int expectedStatus)
      throws IOException {
    putPlans(TODAY, -1, 18);
    setHour(14 + minute / 60.0);

    submitPlans(expectedStatus, TODAY, "", planCharge(TODAY, 14, DEVICE, 14).setStepMinutes(30));

    JsonNode slots = fetchSlots(TODAY);
    assertThat(slots.at("/56/setpoints/" + DEVICE).asInt()).isZero();
    assertThat(slots.at("/57/setpoints/" + DEVICE).asInt())
        .isEqualTo(expectedStatus == 200 ? CAR_WATTS : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlanThatStartsLaterKeepsTheInstructionUntilThen(boolean isEmhassResult) throws IOException {
    putPlans(TODAY, -1, 14);
    setHour(14);
    PlanBuilder plan = planCharge(TODAY, 18, DEVICE, 26);

    sendRequest(
        "PUT",
        "plans/" + TODAY.date(),
        Json.format(isEmhassResult ? plan.toEmhassResult() : plan.toSchedule()));

    restartHost();
    assertChargingHours(14, 26);
  }

  @Test
  void aLaterPlanWithoutSetpointsSwitchesTheDeviceOff() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 24).addLoad(DEVICE, 21, 24, CAR_WATTS));
    setHour(13);

    submitPlans(200, TODAY, "", planToday(23, 24));

    assertChargingHours(21, 22);
    assertThat(fetchSlots(TODAY).at("/95/setpoints/" + DEVICE).asInt(-1)).isZero();
  }

  @Test
  void theRefusalOfAShortPlanNamesItsOwnValues() throws IOException {
    putPlans(TODAY, -1, 18);
    setHour(8);

    assertThat(submitPlans(400, TODAY, "", planToday(8, 11)).get("detail").asText())
        .contains("12 values of PT15M from 2027-02-02T08:00+01:00", "end at 2027-02-02T11:00");
  }

  @Test
  void aSeriesAppliesOnlyInTheSubmittedSlots() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 24).addLoad("room", 0, 24, 20));
    setHour(12);

    submitPlans(200, TODAY, "", planToday(14, 38).addLoad("charger_amps", 20, 21, 16));

    String route = "plans/" + TODAY.date();
    sendRequest("PUT", route, sendRequest("GET", route, "").toString());
    assertThat(fetchSlots(TODAY).findValues("room")).hasSize(56);
    assertThat(fetchSlots(TODAY).findValues("charger_amps")).hasSize(40);
    assertThat(fetchSlots(TODAY).at("/80/setpoints/charger_amps").asInt()).isEqualTo(16);
  }

  @Test
  void anotherArrayOfAShortPlanIsReturnedAsItWasSent() throws IOException {
    setHour(18);

    submitPlans(200, TODAY, "", planToday(18, 24).addLoad("hourly_prices", 18, 24, 7));

    assertThat(getInstruction(TODAY).at("/payload/hourly_prices")).hasSize(24);
    assertThat(fetchSlots(TODAY).findValues("hourly_prices")).isEmpty();
  }

  @Test
  void thePayloadOfALatePlanIsLimitedInItsFormFromMidnight() throws IOException {
    setHour(23);
    PlanBuilder plan = planToday(23, 24);
    IntStream.range(0, 400).forEach(index -> plan.addLoad("P_" + index, 23, 24, 1));

    assertThat(submitPlans(400, TODAY, "", plan).toString()).contains("from midnight");
  }

  @ParameterizedTest
  @CsvSource({"PUT,opt-out/,P_deferrable0", "DELETE,plans/,P_deferrable0", "PUT,opt-out/,unnamed"})
  void anOptOutAndNewPlansKeepALoadInItsFirstSlot(String method, String route, String name)
      throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 20, 10));
    commitPlan(1);
    setHour(10);

    sendRequest(method, route + TODAY.date(), "");
    assertPowerHours(10);
    assertThat(getSource(TODAY)).isEqualTo("selection");

    restartHost();
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 21, 10));
    assertPowerHours(10);
  }

  @Test
  void anOptOutAndItsEndSwitchToNoPlanWhoseLoadHasBegun() throws IOException {
    putPlans(TODAY, -1, 20, 22);
    commitPlan(1);
    setHour(19);
    setOptOut(TODAY, true);
    setHour(20);

    setOptOut(TODAY, false);

    assertChargingHours(20);
    assertThat(getSource(TODAY)).isEqualTo("nearest");
  }

  @ParameterizedTest
  @CsvSource({"4,26,4,0,4", "4,26,4,180,4", "4.5,22,4,360,22"})
  void aCandidateYieldsIfItInterruptsOrStartsALoadInTheElapsedPartOfItsStep(
      double countedHour, int defaultHour, int otherHour, int second, int expectedHour)
      throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE, countedHour));
    commitPlan(0);
    setTime(TODAY.getStart().plusSeconds(4 * 3600 + 900 + second));

    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 4, DEVICE, defaultHour).setStepMinutes(60),
        planCharge(TODAY, 4, DEVICE, otherHour).setStepMinutes(60));

    assertChargingHours(expectedHour);
  }

  @Test
  void aHostThatLearnsItsSelectionLateContinuesItsDefaultPlan() throws IOException {
    putPlans(TODAY, -1, 4, 21);
    ledger.openRun().countPlan(1);
    restartHost();
    setHour(10);

    ledger.finishRun();

    restartHost();
    assertChargingHours(4);
    assertThat(getSource(TODAY)).isEqualTo("nearest");
  }

  @Test
  void requestsForAPlanThatHasEndedChangeNothing() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(1);
    putPlans(TOMORROW, 2, 19);
    setHour(37);

    setOptOut(TODAY, true);
    submitRefused(TODAY, "", planCharges(TODAY, DEVICE, 30));
    submitPlans(200, TODAY, "?elapsed=ignore", planCharges(TODAY, DEVICE, 30));

    assertChargingHours(26, 43);
  }

  @Test
  void aDamagedRoundFileRepeatsNoLoad() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);

    Files.write(rounds.getFile(TODAY.date().toString()), new byte[9]);
    restartHost();

    assertChargingHours(2);
  }

  @Test
  void firstPlansOnTheDeliveryDayGetNoRecommendationForAnElapsedSlot() throws IOException {
    ledger
        .openRun()
        .setTotalWatts(
            IntStream.range(0, 144).mapToLong(slot -> slot / 4 == 18 ? 1_000_000 : 0).toArray())
        .finishRun();
    setHour(10);

    putPlans(TODAY, -1, 18, 1, 2, 3, 4);

    assertChargingHours(18);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostRunGovernsOnlyItsElapsedSlots(boolean hasEarlierResult) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    if (hasEarlierResult) {
      commitPlan(0);
    }
    commitPlan(1);
    setHour(10);

    ledger.loseLatestRun();

    assertChargingHours(2);
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 8})
  void aCutoffChangesNoSlotWhileTheHostIsOff(int stopHour) throws IOException {
    putPlans(TODAY, -1, 21, 10);
    commitPlan(0);
    setHour(stopHour);
    ledger.openRun(Duration.ofMinutes(5)).countPlan(1).storeRound(false);
    ledger.storeBackup();

    restartHost();
    setHour(13);
    readBackups();

    assertChargingHours(21);
  }

  @Test
  void anAmendmentThatWasServedAtItsCutoffOutlastsDowntime() throws IOException {
    putPlans(TODAY, -1, 21, 2);
    commitPlan(0);
    setHour(-3);
    ledger.openRun(Duration.ofMinutes(5)).countPlan(1).storeRound(false);
    setHour(-2);
    assertChargingHours(2);

    restartHost();
    setHour(8);

    assertChargingHours(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"?elapsed=yes", "?overlap", "?overlap=add&overlap=replace"})
  void anUnknownValueOfAParameterIsRefused(String query) throws IOException {
    assertThat(submitPlans(400, TODAY, query, planToday(0, 24)).toString()).contains("expected");
  }
}
