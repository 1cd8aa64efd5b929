package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A revision during the day is refused only if it would lose or repeat a load. */
class RollingPlansTest extends TwoDayFixture {
  @ParameterizedTest
  @CsvSource({"18,14,20,200", "14,18,20,200", "14,18,35,400"})
  void anEmhassResultMayStartWithItsCurrentStep(
      int oldHour, int newHour, int minute, int expectedStatus) throws IOException {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, oldHour, oldHour + 1, CAR_WATTS));
    commitPlan(0);
    setHour(14);
    host.ledgerClockOffset = host.ledgerClockOffset.plusMinutes(minute);
    JsonNode elapsedSlot = fetchSlots(TODAY).get(4 * 14);

    assertThat(
            submitPlans(
                TODAY,
                "",
                planToday(14, 36)
                    .addLoad(DEVICE, newHour, newHour + 1, CAR_WATTS)
                    .toEmhassResult(2)))
        .isEqualTo(expectedStatus);

    JsonNode slots = fetchSlots(TODAY);
    assertThat(slots.get(4 * 14)).isEqualTo(elapsedSlot);
    assertThat(slots.get(4 * newHour + 1).at("/setpoints/" + DEVICE).asInt())
        .isEqualTo(expectedStatus == 200 ? CAR_WATTS : 0);
  }

  @ParameterizedTest
  @CsvSource({"14,50,1,21", "14,50,1,29", "0,48,2,18"})
  void setpointsWithOneValuePerStepFollowThePower(
      int startHour, int endHour, int slotsPerStep, int hour) throws IOException {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 21, 22, CAR_WATTS));
    setHour(startHour);

    assertThat(
            submitPlans(
                TODAY,
                "",
                planToday(startHour, endHour)
                    .addLoad(DEVICE, hour, hour + 1, CAR_WATTS)
                    .toSchedule(slotsPerStep)))
        .isEqualTo(200);

    assertOnlyLoad(hour);
    String route = "plans/" + TODAY.date();
    sendRequest("PUT", route, sendRequest("GET", route, "").toString());
    assertOnlyLoad(hour);
  }

  @ParameterizedTest
  @ValueSource(ints = {26, 29})
  void aLongerRevisionWithoutSetpointsCannotRepeatAnElapsedLoad(int hour) {
    assertStatus(200, TODAY, planToday(0, 24).addPower(2, 4, CAR_WATTS));
    setHour(14);

    assertStatus(400, TODAY, planToday(0, 36).addPower(hour, hour + 2, CAR_WATTS));
    assertStatus(200, TODAY, planToday(14, 36).addPower(hour, hour + 2, CAR_WATTS));
  }

  @ParameterizedTest
  @ValueSource(ints = {35, 36})
  void aLoadThatMovesPastTheEndOfAFinalNightRunsOnce(int hour) throws IOException {
    finalizeNight(
        planToday(0, 36).addLoad(DEVICE, 34, 36, CAR_WATTS),
        planTomorrow().addPower(10, 12, CAR_WATTS));

    assertStatus(200, TODAY, planToday(16, 40).addLoad(DEVICE, hour, hour + 2, CAR_WATTS));

    assertOnlyLoad(34, 35);
  }

  @ParameterizedTest
  @CsvSource({"P_deferrable0,24", "P_deferrable0,36", "unnamed,24", "unnamed,36"})
  void aLoadLeavesAFinalNightOnceThatDayHasRemovedIt(String name, int endHour) throws IOException {
    finalizeNight(
        planToday(0, 36).addLoad(name, 26, 27, CAR_WATTS),
        planTomorrow().addPower(2, 3, CAR_WATTS));
    PlanBuilder revision =
        planToday(16, endHour).addLoad(name, 21, 22, CAR_WATTS).addPower(16, 24, 50);

    assertStatus(400, TODAY, revision);
    assertStatus(200, TOMORROW, planTomorrow().addLoad(name, 0, 24, 0));
    assertStatus(200, TODAY, revision);

    assertThat(fetchSlots(TOMORROW).findValues(name)).allMatch(watts -> watts.asInt() == 0);
    assertThat(fetchSlots(TOMORROW).findValues("watts"))
        .allMatch(watts -> watts.asInt() == PlanBuilder.BASE_WATTS);
  }

  @ParameterizedTest
  @CsvSource({"P_deferrable0,2,200", "P_deferrable0,5,400", "unnamed,2,200", "unnamed,5,400"})
  void aLoadEntersAFinalNightOnlyWhereThatDayHasIt(
      String name, int nextDayHour, int expectedStatus) {
    finalizeNight(
        planToday(0, 36).addLoad(name, 18, 19, CAR_WATTS),
        planTomorrow().addLoad(name, nextDayHour, nextDayHour + 1, CAR_WATTS));

    assertStatus(expectedStatus, TODAY, planToday(16, 36).addLoad(name, 26, 27, CAR_WATTS));
  }

  @Test
  void aRevisionUntilMidnightMayLengthenAnEveningRunBesideAFinalNight() throws IOException {
    finalizeNight(
        planToday(0, 36).addLoad(DEVICE, 18, 19, CAR_WATTS).addLoad(DEVICE, 26, 27, CAR_WATTS),
        planTomorrow().addPower(2, 3, CAR_WATTS));

    assertStatus(200, TODAY, planToday(16, 24).addLoad(DEVICE, 18, 20, CAR_WATTS));

    assertOnlyLoad(18, 19, 26);
  }

  @Test
  void aRevisionUntilMidnightCannotMoveALoadThatEndsInAFinalNight() {
    finalizeNight(
        planToday(0, 36).addLoad(DEVICE, 23, 25, CAR_WATTS),
        planTomorrow().addPower(0, 1, CAR_WATTS));

    assertStatus(400, TODAY, planToday(16, 24).addLoad(DEVICE, 22, 24, CAR_WATTS));
    assertStatus(200, TODAY, planToday(16, 24).addLoad(DEVICE, 23, 24, CAR_WATTS));
  }

  @Test
  void aWarmerFinalNightIsNoMoveBesideALongerEveningRun() throws IOException {
    finalizeNight(
        planToday(0, 36).addLoad(DEVICE, 18, 19, CAR_WATTS).addPower(24, 30, 1500),
        planTomorrow().addPower(0, 6, 1500));

    assertStatus(200, TODAY, planToday(16, 36).addLoad(DEVICE, 18, 20, CAR_WATTS));

    assertChargingHours(18, 19);
  }

  @Test
  void aBatteryMayFollowANewForecastButNotMoveItsChargeIntoAFinalNight() {
    finalizeNight(planToday(0, 36).addBattery(22, 23, -3000), planTomorrow().addBattery(0, 24, 0));

    assertStatus(400, TODAY, planToday(16, 36).addBattery(26, 27, -3000));
    assertStatus(200, TODAY, planToday(16, 36).addBattery(22, 23, -3000).addBattery(26, 27, -3000));
  }

  @Test
  void aColderFinalNightIsNoNewLoad() {
    finalizeNight(planToday(0, 36).addPower(29, 31, 3000), planTomorrow().addPower(5, 7, 3000));
    PlanBuilder gradual = planToday(16, 36).addPower(29, 31, 3000);
    IntStream.range(0, 5).forEach(step -> gradual.addPower(24 + step, 34 - step, 400));

    assertStatus(200, TODAY, planToday(16, 36).addPower(29, 31, 3000).addPower(24, 30, 900));
    assertStatus(200, TODAY, gradual);
    assertStatus(400, TODAY, gradual.addPower(26, 27, CAR_WATTS));
  }

  @Test
  @ExpectedToFail(
      value = "without setpoints, heating that starts at once is the same request as a new load",
      withExceptions = AssertionError.class)
  void aStepOfTheHeatingForecastInAFinalNightIsNoNewLoad() {
    finalizeNight(planToday(0, 36), planTomorrow());

    assertStatus(200, TODAY, planToday(16, 36).addPower(24, 30, 2000));
  }

  /** The requests are those of {@link #aStepOfTheHeatingForecastInAFinalNightIsNoNewLoad}. */
  @Test
  void aSlowChargeWithoutSetpointsCannotEnterAFinalNight() {
    finalizeNight(planToday(0, 36), planTomorrow());

    assertStatus(400, TODAY, planToday(16, 36).addPower(24, 30, 2000));
  }

  @Test
  void aLaterPlanWithoutSetpointsKeepsThoseBeforeItsStart() throws IOException {
    assertStatus(200, TODAY, planToday(0, 24).addLoad(DEVICE, 21, 24, CAR_WATTS));
    setHour(13);

    assertStatus(200, TODAY, planToday(23, 24));
    restartHost();
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    assertOnlyLoad(21, 22);
  }

  @Test
  void aCutOffChargeIsCompletedAlthoughTheHeatingEndsAndTheNextDayIsRevised() throws IOException {
    PlanBuilder nextPlan =
        planTomorrow().addPower(0, 3, 3500).addPower(2, 6, CAR_WATTS).addLoad(DEVICE, 0, 24, 0);
    finalizeNight(
        planToday(0, 27).addPower(24, 27, 3500).addLoad(DEVICE, 26, 27, CAR_WATTS), nextPlan);

    assertStatus(
        200, TODAY, planToday(16, 32).addPower(24, 27, 3500).addLoad(DEVICE, 26, 30, CAR_WATTS));
    assertChargingHours(26, 27, 28, 29);
    setHour(28);
    assertStatus(200, TOMORROW, nextPlan.addPower(12, 24, 50));

    assertChargingHours(26, 27, 28, 29);
  }

  @Test
  void aPlanWithoutSetpointsGetsNoneBeforeAFinalNight() throws IOException {
    finalizeNight(
        planToday(0, 36).addLoad(DEVICE, 21, 27, CAR_WATTS),
        planTomorrow().addPower(0, 3, CAR_WATTS));

    assertStatus(200, TODAY, planToday(16, 24).addPower(21, 24, CAR_WATTS));

    assertThat(fetchSlots(TODAY).get(4 * 21).path("setpoints")).isEmpty();
    assertThat(fetchSlots(TOMORROW).at("/8/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  @Test
  void anUnevenBaseLoadHidesNoOmittedChargeAndAShortPeakIsNone() {
    PlanBuilder plan = planToday(0, 36).addPower(26, 28, CAR_WATTS).addPower(26.5, 27, 1500);
    finalizeNight(
        plan.addPower(31, 31.25, 1500),
        planTomorrow().addPower(2, 4, CAR_WATTS).addPower(7, 7.25, 1500));

    assertStatus(400, TODAY, planToday(16, 24).addPower(20, 22, CAR_WATTS));
    assertStatus(200, TODAY, planToday(16, 24).addPower(20, 20.25, 1500));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRollingEmhassResultOfTwoDaysKeepsTheTimeOfItsSetpoints(boolean isFirst) throws IOException {
    if (!isFirst) {
      assertStatus(200, TODAY, planToday(0, 24));
    }
    setHour(14);

    assertThat(
            submitPlans(
                TODAY, "", planToday(14, 62).addLoad(DEVICE, 20, 21, CAR_WATTS).toEmhassResult(1)))
        .isEqualTo(200);

    assertChargingHours(20);
    // Without an earlier instruction, the omitted slots have no power.
    assertThat(fetchSlots(TODAY).valueStream().map(TwoDayFixture::computeBaseWatts))
        .containsExactlyElementsOf(
            IntStream.range(0, 96)
                .mapToObj(slot -> isFirst && slot < 4 * 14 ? 0 : PlanBuilder.BASE_WATTS)
                .toList());
    assertThat(fetchSlots(TOMORROW))
        .hasSize(96)
        .allMatch(slot -> computeBaseWatts(slot) == PlanBuilder.BASE_WATTS);
  }

  @Test
  void setpointsPerSlotStayIfAPlanHasAsManyLongerSteps() throws IOException {
    var plan = new HashMap<>(planToday(0, 48).addPower(18, 19, CAR_WATTS).toSchedule(2));
    plan.put(
        "payload", planToday(0, 24).addLoad(DEVICE, 18, 19, CAR_WATTS).toSchedule().get("payload"));

    assertThat(submitPlans(TODAY, "", plan)).isEqualTo(200);

    assertOnlyLoad(18);
  }

  @Test
  void anHourlyPlanCannotMoveALoadIntoMostOfItsElapsedStep() {
    assertThat(moveChargeToCurrentStep(4)).isEqualTo(400);
  }

  @Test
  @ExpectedToFail(
      value = "a device that starts in a plan's current step misses its elapsed slot",
      withExceptions = AssertionError.class)
  void aChargeThatStartsInTheCurrentStepKeepsItsEnergy() throws IOException {
    moveChargeToCurrentStep(2);

    assertThat(fetchSlots(TODAY).findValues("watts"))
        .filteredOn(watts -> watts.asInt() > CAR_WATTS)
        .hasSize(4);
  }

  @Test
  void anUnnamedLoadCannotCrossMidnightBesideAnotherLoad() {
    finalizeNight(
        planToday(0, 36)
            .addLoad(DEVICE, 17, 19, 1000)
            .addPower(20, 22, 2000)
            .addPower(26, 28, CAR_WATTS),
        planTomorrow().addPower(2, 4, CAR_WATTS));

    assertStatus(
        400, TODAY, planToday(16, 36).addLoad(DEVICE, 17, 18, 1000).addPower(26, 28, 6000));
    assertStatus(
        400, TODAY, planToday(16, 36).addLoad(DEVICE, 17, 18, 1000).addPower(20, 22, 6000));
  }

  @Test
  void aBatteryCannotMoveItsDischargeOutOfAFinalNight() {
    finalizeNight(planToday(0, 36).addBattery(24, 28, 300), planTomorrow().addBattery(0, 4, 300));

    assertStatus(400, TODAY, planToday(16, 36).addBattery(18, 22, 300));
  }

  @Test
  void anOmittedLoadOfTheNextEveningIsNoMove() {
    finalizeNight(planToday(0, 48).addPower(42, 43, 2000), planTomorrow().addPower(18, 19, 2000));

    assertStatus(200, TODAY, planToday(16, 40).addPower(18, 19, 2000));
  }

  @Test
  void aLongerEveningChargeWithANewForecastIsNoMove() throws IOException {
    finalizeNight(
        planToday(0, 36)
            .addLoad(DEVICE, 21, 23, CAR_WATTS)
            .addPower(18, 20, 1500)
            .addPower(31, 33, 1000),
        planTomorrow().addPower(7, 9, 1000));

    assertStatus(
        200,
        TODAY,
        planToday(16, 36)
            .addLoad(DEVICE, 21, 23.5, CAR_WATTS)
            .addPower(18, 20, 1000)
            .addPower(31, 33, 1400));

    assertThat(fetchSlots(TODAY).at("/92/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  /** The forecast falls from 18:00 for two hours, and rises from 07:00. */
  @ParameterizedTest
  @CsvSource({"22,500,2,400,200", "22,2000,3,2000,200", "24,2000,2,1400,200", "24,2000,2,2000,400"})
  void besideNamedLoadsOnlyAnEqualLoadCountsAsMoved(
      int chargeEndHour, int fallWatts, int riseHourCount, int riseWatts, int expectedStatus) {
    finalizeNight(
        planToday(0, 36).addLoad(DEVICE, 21, 23, CAR_WATTS).addPower(18, 20, fallWatts),
        planTomorrow());

    assertStatus(
        expectedStatus,
        TODAY,
        planToday(16, 36)
            .addPower(16, 36, 150)
            .addLoad(DEVICE, 21, chargeEndHour, CAR_WATTS)
            .addPower(31, 31 + riseHourCount, riseWatts));
  }

  @Test
  void aBatteryChargeLeavesAFinalNightOnceThatDayHasRemovedIt() throws IOException {
    finalizeNight(
        planToday(0, 36).addBattery(26, 28, -3000), planTomorrow().addBattery(2, 4, -3000));
    PlanBuilder revision = planToday(16, 36).addBattery(21, 23, -3000);

    assertStatus(400, TODAY, revision);
    assertStatus(200, TOMORROW, planTomorrow().addBattery(4, 6, -3000));
    assertStatus(400, TODAY, revision);
    assertStatus(200, TOMORROW, planTomorrow().addBattery(0, 24, 0));
    assertStatus(200, TODAY, revision);

    assertThat(fetchSlots(TODAY).at("/84/setpoints/P_batt").asInt()).isEqualTo(-3000);
    assertThat(fetchSlots(TOMORROW).findValues("watts"))
        .allMatch(watts -> watts.asInt() == PlanBuilder.BASE_WATTS);
  }

  @ParameterizedTest
  @CsvSource({"36,36,false", "48,36,false", "36,48,true"})
  void theNextEveningsChargeHidesNoMoveOutOfAFinalNight(
      int endHour, int revisedEndHour, boolean isPredicted) throws IOException {
    finalizeNight(
        planToday(0, endHour).addLoad(DEVICE, 26, 27, CAR_WATTS).addLoad(DEVICE, 44, 45, CAR_WATTS),
        planTomorrow().addPower(2, 3, CAR_WATTS).addLoad(DEVICE, 20, 21, CAR_WATTS));
    PlanBuilder revision =
        planToday(16, revisedEndHour)
            .addPower(16, 36, 10)
            .addLoad(DEVICE, 21, 22, CAR_WATTS)
            .addLoad(DEVICE, 44, 45, isPredicted ? CAR_WATTS : 0);

    assertStatus(400, TODAY, revision);
    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 20, 21, CAR_WATTS));
    assertStatus(200, TODAY, revision);

    assertChargingHours(21, 44);
  }

  @ParameterizedTest
  @ValueSource(strings = {DEVICE, "unnamed"})
  void aRunOfTheNextMorningHidesNoNewLoadInItsNight(String name) {
    finalizeNight(
        planToday(0, 36).addLoad(name, 0, 36, 0), planTomorrow().addLoad(name, 10, 11, CAR_WATTS));

    assertStatus(400, TODAY, planToday(16, 36).addLoad(name, 26, 27, CAR_WATTS));
    assertStatus(200, TODAY, planToday(16, 36).addLoad(name, 0, 36, 0).addPower(16, 36, 10));
    assertStatus(200, TODAY, planToday(16, 36).addLoad(name, 34, 35, CAR_WATTS));
  }

  @ParameterizedTest
  @CsvSource({"P_deferrable0,true", "P_deferrable0,false", "unnamed,true", "unnamed,false"})
  void aLongerRevisionIsCheckedAfterTheInstructionHasEnded(String name, boolean isNextDayFinal)
      throws IOException {
    assertStatus(200, TODAY, planToday(0, 24).addLoad(name, 10, 11, CAR_WATTS));
    assertStatus(200, TOMORROW, planTomorrow());
    if (isNextDayFinal) {
      finalizeNextDay(0);
    }
    setHour(24);

    assertStatus(400, TODAY, planToday(0, 36).addLoad(name, 26, 27, CAR_WATTS));
    assertStatus(200, TODAY, planToday(0, 36).addLoad(name, 10, 11, CAR_WATTS));

    assertChargingHours(List.of("/watts"), 10);
  }

  /** Returns the status of a revision at 16:48. */
  private int moveChargeToCurrentStep(int slotsPerStep) {
    submitPlans(TODAY, "", planToday(0, 24).addPower(21, 22, CAR_WATTS).toSchedule());
    setHour(16);
    host.ledgerClockOffset = host.ledgerClockOffset.plusMinutes(47);
    double hour = 17 - slotsPerStep / 4.0;
    return submitPlans(
        TODAY,
        "",
        planToday(hour, 24).addPower(hour, hour + 1, CAR_WATTS).toSchedule(slotsPerStep));
  }

  /** Follows both plans until 16:00, when the next day is final. */
  private void finalizeNight(PlanBuilder plan, PlanBuilder nextPlan) {
    assertStatus(200, TODAY, plan);
    assertStatus(200, TOMORROW, nextPlan);
    finalizeNextDay(0);
    setHour(16);
  }
}
