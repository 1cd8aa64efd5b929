package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;

/** Each date owns the loads that it plans, and the next date gets only their exact changes. */
class NightLoadsTest extends HomeRoutesFixture {
  private static final String REPLACE = "?overlap=replace";

  @ParameterizedTest
  @CsvSource({"23.5,36", "23.5,24", "24.5,36"})
  void aRevisionCancelsANightLoadBesideAFinalNextDate(double hour, int endHour) throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE, 23, 24, 25));
    commitPlan(0);
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(0, 2, CAR_WATTS));
    commitNextPlan(0);
    setHour(hour);

    submitPlans(
        200,
        TODAY,
        endHour == 24 ? REPLACE : "",
        planToday(hour, endHour).addLoad(DEVICE, 0, 0, 0));

    assertThat(listSlots())
        .filteredOn(slot -> getHour(slot, "start") >= 23)
        .allSatisfy(
            slot -> {
              int expectedWatts = getHour(slot, "start") < hour ? CAR_WATTS : 0;
              assertThat(slot.at("/setpoints/" + DEVICE).asInt()).isEqualTo(expectedWatts);
              assertThat(slot.get("watts").asInt()).isEqualTo(BASE_WATTS + expectedWatts);
            });
    assertThat(getSource(TOMORROW)).isNotEqualTo("selection");
  }

  @ParameterizedTest
  @CsvSource({"26,36,29", "26,36,21", "21,36,26", "23,36,24", "34,48,35"})
  void aRevisionMovesANamedLoadWithAnyForecast(int oldHour, int endHour, int newHour)
      throws IOException {
    putPlans(TODAY, -1, oldHour);
    putPlans(TOMORROW, oldHour - 24, 19, 14);
    commitNextPlan(0);
    setHour(16);

    submitPlans(
        200,
        TODAY,
        "",
        planToday(16, endHour)
            .addLoad(DEVICE, newHour, newHour + 1, CAR_WATTS)
            .addPower(24, 36, 2000));

    restartHost();
    assertChargingHours(newHour, 43);
    commitNextPlan(1);
    assertChargingHours(newHour, 38);
    assertThat(getSource(TOMORROW)).isEqualTo("selection");
  }

  @ParameterizedTest
  @ValueSource(strings = {DEVICE, "unnamed"})
  void aChangeOfCandidateIsCarriedAlsoIfTheSamePlansArriveAgain(String name) throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, name, 18, 26, 29));
    submitPlans(200, TOMORROW, "", planTomorrow());

    for (int index : new int[] {1, 2, 0, 1}) {
      commitPlan(index);
      submitPlans(200, TOMORROW, "", planTomorrow());
      assertPowerHours(List.of(18, 26, 29).get(index));
    }
    setOptOut(TODAY, true);
    assertPowerHours(18);
  }

  @Test
  void aRunThatBothDatesHaveCountsOnceAndMovesWithTheEarlierDate() throws IOException {
    putPlans(TODAY, -1, 26, 29, 21);
    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 2, 19));
    assertChargingHours(26, 43);

    commitPlan(1);
    assertChargingHours(29, 43);
    commitPlan(2);
    assertChargingHours(21, 43);
  }

  @Test
  void aLoadThatMovesOntoAnEqualRunOfOneCandidateCountsOnce() throws IOException {
    putPlans(TODAY, -1, 21, 26);
    putPlans(TOMORROW, -1, 2, 18);

    commitPlan(1);
    assertChargingHours(26);
    commitNextPlan(1);
    assertChargingHours(26, 42);
  }

  @Test
  void differentRunsOfTheNextDateNeedAnOverlap() throws IOException {
    putPlans(TODAY, -1, 26);
    PlanBuilder moved = planCharge(TOMORROW, 0, DEVICE, 5);

    assertThat(submitRefused(TOMORROW, "", moved))
        .contains("slot 8 (2027-02-03T02:00+01:00)", "slot 20", "overlap=replace", "overlap=add");
    submitPlans(
        200,
        TOMORROW,
        "?overlap=add",
        planCharge(TOMORROW, 0, DEVICE, 5).addPower(2, 3, CAR_WATTS));
    assertChargingHours(26, 29);
    submitPlans(200, TOMORROW, REPLACE, moved);
    assertChargingHours(29);
  }

  @Test
  void theSamePlansWithAnAddedOverlapRestoreNoMovedLoad() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, 2, 19);
    putPlans(TODAY, -1, 20);
    assertChargingHours(20, 43);

    putPlans(TOMORROW, "?overlap=add", 2, 19);

    assertChargingHours(20, 43);
  }

  @Test
  void theSamePlansWithAnAddedOverlapTakeOverARunThatTheyState() throws IOException {
    putPlans(TODAY, -1, 26);
    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 2));
    putPlans(TODAY, -1, 29);
    assertChargingHours(29);

    submitPlans(200, TOMORROW, "?overlap=add", planCharge(TOMORROW, 0, DEVICE, 2));

    assertChargingHours(26, 29);
  }

  @Test
  void differentRunsOfARevisionNeedAnOverlap() throws IOException {
    putPlans(TODAY, -1, 21);
    putPlans(TOMORROW, -1, 5);
    PlanBuilder revision = planCharge(TODAY, 0, DEVICE, 26);

    assertThat(submitRefused(TODAY, "", revision)).contains("overlap=replace");
    submitPlans(200, TODAY, "?overlap=add", revision);
    assertChargingHours(26, 29);
    submitPlans(200, TODAY, REPLACE, revision);
    assertChargingHours(26);
  }

  @Test
  void aDeviceCannotRunTwiceAtOnce() throws IOException {
    putPlans(TODAY, -1, 26);
    PlanBuilder simultaneous = planCharge(TOMORROW, 0, DEVICE, 2.5).addPower(2, 3, CAR_WATTS);

    assertThat(submitRefused(TOMORROW, "?overlap=add", simultaneous)).contains("slot 10");
    submitPlans(
        200,
        TOMORROW,
        "?overlap=add",
        simultaneous,
        planCharge(TOMORROW, 0, DEVICE, 5).addPower(2, 3, CAR_WATTS));
    assertChargingHours(26, 29);
  }

  @Test
  void theNextDateCancelsOrShortensALoadOnlyByReplacingIt() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE, 26, 27));

    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 4, 800));
    assertHours(slot -> slot.at("/setpoints/" + DEVICE).asInt(), 26, 27);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 3));
    assertChargingHours(27);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE));
    assertChargingHours();
  }

  @Test
  void neitherARunNorAnOptOutRepeatsALoadThatTheNextDateHasMoved() throws IOException {
    putPlans(TODAY, -1, 21, 26);
    commitPlan(1);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 5));

    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(1);
    setOptOut(TODAY, true);
    assertChargingHours(29);
  }

  @Test
  void theNextDateKeepsItsCandidateOnceARevisionHasReplacedItsRun() throws IOException {
    putPlans(TODAY, -1, 21);
    putPlans(TOMORROW, -1, 5, 14);

    submitPlans(200, TODAY, REPLACE, planCharge(TODAY, 0, DEVICE, 26));

    assertThat(nextLedger.openRun().getCandidates().eligibleIndexes()).containsExactly(0);
  }

  @Test
  void aRevisionThatEndsBeforeANightLoadMustSayThatItDropsIt() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, 2, 19);
    PlanBuilder revision = planToday(0, 24).addLoad(DEVICE, 21, 22, CAR_WATTS);

    assertThat(submitRefused(TODAY, "", revision))
        .contains("slot 104", "extend", "overlap=replace");
    assertChargingHours(26, 43);
    submitPlans(200, TODAY, REPLACE, revision);
    assertChargingHours(21, 43);
  }

  @Test
  void aReplacedNightLoadStaysOffAfterTheNextDatesRevision() throws IOException {
    putPlans(TODAY, -1, 29);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 1));
    setHour(28);

    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 4, DEVICE));

    assertChargingHours(25);
  }

  @Test
  void aReplacedRunOfTheNextDateStaysOffAfterAnotherRevision() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE));
    putPlans(TOMORROW, -1, 5);
    submitPlans(200, TODAY, REPLACE, planCharge(TODAY, 0, DEVICE, 14));
    setHour(18);

    submitPlans(200, TODAY, "", planCharge(TODAY, 18, DEVICE));

    assertChargingHours(14);
  }

  @Test
  void aRevisionReplacesOnlyTheDevicesThatItNames() throws IOException {
    putPlans(TODAY, -1, 9);
    putPlans(TOMORROW, -1, 9);
    setHour(13);

    submitPlans(200, TODAY, REPLACE, planCharge(TODAY, 13, "P_deferrable1"));

    assertChargingHours(9, 33);
  }

  @Test
  void reservedPlansDoNotRepeatALoadThatTheNextDateHasMoved() throws IOException {
    putPlans(TODAY, -1, 26);
    commitPlan(0);
    submitPlans(200, TODAY, "?next_run=true", planCharges(TODAY, DEVICE, 21));
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 5));

    commitPlan(0);

    assertChargingHours(29);
  }

  @ParameterizedTest
  @CsvSource({"21,26", "26,21"})
  void theNextDateRefusesToReplaceByCandidatesThatDifferBeforeMidnight(
      int defaultHour, int otherHour) throws IOException {
    putPlans(TODAY, -1, defaultHour);
    setHour(14);
    PlanBuilder[] plans =
        IntStream.of(defaultHour, otherHour)
            .mapToObj(hour -> planToday(14, 50).addLoad(DEVICE, hour, hour + 1, CAR_WATTS))
            .toArray(PlanBuilder[]::new);
    submitPlans(200, TODAY, REPLACE, plans);
    commitPlan(1);

    for (int count = 0; count < 2; count++) {
      submitPlans(200, TODAY, REPLACE, plans);
      assertThat(submitRefused(TOMORROW, REPLACE, plans)).contains("4.00 kWh", "until midnight");
      submitPlans(200, TOMORROW, REPLACE, plans[1]);
      assertChargingHours(otherHour);
    }
  }

  @Test
  void aCarriedSetpointHidesNoRepeatedLoadOfUnnamedPlans() throws IOException {
    putPlans(TODAY, -1, 26);
    PlanBuilder early = planTomorrow().addPower(2, 3, CAR_WATTS).addPower(8, 9, CAR_WATTS);
    PlanBuilder late = planTomorrow().addPower(2, 3, CAR_WATTS).addPower(18, 19, CAR_WATTS);
    submitPlans(200, TOMORROW, "", late, early);
    commitNextPlan(1);
    setHour(36);

    submitRefused(TOMORROW, "", late);
    setOptOut(TOMORROW, true);

    assertPowerHours(26, 32);
  }

  @Test
  void aRunThatTheEarlierDateRepeatsMovesWithIt() throws IOException {
    putPlans(TOMORROW, -1, 2);
    putPlans(TODAY, -1, 26, 20);
    assertChargingHours(26);

    commitPlan(1);

    assertChargingHours(20);
  }

  @Test
  void anOptOutDoesNotRepeatARunThatTheEarlierDateHasRepeated() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE));
    putPlans(TOMORROW, -1, 14, 5);
    commitNextPlan(1);
    putPlans(TODAY, -1, 29);

    setOptOut(TOMORROW, true);

    assertChargingHours(29);
  }

  @ParameterizedTest
  @CsvSource({"true,28", "true,31", "false,28", "false,31"})
  void aNightLoadMovesBeforeTheStartOfTheNextDatesPlans(boolean isRevision, int newHour)
      throws IOException {
    putPlans(TODAY, -1, 27);
    if (isRevision) {
      putPlans(TOMORROW, 3, 19);
    }
    setHour(24);
    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 6, DEVICE, 19));
    assertChargingHours(27, 43);
    setHour(25);

    submitPlans(200, TODAY, "", planCharge(TODAY, 25, DEVICE, newHour));

    restartHost();
    assertChargingHours(newHour, 43);
  }

  @Test
  void aRunThatBeganInAFinerStepOfTheNextDateIsNotTakenAsReplaced() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE));
    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE).setStepMinutes(5));
    setHour(25.1);
    submitPlans(200, TODAY, "", planCharge(TODAY, 25, DEVICE, 25));
    setHour(25.5);

    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 1.5, DEVICE).addPower(1, 2, CAR_WATTS));

    assertThat(sendRequest("GET", "schedule", "").at("/slots/0/setpoints/" + DEVICE).asInt())
        .isEqualTo(CAR_WATTS);
  }

  @Test
  void replacingPlansThatArriveAgainWithoutAnOverlapAreCheckedAnew() throws IOException {
    putPlans(TODAY, -1, 26);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 5));
    submitPlans(200, TODAY, REPLACE, planCharge(TODAY, 0, DEVICE, 27));

    submitRefused(TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 5));

    assertChargingHours(27);
  }

  @Test
  void plansThatPrecedeANightLoadGetItBesideTheirOwnPower() throws IOException {
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(3, 5, 2000));

    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE, 26, 27));

    assertThat(List.of(8, 12, 16))
        .map(slot -> fetchWatts(slot) - BASE_WATTS)
        .containsExactly(CAR_WATTS, CAR_WATTS + 2000, 2000);
  }

  @Test
  void unnamedPlansThatFollowTheNextDateCarryOnlyTheirMoves() throws IOException {
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));

    submitPlans(200, TODAY, "", planCharges(TODAY, "unnamed", 26, 29));
    assertPowerHours(26);
    commitPlan(1);
    assertPowerHours(29);
  }

  @ParameterizedTest
  @CsvSource({"36,29", "36,21", "24,26"})
  void anUnnamedChangeAfterMidnightIsRefusedWithItsRemedies(int firstEndHour, int newHour)
      throws IOException {
    int oldHour = firstEndHour == 24 ? 21 : 26;
    submitPlans(
        200, TODAY, "", planToday(0, firstEndHour).addPower(oldHour, oldHour + 1, CAR_WATTS));
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(oldHour - 24, oldHour - 23, CAR_WATTS));

    assertThat(submitRefused(TODAY, "", planCharge(TODAY, 0, "unnamed", newHour)))
        .contains("slot 104", "P_deferrable0", "overlap=replace");
    assertPowerHours(oldHour);

    submitPlans(200, TODAY, "", planCharges(TODAY, "unnamed", oldHour, newHour));
    commitPlan(1);
    assertPowerHours(newHour);
  }

  @Test
  void anUnnamedChangeThatReplacesIsCarried() throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, "unnamed", 26));
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));

    submitPlans(200, TODAY, REPLACE, planCharges(TODAY, "unnamed", 29));

    assertPowerHours(29);
  }

  @ParameterizedTest
  @CsvSource({"0,200", "1,409"})
  void anUnnamedRevisionMayEndAtMidnightUnlessARunHasMovedTheNight(int index, int expectedStatus)
      throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, "unnamed", 21, 26));
    submitPlans(200, TOMORROW, "", planTomorrow());
    commitPlan(index);

    submitPlans(expectedStatus, TODAY, "", planToday(0, 24).addPower(20, 21, CAR_WATTS));

    assertPowerHours(expectedStatus == 200 ? 20 : 26);
  }

  @Test
  void namingALoadDoesNotAddItAgain() throws IOException {
    submitPlans(200, TODAY, "", planCharges(TODAY, "unnamed", 26));
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));

    putPlans(TODAY, -1, 26);

    assertChargingHours(26);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatteryFollowsTheEarlierDateUnlessTheNextPlansIt(boolean isPlannedAnew) throws IOException {
    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 0, DEVICE, 26).addBattery(26, 27, 1000),
        planCharge(TODAY, 0, DEVICE, 29).addBattery(29, 30, 1000));
    PlanBuilder next = planTomorrow().addPower(2, 3, CAR_WATTS);
    submitPlans(
        200, TOMORROW, "", isPlannedAnew ? next.addBattery(0, 0, 0) : next.addPower(2, 3, -1000));

    commitPlan(1);

    assertChargingHours(29);
    assertThat(fetchSlots(TOMORROW).at("/20/setpoints/P_batt").asInt())
        .isEqualTo(isPlannedAnew ? 0 : 1000);
  }

  @Test
  void setpointsEndAtTheHorizonOnceTheNextDateHasPlans() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 48).addLoad(DEVICE, 35, 37, CAR_WATTS));
    assertChargingHours(35, 36);

    submitPlans(200, TOMORROW, "", planTomorrow().addPower(11, 12, CAR_WATTS));

    assertChargingHours(35);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void firstPlansAfterMidnightContinueThePreviousDate(int startHour) throws IOException {
    putPlans(TODAY, -1, 26);
    setHour(27);

    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, startHour, DEVICE, 19));

    assertChargingHours(26, 43);
  }

  @Test
  void aRunMovesOnlyAmongCandidatesThatShareAFrozenNightUntilThatIsLost() throws IOException {
    putPlans(TODAY, -1, 18, 26, 20);
    commitPlan(0);
    putPlans(TOMORROW, -1, 19);
    commitNextPlan(0);
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(0, 2);

    nextLedger.loseLatestRun();
    commitPlan(1);

    assertChargingHours(26, 43);
  }

  @Test
  void theHostPicksANewNightByTheNextDatesPrices() throws IOException {
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE));
    commitPlan(0);
    submitPlans(200, TOMORROW, "", planTomorrow());
    nextLedger.setTotalWatts(
        IntStream.range(0, 144).mapToLong(slot -> slot / 4 == 4 ? 0 : 1_000_000).toArray());
    commitNextPlan(0);
    setHour(19);

    putPlans(TODAY, -1, 24, 26, 28, 30);

    assertChargingHours(28);
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(2);
  }

  @Test
  void aCarriedChangeStaysWithinThePowerLimit() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(0, 24, 99_000));

    commitPlan(1);

    assertThat(fetchWatts(8)).isEqualTo(AGENT.powerLimitWatts());
  }

  @Test
  void aRunStaysReplacedByOneThatContainsIt() throws IOException {
    putPlans(TODAY, -1, 26);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 2, 3));

    putPlans(TOMORROW, -1, 13);

    assertChargingHours(37);
  }

  @Test
  void anAddedRunNeverMergesWithAnEqualOne() throws IOException {
    putPlans(TODAY, -1, 26, 30);
    assertThat(submitRefused(TOMORROW, "?overlap=add", planCharge(TOMORROW, 0, DEVICE, 2)))
        .contains("slot 8");
    putPlans(TOMORROW, "?overlap=add", 2, 6);

    assertThat(submitRefused(TODAY, "?overlap=add", planCharge(TODAY, 0, DEVICE, 30)))
        .contains("slot 24");
    assertThat(ledger.openRun().getCandidates().eligibleIndexes()).containsExactly(0);
    assertChargingHours(26, 30);
  }

  @Test
  void theSamePlansBringBackARunThatTheNextDateHasReplaced() throws IOException {
    putPlans(TODAY, -1, 26);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE));

    putPlans(TODAY, -1, 26);

    assertChargingHours(26);
  }

  @Test
  void theSamePlansBringBackARunThatThePreviousDateHasReplaced() throws IOException {
    putPlans(TOMORROW, -1, 5);
    submitPlans(200, TODAY, REPLACE, planCharge(TODAY, 0, DEVICE, 26));
    putPlans(TODAY, -1, 20);

    putPlans(TOMORROW, -1, 5);

    assertChargingHours(20, 29);
  }

  @Test
  void theSamePlansDropAChangeThatAReplacementHasCarried() throws IOException {
    PlanBuilder next = planTomorrow().addPower(2, 3, CAR_WATTS);
    submitPlans(200, TODAY, "", planToday(0, 36));
    submitPlans(200, TOMORROW, "", next);
    submitPlans(200, TODAY, REPLACE, planCharges(TODAY, "unnamed", 26));

    submitPlans(200, TOMORROW, "", next);

    assertPowerHours(26);
  }

  @Test
  void theSamePlansCanAddARunThatTheyHadRepeated() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, -1, 2);
    putPlans(TODAY, -1, 21);

    putPlans(TOMORROW, "?overlap=add", -1, 2);

    assertChargingHours(21, 26);
  }

  @Test
  void aRunThatTheNextDateWouldCutIsRefused() throws IOException {
    putPlans(TOMORROW, -1, 19);
    PlanBuilder crossing = planToday(0, 40).addLoad(DEVICE, 35, 37, CAR_WATTS);

    assertThat(submitRefused(TODAY, "", crossing)).contains("slot 144", "plan its rest");
    putPlans(TOMORROW, -1, 12);
    submitPlans(200, TODAY, "", crossing);

    assertChargingHours(35, 36);
  }

  @Test
  void plansThatAreReadDuringAnOptOutCanBeSubmittedAgain() throws IOException {
    putPlans(TODAY, -1, 26);
    submitPlans(
        200,
        TOMORROW,
        "",
        planCharge(TOMORROW, 0, DEVICE, 2, 19),
        planCharge(TOMORROW, 0, DEVICE, 2, 14));
    putPlans(TODAY, -1, 21);
    setOptOut(TOMORROW, true);

    String route = "plans/" + TOMORROW.date();
    JsonNode listing = sendRequest("GET", route, "");
    sendRequest("PUT", route, listing.toString());

    assertThat(listing.get("plans")).hasSize(2);
    assertChargingHours(21, 43);
  }

  @Test
  void aLongerLookaheadNeitherRepeatsNorLosesALoad() throws IOException {
    submitPlans(200, TODAY, "", planToday(0, 48).addLoad(DEVICE, 42, 43, CAR_WATTS));
    putPlans(TOMORROW, -1, 21);

    ledger.setLookaheadSlotCount(96);
    commitPlan(0);

    assertChargingHours(45);
  }

  @Test
  void theNightOfALongDayLastsUntilNoon() throws IOException {
    var earlier = new DeliveryDay(LocalDate.parse("2027-10-30"), ZONE, 900);
    var later = new DeliveryDay(earlier.date().plusDays(1), ZONE, 900);
    submitPlans(
        200, earlier, "", new PlanBuilder(earlier, 0, 37).addLoad(DEVICE, 35, 37, CAR_WATTS));

    submitPlans(200, later, "", new PlanBuilder(later, 0, 25).addPower(11, 13, CAR_WATTS));

    assertThat(fetchSlots(later).at("/51/setpoints/" + DEVICE).asInt()).isEqualTo(CAR_WATTS);
  }

  @ParameterizedTest
  @CsvSource({"25,5", "29,1"})
  void firstPlansCannotReplaceARunByOrInTheElapsedNight(int hour, int nextHour) throws IOException {
    putPlans(TODAY, -1, hour);
    setHour(28);

    assertThat(submitRefused(TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, nextHour)))
        .contains("slot 4 ");

    assertChargingHours(hour);
  }

  @Test
  void aReplacingRevisionMustRepeatTheNightThatTheNextDateHasServed() throws IOException {
    putPlans(TODAY, -1, 29);
    submitPlans(200, TOMORROW, REPLACE, planCharge(TOMORROW, 0, DEVICE, 1));
    setHour(28);

    assertThat(submitRefused(TODAY, REPLACE, planCharge(TODAY, 0, DEVICE, 30)))
        .contains("slot 100");
    submitPlans(200, TODAY, REPLACE, planCharge(TODAY, 0, DEVICE, 25));
    submitRefused(TODAY, "", planCharge(TODAY, 0, DEVICE, 30));

    assertChargingHours(25);
  }

  @Test
  void aReplacementLeavesNoPartOfARunThatOutlastsTheNight() throws IOException {
    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE, 11, 12));
    PlanBuilder moved = planCharge(TODAY, 0, DEVICE, 26, 27);

    assertThat(submitRefused(TODAY, REPLACE, moved)).contains("slot 144", "first remove");
    assertChargingHours(35, 36);

    submitPlans(200, TOMORROW, "", planCharge(TOMORROW, 0, DEVICE));
    assertThat(submitRefused(TODAY, REPLACE, planToday(0, 40).addLoad(DEVICE, 35, 37, CAR_WATTS)))
        .contains("slot 144", "plan its rest");
    submitPlans(200, TODAY, REPLACE, moved);
    assertChargingHours(26, 27);
  }

  @Test
  void aNightLoadLeavesTheFrozenSlotsOfTheNextDatesReservedPlans() throws IOException {
    putPlans(TODAY, -1, 25);
    putPlans(TOMORROW, 1, 19);
    commitNextPlan(0);
    putPlans(TOMORROW, "?next_run=true", 1, 20);
    setHour(24.5);
    nextLedger.openRun(Duration.ofMinutes(40)).countPlan(0).finishRun();

    submitPlans(200, TODAY, "", planCharge(TODAY, 24.5, DEVICE, 28));

    assertChargingHours(28, 44);
  }

  @Test
  void anInstructionLosesTheRunThatTheNextDateHasReplaced() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(1);
    putPlans(TOMORROW, -1, 2);
    assertThat(getInstruction(TODAY).at("/payload/" + DEVICE + "/104").asInt())
        .isEqualTo(CAR_WATTS);
    assertThat(getSource(TODAY)).isEqualTo("selection");

    putPlans(TOMORROW, REPLACE, -1, 5);

    assertThat(getInstruction(TODAY).at("/payload/" + DEVICE))
        .hasSize(144)
        .allMatch(watts -> watts.asInt() == 0);
    assertThat(getInstruction(TODAY).get("values")).allMatch(watts -> watts.asInt() == BASE_WATTS);
    assertThat(getSource(TODAY)).isEqualTo("nearest");
  }

  @Test
  void anOptOutMovesALoadIntoANightInWhichTheNextDateHasItsOwnRun() throws IOException {
    putPlans(TODAY, -1, 26, 20);
    commitPlan(1);
    putPlans(TOMORROW, -1, 8);

    setOptOut(TODAY, true);

    assertChargingHours(26, 32);
  }

  @ParameterizedTest
  @ValueSource(strings = {REPLACE, ""})
  void replacingPlansThatArriveAgainKeepTheCarriedChangeOfAnotherDevice(String query)
      throws IOException {
    String boiler = "P_deferrable1";
    submitPlans(200, TODAY, "", planCharge(TODAY, 0, DEVICE, 26).addLoad(boiler, 27, 28, 1000));
    PlanBuilder next = planCharge(TOMORROW, 0, DEVICE, 5).addPower(3, 4, 1000);
    submitPlans(200, TOMORROW, REPLACE, next);
    submitPlans(200, TODAY, "", planToday(0, 36).addLoad(boiler, 0, 0, 0));
    assertChargingHours(29);

    submitPlans(200, TOMORROW, query, next);

    assertChargingHours(29);
  }

  @Test
  void theHostDoesNotEscapeADearNightIntoADearerEvening() throws IOException {
    putPlans(TODAY, -1, 26);
    ledger.setTotalWatts(
        IntStream.range(0, 144)
            .mapToLong(slot -> slot >= 72 && slot < 120 ? 1_000_000 : 0)
            .toArray());
    commitPlan(0);
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));
    nextLedger.setTotalWatts(
        IntStream.range(0, 144)
            .mapToLong(slot -> slot < 24 || slot >= 72 ? 1_000_000 : 0)
            .toArray());
    commitNextPlan(0);
    setHour(18);

    submitPlans(
        200,
        TODAY,
        "",
        planCharge(TODAY, 18, DEVICE, 19, 20),
        planCharge(TODAY, 18, DEVICE, 26, 27));

    assertChargingHours(26, 27);
  }

  @Test
  void aRunStaysReplacedByAnEqualOne() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, REPLACE, -1, 2, 13);
    putPlans(TOMORROW, -1, 2, 14);
    assertChargingHours(26);

    commitNextPlan(1);

    assertChargingHours(38);
  }

  private int fetchWatts(int slot) {
    return api.getInstructions().listSlots(AGENT, TOMORROW.date()).get(slot).watts();
  }
}
