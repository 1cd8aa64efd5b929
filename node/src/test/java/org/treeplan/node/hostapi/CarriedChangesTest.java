package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;

/** The next day's plans get only the part of a change after midnight that they lack. */
class CarriedChangesTest extends TwoDayFixture {
  @ParameterizedTest
  @ValueSource(strings = {DEVICE, "unnamed"})
  void eachCandidateHasAChargeThatBothDaysMoveOnce(String name) throws IOException {
    assertStatus(200, TODAY, planCharge(name, 26));
    assertStatus(
        200,
        TOMORROW,
        planTomorrow().addPower(2, 3, CAR_WATTS),
        planTomorrow().addLoad(name, 4, 5, CAR_WATTS),
        planTomorrow().addLoad(name, 5, 6, CAR_WATTS));

    assertStatus(200, TODAY, planCharge(name, 29));
    restartHost();

    int[] expectedHours = {5, 4, 5};
    for (int index = 0; index < expectedHours.length; index++) {
      finalizeNextDay(index);
      assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
      var slots = fetchSlots(TOMORROW);
      for (int slot = 0; slot < slots.size(); slot++) {
        assertThat(slots.get(slot).get("watts").asInt() - BASE_WATTS)
            .isEqualTo(slot / 4 == expectedHours[index] ? CAR_WATTS : 0);
      }
      if (name.equals(DEVICE)) {
        assertOnlyLoad(24 + expectedHours[index]);
      }
    }
  }

  @Test
  void anAmendmentDoesNotSubtractACancelledChargeAgain() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 26), planCharge(DEVICE, 21));
    commitPlan(0);
    assertStatus(200, TOMORROW, planTomorrow());

    commitPlan(1);

    assertOnlyLoad(21);
  }

  @Test
  void aChargeThatBothDaysAddIsCountedOnce() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 21));
    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 2, 3, CAR_WATTS));

    assertStatus(200, TODAY, planCharge(DEVICE, 26));

    assertOnlyLoad(26);
  }

  @Test
  @ExpectedToFail(
      value = "a candidate's own device run and a carried one coincide, and the device runs once",
      withExceptions = AssertionError.class)
  void aChargeThatMovesOntoACandidatesOwnAgreesWithItsSetpoint() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 21), planCharge(DEVICE, 26));
    assertStatus(
        200,
        TOMORROW,
        planTomorrow().addLoad(DEVICE, 2, 3, CAR_WATTS),
        planTomorrow().addLoad(DEVICE, 18, 19, CAR_WATTS));

    commitPlan(1);

    assertThat(computeBaseWatts(fetchSlots(TOMORROW).get(8))).isEqualTo(BASE_WATTS);
  }

  @Test
  void aChargeThatMovesWithTheBatteryMovesInThePowerAndIsRestored() throws IOException {
    PlanBuilder[] plans = {
      planCharge(DEVICE, 26).addBattery(26, 27, CAR_WATTS),
      planCharge(DEVICE, 29).addBattery(29, 30, CAR_WATTS)
    };
    PlanBuilder nextPlan = planTomorrow().addPower(2, 3, CAR_WATTS).addBattery(2, 3, 0);
    assertStatus(200, TODAY, plans);
    assertStatus(200, TOMORROW, nextPlan);
    commitPlan(1);
    finalizeNextDay(0);
    assertOnlyLoad(29);

    loseDisk();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));
    storeRound(nextLedger.createRound(now, List.of()));
    assertStatus(200, TODAY, plans);
    assertStatus(200, TOMORROW, nextPlan);

    assertOnlyLoad(29);
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
  }

  @ParameterizedTest
  @CsvSource({
    "P_deferrable0,-4000,-4000,-4000",
    "P_deferrable0,-3000,-4000,-4000",
    "P_deferrable0,0,-4000,-4000",
    "P_deferrable0,3000,3600,6600",
    "P_deferrable0,3000,800,3800",
    "unnamed,-4000,-4000,-4000"
  })
  void aForecastThatBothDaysChangeIsCountedOnce(
      String name, int nextDayWatts, int revisedWatts, int expectedWatts) throws IOException {
    assertStatus(200, TODAY, planCharge(name, 21));
    assertStatus(200, TOMORROW, planTomorrow().addPower(8, 16, nextDayWatts));

    assertStatus(200, TODAY, planCharge(name, 21).addPower(32, 36, revisedWatts));

    assertThat(fetchSlots(TOMORROW).at("/36/watts").asInt()).isEqualTo(BASE_WATTS + expectedWatts);
  }

  @Test
  @ExpectedToFail(
      value = "an equal rise of both days' imported power can be two loads",
      withExceptions = AssertionError.class)
  void aHeatingForecastThatBothDaysChangeIsCountedOnce() throws IOException {
    aForecastThatBothDaysChangeIsCountedOnce("unnamed", 800, 800, 800);
  }

  /** The requests are those of {@link #aHeatingForecastThatBothDaysChangeIsCountedOnce}. */
  @Test
  void equalLoadsThatEachDayAddsAreBothCounted() throws IOException {
    aForecastThatBothDaysChangeIsCountedOnce("unnamed", 800, 800, 1600);
  }

  @Test
  void aShorterRevisionWithoutSetpointsKeepsTheNewTimeOfANightCharge() throws IOException {
    assertStatus(200, TODAY, planCharge("unnamed", 26));
    assertStatus(200, TOMORROW, planTomorrow().addPower(2, 3, CAR_WATTS));
    assertStatus(200, TODAY, planCharge("unnamed", 29));

    assertStatus(200, TODAY, planToday(0, 24));

    assertThat(fetchSlots(TOMORROW).at("/8/watts").asInt()).isEqualTo(BASE_WATTS);
    assertThat(fetchSlots(TOMORROW).at("/20/watts").asInt()).isEqualTo(BASE_WATTS + CAR_WATTS);
  }

  @Test
  void aChargeWithASmallLastStepMoves() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 26).addLoad(DEVICE, 27, 27.5, 200));

    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 5, 6, CAR_WATTS));

    assertOnlyLoad(29);
  }

  @ParameterizedTest
  @CsvSource({"1000,1000", "0,0"})
  void aSunnierForecastIsNoRemovalOfTheInstructionsLastLoad(int solarWatts, int loadWatts)
      throws IOException {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 34, 36, 1000));
    finalizeNextDay(0);

    assertStatus(
        200,
        TOMORROW,
        planTomorrow()
            .addPower(10, 12, loadWatts)
            .addPower(9, 15, -solarWatts)
            .addPower(10, 14, -3 * solarWatts));

    assertThat(fetchSlots(TOMORROW).at("/40/setpoints/" + DEVICE).asInt()).isEqualTo(loadWatts);
  }

  @Test
  void aPlanThatRemovesOnlyThePeakOfAChargeKeepsTheRest() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 27).addLoad(DEVICE, 26, 27, 11_000));

    assertStatus(200, TOMORROW, planTomorrow().addPower(3, 4, CAR_WATTS));

    assertThat(fetchSlots(TOMORROW).at("/12/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  @Test
  void aPlanThatRemovesOnlyThePeakOfAChargeSwitchesItOff() throws IOException {
    aPlanThatRemovesOnlyThePeakOfAChargeKeepsTheRest();

    assertThat(fetchSlots(TOMORROW).at("/8/setpoints/" + DEVICE).asInt()).isZero();
  }

  @Test
  void aShorterRevisionRemovesACandidatesChargeAfterANewSolarForecast() throws IOException {
    assertStatus(200, TODAY, planCharge("unnamed", 26), planCharge("unnamed", 21));
    assertStatus(200, TOMORROW, planTomorrow().addPower(2, 3, CAR_WATTS));
    assertStatus(200, TODAY, planCharge("unnamed", 26).addPower(32, 36, -4000));

    assertStatus(200, TODAY, planToday(0, 24).addPower(21, 22, CAR_WATTS));

    assertThat(fetchSlots(TOMORROW).at("/8/watts").asInt()).isEqualTo(BASE_WATTS);
  }

  @Test
  @ExpectedToFail(
      value = "today's other candidates stay on offer after the next day has moved their load",
      withExceptions = AssertionError.class)
  void anAmendmentDoesNotRepeatAChargeThatTheNextDayHasMoved() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 26), planCharge(DEVICE, 21));
    commitPlan(0);
    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 5, 6, CAR_WATTS));

    commitPlan(
        store.findLatest(0, TODAY.date().toString()).orElseThrow().getPlans().getPlanCount() - 1);

    assertOnlyLoad(29);
  }

  @ParameterizedTest
  @CsvSource({"P_deferrable0,32,36,-2000", "P_deferrable0,33,35,0", "unnamed,33,35,0"})
  void aCloudierForecastIsCountedOnceButHidesNoLoad(
      String name, int fromHour, int toHour, int expectedWatts) throws IOException {
    assertStatus(200, TODAY, planCharge(name, 21).addPower(32, 36, -4000));
    assertStatus(200, TOMORROW, planTomorrow().addPower(8, 16, -2000));

    assertStatus(
        200, TODAY, planCharge(name, 21).addPower(32, 36, -4000).addPower(fromHour, toHour, 2000));

    assertThat(fetchSlots(TOMORROW).at("/40/watts").asInt()).isEqualTo(BASE_WATTS + expectedWatts);
  }

  @Test
  void aChargeThatMovesOntoASmallerOneKeepsItsPower() throws IOException {
    assertStatus(200, TODAY, planCharge(DEVICE, 21));
    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 2, 3, 1400));

    assertStatus(200, TODAY, planCharge(DEVICE, 26));

    assertThat(fetchSlots(TOMORROW).at("/8/watts").asInt()).isEqualTo(BASE_WATTS + CAR_WATTS);
  }

  @Test
  void plansThatPrecedeANightChargeHaveNotCancelledIt() throws IOException {
    assertStatus(200, TOMORROW, planTomorrow());

    assertStatus(200, TODAY, planCharge(DEVICE, 26));

    assertThat(fetchSlots(TOMORROW).at("/8/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  @Test
  void aCancelledChargeIsSwitchedOffIfAnotherLoadOverlapsItsLastStep() throws IOException {
    assertStatus(
        200, TODAY, planToday(0, 36).addLoad(DEVICE, 25, 27, 7200).addLoad(DEVICE, 27, 27.5, 1400));

    assertStatus(200, TOMORROW, planTomorrow().addPower(3, 4, 2000));
    finalizeNextDay(0);

    assertThat(computeBaseWatts(fetchSlots(TOMORROW).get(8))).isEqualTo(BASE_WATTS);
  }

  @Test
  void plansThatPrecedeANightChargeAgreeWithItsSetpoint() throws IOException {
    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 13, 14, CAR_WATTS));

    assertStatus(200, TODAY, planCharge(DEVICE, 26));
    finalizeNextDay(0);

    assertThat(computeBaseWatts(fetchSlots(TOMORROW).get(8))).isEqualTo(BASE_WATTS);
  }

  @Test
  void eachPlanThatPrecedesANightChargeHasItOnceWhereverItMoves() throws IOException {
    PlanBuilder[] nextPlans = {
      planTomorrow(),
      planTomorrow().addPower(2, 3, CAR_WATTS),
      planTomorrow().addLoad(DEVICE, 2, 3, CAR_WATTS)
    };
    assertStatus(200, TOMORROW, nextPlans);
    assertStatus(
        200, TODAY, planCharge(DEVICE, 26), planCharge(DEVICE, 29), planCharge(DEVICE, 21));
    restartHost();

    int[] expectedHours = {26, 29, 21};
    for (int index : new int[] {0, 1, 2, 0}) {
      commitPlan(index);
      for (int nextIndex = 0; nextIndex < nextPlans.length; nextIndex++) {
        finalizeNextDay(nextIndex);
        assertOnlyLoad(expectedHours[index]);
        assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
      }
    }
  }

  @Test
  void plansThatPrecededANightChargeAreRestoredWithIt() throws IOException {
    PlanBuilder[] nextPlans = {planTomorrow(), planTomorrow().addPower(2, 3, CAR_WATTS)};
    assertStatus(200, TOMORROW, nextPlans);
    assertStatus(200, TODAY, planCharge(DEVICE, 26));
    finalizeNextDay(0);

    loseDisk();
    storeRound(nextLedger.createRound(now, List.of()));
    assertStatus(200, TODAY, planCharge(DEVICE, 26));
    assertStatus(200, TOMORROW, nextPlans);

    assertOnlyLoad(26);
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
  }

  @Test
  void plansOfTheReleaseThatPrecedeANightChargeKeepTheirPower() throws IOException {
    var plans = new PlanSet(new int[1][96], new long[1], 0);
    var carryOver =
        new CarryOver(
            new int[0],
            new int[0],
            AGENT.powerLimitWatts(),
            false,
            new int[0],
            Optional.empty(),
            false);
    store.submitPlans(
        0,
        TOMORROW.date().toString(),
        0,
        latest ->
            PlanVersion.of(new Submission(plans, List.of(Submission.Annotation.NONE)))
                .withCarryOver(carryOver));
    finalizeNextDay(0);

    assertStatus(200, TODAY, planCharge(DEVICE, 26));

    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
    assertThat(fetchSlots(TOMORROW).at("/8/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  @Test
  @ExpectedToFail(
      value = "the same power results if a battery without a setpoint supplies part of the charge",
      withExceptions = AssertionError.class)
  void aPlanThatShortensAChargeKeepsOnlyTheRest() throws IOException {
    submitChargeWithoutItsFirstHour();

    assertOnlyLoad(27);
  }

  @Test
  void aBatteryWithoutASetpointMaySupplyPartOfACharge() throws IOException {
    submitChargeWithoutItsFirstHour();

    assertChargingHours(List.of("/setpoints/" + DEVICE), 26, 27);
  }

  @Test
  void aSetpointForTheRestShortensACharge() throws IOException {
    submitChargeWithoutItsFirstHour();

    assertStatus(200, TOMORROW, planTomorrow().addLoad(DEVICE, 3, 4, CAR_WATTS));

    assertOnlyLoad(27);
  }

  @Test
  void anHourlyPlanKeepsTheFirstSlotOfACharge() throws IOException {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 26.75, 28, CAR_WATTS));

    assertStatus(
        200, TOMORROW, planTomorrow().addPower(2, 3, CAR_WATTS / 4).addPower(3, 4, CAR_WATTS));

    assertThat(fetchSlots(TOMORROW).findValues(DEVICE))
        .filteredOn(watts -> watts.asInt() > 0)
        .hasSize(5);
  }

  @Test
  void anHourlyPlanWithALowerForecastKeepsTheLastSlotOfALoad() throws IOException {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 26, 27.25, 1000));

    assertStatus(
        200,
        TOMORROW,
        planTomorrow().addPower(0, 24, -150).addPower(2, 3, 1000).addPower(3, 4, 250));

    assertThat(fetchSlots(TOMORROW).at("/12/setpoints/" + DEVICE).asInt()).isEqualTo(1000);
  }

  @Test
  @ExpectedToFail(
      value = "power that has room for part of a load is taken to include all of it",
      withExceptions = AssertionError.class)
  void plansThatPrecedeANightChargeGetItBesideAnOverlappingLoad() throws IOException {
    assertStatus(200, TOMORROW, planTomorrow().addPower(3, 5, 2000));

    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 26, 28, CAR_WATTS));

    assertThat(computeBaseWatts(fetchSlots(TOMORROW).get(8))).isEqualTo(BASE_WATTS);
  }

  private void submitChargeWithoutItsFirstHour() {
    assertStatus(200, TODAY, planToday(0, 36).addLoad(DEVICE, 26, 28, CAR_WATTS));
    assertStatus(200, TOMORROW, planTomorrow().addPower(3, 4, CAR_WATTS));
  }

  private static PlanBuilder planCharge(String name, int hour) {
    return planToday(0, 36).addLoad(name, hour, hour + 1, CAR_WATTS);
  }
}
