package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Revisions, reserved plans and lost runs keep the power and the setpoints in agreement. */
class RevisedPlansTest extends HomeRoutesFixture {
  @ParameterizedTest
  @CsvSource({"P_deferrable0, 200", "unnamed, 409"})
  void aHeatingForecastThatBothDatesRaiseCountsOnce(String name, int expectedStatus)
      throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, name, 21));
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(8, 16, 800));

    submitPlans(expectedStatus, TODAY, "", planCharge(TODAY, 0, name, 21).addPower(32, 36, 800));

    assertThat(fetchSlots(TOMORROW).at("/36/watts").asInt()).isEqualTo(BASE_WATTS + 800);
  }

  @Test
  void aRefusedForecastForAFinalNightIsAcceptedIfItEndsAtMidnight() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 36));
    commitPlan(0);
    submitPlans(200, TOMORROW, "", planTomorrow());
    commitNextPlan(0);
    setHour(16);

    assertThat(submitRefused(TODAY, "", planToday(16, 36).addPower(24, 30, 2000)))
        .contains("slot 96", "overlap=replace");
    submitPlans(200, TODAY, "", planToday(16, 24));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatteryOfTheNextDateKeepsANightCharge(boolean hasSetpoint) throws IOException {
    putPlans(TODAY, -1, 26);
    commitPlan(0);
    PlanBuilder next = planTomorrow().addPower(2, 3, CAR_WATTS);

    submitPlans(
        200, TOMORROW, "", hasSetpoint ? next.addBattery(2, 3, 3200) : next.addPower(2, 3, -3200));
    commitNextPlan(0);

    assertHours(slot -> slot.at("/setpoints/" + DEVICE).asInt(), 26);
    assertThat(fetchSlots(TOMORROW).at("/8/watts").asInt()).isEqualTo(BASE_WATTS + 800);
  }

  @Test
  void aLongerRevisionAddsItsNightChargeToTheNextDate() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 24).addLoad(DEVICE, 18, 19, CAR_WATTS));
    putPlans(TOMORROW, -1, 19);

    putPlans(TODAY, -1, 26);

    assertChargingHours(26, 43);
  }

  @Test
  void aRevisedDefaultPlanIsCarriedIntoPlansThatCameFirst() throws IOException {
    putPlans(TOMORROW, -1, 19);
    putPlans(TODAY, -1, 18);

    putPlans(TODAY, -1, 26);

    assertChargingHours(26, 43);
  }

  @Test
  void aRevisionGetsNoSeriesThatTheHomeHasNotSent() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 24).addLoad("room", 2, 3, 20));
    setHour(18);

    submitPlans(200, TODAY, "", planToday(18, 24).addLoad(DEVICE, 0, 0, 0));

    assertThat(sendRequest("GET", "schedule", "").findValues("room")).isEmpty();
  }

  @Test
  void noRunMovesBetweenPlansOfEqualPowerWithOtherElapsedSetpoints() throws IOException {
    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 11).addPower(11, 12, -CAR_WATTS).addPower(22, 23, CAR_WATTS),
        planCharge(TODAY, 0, DEVICE, 18));
    commitPlan(0);
    setHour(15);

    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(0);
  }

  @Test
  void endingAnOptOutReturnsToTheCommittedPlanBesideReservedOnes() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 20, 22));
    setOptOut(TODAY, true);
    assertChargingHours(18);
    restartHost();

    setOptOut(TODAY, false);

    assertChargingHours(2);
    setHour(-9);
    commitPlan(1);
    assertChargingHours(22);
  }

  @Test
  void endingAnOptOutOfReservedPlansRepeatsNoLoad() throws IOException {
    putPlans(TODAY, -1, 4);
    commitPlan(0);
    setOptOut(TODAY, true);
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 10, 18));
    setHour(14);
    commitPlan(0);

    setOptOut(TODAY, false);

    assertChargingHours(4);
  }

  @Test
  void aLostFirstRunSkipsReservedPlansThatRepeatAnElapsedLoad() throws IOException {
    putPlans(TODAY, -1, 2);
    commitPlan(0);
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 18));
    setHour(10);

    ledger.loseLatestRun();

    assertChargingHours(2);
    commitPlan(0);
    assertChargingHours(2);
  }

  @Test
  void aLostAmendmentAfterAnOptOutErasesNoLoad() throws IOException {
    putPlans(TODAY, -1, 5);
    commitPlan(0);
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 20));
    setHour(1);
    commitPlan(0);
    setHour(10);
    setOptOut(TODAY, true);

    ledger.loseLatestRun();

    assertChargingHours(20);
  }

  @Test
  void anAmendmentTakesTheReservedCandidateThatKeepsAFinalNight() throws IOException {
    putPlans(TODAY, -1, 26);
    commitPlan(0);
    putPlans(TOMORROW, 2, 19);
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 22, 26));
    setHour(15);
    commitNextPlan(0);
    JsonNode expected = fetchSlots(TOMORROW);

    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1);
    ledger.countPlan(1).finishRun();

    assertThat(fetchSlots(TOMORROW)).isEqualTo(expected);
    assertChargingHours(26, 43);
  }

  @Test
  void aChargeThatBothDatesAddCountsOnce() throws IOException {
    putPlans(TODAY, -1, 21);
    putPlans(TOMORROW, -1, 2);

    putPlans(TODAY, -1, 26);

    assertChargingHours(26);
  }

  @Test
  void aNightChargeThatBothDatesMoveCountsOnce() throws IOException {
    putPlans(TODAY, -1, 26);
    submitPlans(200, TOMORROW, "?overlap=replace", planCharge(TOMORROW, 0, DEVICE, 5));

    putPlans(TODAY, -1, 29);

    assertChargingHours(29);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSetpointThatTheNextDateRepeatsMovesWithItsLoad(boolean isNextDateFirst) throws IOException {
    if (!isNextDateFirst) {
      putPlans(TODAY, -1, 26, 20);
    }
    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 2, 19));
    putPlans(TODAY, -1, 26, 20);
    restartHost();

    commitPlan(1);
    assertChargingHours(20, 43);
    commitPlan(0);
    assertChargingHours(26, 43);
  }

  @Test
  void aLongerRevisionCompletesANightCharge() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 27).addLoad(DEVICE, 26, 27, CAR_WATTS));
    commitPlan(0);
    putPlans(TOMORROW, 2, 19);
    commitNextPlan(0);
    setHour(16);

    for (int endHour : new int[] {30, 32}) {
      submitPlans(200, TODAY, "", planToday(16, endHour).addLoad(DEVICE, 26, 28, CAR_WATTS));
      assertChargingHours(26, 27, 43);
    }
  }

  @Test
  void aRollingPlanMayDifferFromTheNextDateAfterItsNoon() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, 2, 19);
    commitNextPlan(0);
    setHour(16);

    submitPlans(
        200,
        TODAY,
        "",
        planToday(16, 41).addLoad(DEVICE, 26, 27, CAR_WATTS).addLoad(DEVICE, 38, 39, CAR_WATTS));

    assertChargingHours(26, 43);
  }

  @Test
  void theNextDateCannotMoveAnElapsedLoadOfThePreviousOne() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, 2, 19);
    setHour(28);

    submitRefused(TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 5, 19));
    submitPlans(
        200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 19, 21).addPower(2, 3, CAR_WATTS));

    assertChargingHours(26, 43, 45);
  }

  @Test
  void theNextDateCanCancelARunningNightCharge() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE, 26, 27));
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 4, CAR_WATTS));
    setTime(TOMORROW.getStart().plusSeconds(3 * 3600));

    submitPlans(200, TOMORROW, "?overlap=replace", planCharge(TOMORROW, 3, DEVICE));

    assertChargingHours(26);
  }

  @Test
  void anOptOutKeepsARunningLoadThatABatterySupplies() throws IOException {
    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 20).addBattery(20, 21, CAR_WATTS),
        planCharge(TODAY, 0, DEVICE, 10).addBattery(10, 11, CAR_WATTS));
    commitPlan(1);
    setHour(10);

    setOptOut(TODAY, true);

    assertChargingHours(10);
  }
}
