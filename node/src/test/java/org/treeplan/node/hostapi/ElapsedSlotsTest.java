package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.TestSegments;
import org.treeplan.protocol.member.PlanSetpoints;

/** The power and the setpoints that a home was told for a slot that has ended never change. */
class ElapsedSlotsTest extends HomeRoutesFixture {
  @Test
  void aHostThatLearnsItsSelectionLateContinuesItsDefaultPlan() throws IOException {
    putPlans(TODAY, -1, 4, 21);
    ledger.openRun(now, false).commitPlan(store, 1);
    restartHost();
    setHour(10);

    storeRound(ledger.createRound(now, List.of()));
    restartHost();

    assertChargingHours(4);
  }

  @Test
  void anAmendmentSkipsReservedPlansThatRepeatAnElapsedLoad() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    assertThat(
            submitPlans(
                TODAY,
                "?next_run=true",
                createCarPlan(TODAY, 0, 36, 18),
                createCarPlan(TODAY, 0, 36, 21)))
        .isEqualTo(200);
    setHour(10);
    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 18)))
        .isEqualTo(400);

    storeRound(ledger.openRun(now, false).createRound(now, List.of()));

    assertChargingHours(2);
  }

  @Test
  void anAmendmentTakesReservedPlansThatContinueTheDay() throws IOException {
    putPlans(TODAY, -1, 18, 20);
    commitPlan(1);
    assertThat(
            submitPlans(
                TODAY,
                "?next_run=true",
                createCarPlan(TODAY, 0, 36, 15),
                createCarPlan(TODAY, 0, 36, 21)))
        .isEqualTo(200);
    setHour(10);
    assertChargingHours(20);

    commitPlan(1);

    assertChargingHours(21);
  }

  @Test
  void requestsForAPlanThatHasEndedChangeNothing() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(1);
    putPlans(TOMORROW, 2, 19);
    setHour(37);

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    assertChargingHours(26, 43);
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 30))).isEqualTo(200);
    assertChargingHours(26, 43);
  }

  @Test
  void aHostThatKnowsNoRoundRefusesToRepeatAnElapsedLoad() throws IOException {
    putPlans(TODAY, -1, 2, 18);
    setHour(10);

    assertThat(
            submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 18), createCarPlan(TODAY, 0, 36, 2)))
        .isEqualTo(400);
    assertChargingHours(2);
  }

  @Test
  void anAmendmentBetweenPlansOfEqualPowerKeepsTheElapsedSetpoints() throws IOException {
    submitPlans(
        TODAY,
        "",
        createPlan(TODAY, 0, 24, createSeries(22), "P_deferrable0", createSeries(11)),
        createCarPlan(TODAY, 0, 24, 18));
    commitPlan(0);
    setHour(15);
    JsonNode expected = getInstruction(TODAY).get("payload");
    PlanSetpoints setpoints =
        store.getSetpoints(0, TODAY.date().toString(), ledger.getCommittedPlans(), 1, 96);
    assertThat(setpoints.agreeInSlots(0, 1, 44)).isTrue();
    assertThat(setpoints.agreeInSlots(0, 1, 45)).as("a member may move").isFalse();

    commitPlan(1);

    assertThat(getInstruction(TODAY).get("payload")).isEqualTo(expected);
  }

  @Test
  void anOptOutAfterALostDiskKeepsTheLoadThatHasRun() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);
    loseDisk();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    putPlans(TODAY, -1, 18, 2);

    assertChargingHours(2);
  }

  @Test
  void theBackupCorrectsWhatANewDiskHasAssumedAboutThePast() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);
    loseDisk();
    putPlans(TODAY, -1, 18, 2);

    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));

    assertChargingHours(2);
  }

  @Test
  void aDamagedRoundFileRepeatsNoLoad() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(1);
    assertChargingHours(2);
    setHour(10);

    Files.write(rounds.getFile(TODAY.date().toString()), new byte[9]);
    restartHost();

    assertChargingHours(2);
  }

  @Test
  void refusesPlansThatAllMoveEnergyIntoFixedSlots() throws IOException {
    putPlans(TODAY, -1, 18);
    commitPlan(0);
    putPlans(TOMORROW, -1, 19);
    storeRound(
        new TestRounds(AGENT, TOMORROW)
            .openRun(now, false)
            .commitPlan(store, 0)
            .createRound(now, List.of()));
    setHour(16);

    assertThat(
            submitPlans(
                TODAY, "", createCarPlan(TODAY, 0, 36, 25), createCarPlan(TODAY, 0, 36, 27)))
        .isEqualTo(400);
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 3))).isEqualTo(400);
    assertChargingHours(18, 43);
  }

  @Test
  void acceptsANewForecastOnBothSidesOfTheCurrentSlot() throws IOException {
    int[] first = Arrays.stream(createSeries(18)).map(watts -> watts + 300).toArray();
    int[] second =
        IntStream.range(0, 144).map(slot -> first[slot] + (slot < 48 ? -100 : 150)).toArray();
    submitPlans(TODAY, "", createPlan(TODAY, 0, 24, first, "P_deferrable0", createSeries(18)));
    commitPlan(0);
    setHour(12);

    assertThat(
            submitPlans(
                TODAY, "", createPlan(TODAY, 0, 24, second, "P_deferrable0", createSeries(18))))
        .isEqualTo(200);
    assertThat(getInstruction(TODAY).at("/values/47").asInt()).isEqualTo(300);
    assertThat(getInstruction(TODAY).at("/values/48").asInt()).isEqualTo(450);
  }

  @Test
  void firstPlansOnTheDeliveryDayGetNoRecommendationForAnElapsedSlot() throws IOException {
    long[] totalWatts =
        IntStream.range(0, 144).mapToLong(slot -> slot / 4 == 18 ? 1_000_000 : 0).toArray();
    storeRound(ledger.openRun(now, false).setTotalWatts(totalWatts).createRound(now, List.of()));
    setHour(10);

    putPlans(TODAY, -1, 18, 1, 2, 3, 4);

    assertChargingHours(18);
  }

  @Test
  void aLostRunGovernsOnlyItsElapsedSlots() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(0);
    commitPlan(1);
    setHour(10);

    rounds.updateRounds(TODAY.date().toString(), known -> known.withLostRuns(Set.of(2L)));
    rounds.close();

    assertThat(getInstruction(TODAY).get("run").asText()).isEqualTo("run-1");
    assertChargingHours(2);
  }

  @Test
  void aLostFirstRunAndItsRepetitionChangeNoElapsedSlot() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(10);

    ledger.loseLatestRun().forEach(this::loseRun);
    assertChargingHours(2);
    commitPlan(0);

    assertChargingHours(2);
  }

  @Test
  void aLostResultForTheNextDayFixesNoSlotAfterMidnight() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(0);
    putPlans(TOMORROW, -1, 19);
    setHour(14);
    storeRound(
        new TestRounds(AGENT, TOMORROW)
            .openRun(now, false)
            .commitPlan(store, 0)
            .createRound(now, List.of()));
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    rounds.updateRounds(TOMORROW.date().toString(), known -> known.withLostRuns(Set.of(1L)));
    rounds.close();
    commitPlan(1);

    assertChargingHours(26, 43);
  }

  @Test
  void aLostAmendmentKeepsReservedPlansWhoseLoadHasRun() throws IOException {
    putPlans(TODAY, -1, 18);
    commitPlan(0);
    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 2))).isEqualTo(200);
    setHour(-9);
    commitPlan(0);
    setHour(10);

    loseRun(2);

    assertChargingHours(2);
  }

  @Test
  void aLostFirstRunSkipsReservedPlansThatRepeatAnElapsedLoad() throws IOException {
    putPlans(TODAY, -1, 2);
    commitPlan(0);
    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 18)))
        .isEqualTo(200);
    setHour(10);

    loseRun(1);

    assertChargingHours(2);
  }

  /**
   * Release 0a661ae gave a home that revised after the result a recommendation, here its default
   * plan. Later releases give it the nearest plan.
   */
  @ParameterizedTest
  @CsvSource({"4,18", "5,2"})
  void anUpgradeKeepsTheInstructionOfAnEarlierRelease(int storeFormat, int expectedHour)
      throws IOException {
    int[][] watts = {createSeries(18), createSeries(2)};
    Path dateDirectory = directory.resolve("plans/" + TODAY.date());
    store.submitPlans(
        0, TODAY.date().toString(), new Submission(new PlanSet(watts, new long[2], 0), List.of()));
    commitPlan(1);
    store.submitPlans(
        0,
        TODAY.date().toString(),
        new Submission(new PlanSet(watts, new long[] {0, 1}, 0), List.of()));
    if (storeFormat == 4) {
      TestSegments.convertToFormat4(dateDirectory);
    }
    setHour(16);

    restartHost();

    assertThat(getInstruction(TODAY).get("values").get(4 * expectedHour).asInt())
        .isEqualTo(CAR_WATTS);
    assertThat(listScheduledHours()).isEqualTo(storeFormat == 4 ? List.of(18) : List.of());
  }

  @Test
  void endingAnOptOutOfReservedPlansRepeatsNoLoad() throws IOException {
    putPlans(TODAY, -1, 4);
    commitPlan(0);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    assertThat(
            submitPlans(
                TODAY,
                "?next_run=true",
                createCarPlan(TODAY, 0, 36, 10),
                createCarPlan(TODAY, 0, 36, 18)))
        .isEqualTo(200);
    setHour(14);
    commitPlan(0);

    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    assertChargingHours(4);
  }

  @Test
  void theBackupsPlanCannotReplaceARevisionWhoseLoadHasRun() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(0);
    loseDisk();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));
    putPlans(TODAY, -1, 2);
    setHour(10);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 18))).isEqualTo(400);
    assertChargingHours(2);
  }

  @ParameterizedTest
  @CsvSource({"36,30", "24,18"})
  void anAmendmentSkipsReservedPlansThatMoveTheLoadOfAFinalNight(int endHour, int chargingHour)
      throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 26))).isEqualTo(200);
    commitPlan(0);
    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, endHour, chargingHour)))
        .isEqualTo(200);
    putPlans(TOMORROW, 2, 19);
    setHour(16);

    storeRound(ledger.openRun(now, true).createRound(now, List.of()));

    assertChargingHours(26, 43);
  }

  @Test
  void aLostAmendmentAfterAnOptOutErasesNoLoad() throws IOException {
    putPlans(TODAY, -1, 5);
    commitPlan(0);
    submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 20));
    setHour(1);
    commitPlan(0);
    setHour(10);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    loseRun(2);

    assertChargingHours(20);
  }

  @ParameterizedTest
  @CsvSource({"-5", "8"})
  void aCutoffChangesNoSlotWhileTheHostIsOff(int stopHour) throws IOException {
    putPlans(TODAY, -1, 21, 10);
    commitPlan(0);
    setHour(stopHour);
    storeRound(ledger.openRun(now.plusSeconds(300), false).commitPlan(store, 1).createOpenRound());
    api.checkTime();
    rounds.close();
    assertChargingHours(21);

    restartHost();
    setHour(13);
    storeRound(ledger.createRound(now, List.of()));

    assertChargingHours(21);
  }

  @Test
  void anAmendmentSkipsReservedPlansOfEqualPowerThatSwapTwoLoads() throws IOException {
    var plan = new HashMap<>(createCarPlan(TODAY, 0, 36, 2, 18));
    plan.put(
        "payload", Map.of("P_deferrable0", createSeries(2), "P_deferrable1", createSeries(18)));
    submitPlans(TODAY, "", plan);
    commitPlan(0);
    JsonNode expected = getInstruction(TODAY).get("payload");
    plan.put(
        "payload", Map.of("P_deferrable0", createSeries(18), "P_deferrable1", createSeries(2)));
    assertThat(submitPlans(TODAY, "?next_run=true", plan)).isEqualTo(200);
    setHour(10);

    commitPlan(0);

    assertThat(getInstruction(TODAY).get("payload")).isEqualTo(expected);
  }

  @Test
  void aSelectionBeforeAFinalDayOutlastsTheLoadOfTheDefaultPlan() throws IOException {
    putPlans(TODAY, -1, 4, 28, 13);
    setHour(3);
    storeRound(ledger.openRun(now, true).commitPlan(store, 2).createRound(now, List.of()));

    setHour(6);

    assertThat(listScheduledHours()).containsExactly(13);
  }

  @Test
  void anEveningAmendmentThatWasServedAtItsCutoffOutlastsDowntime() throws IOException {
    putPlans(TODAY, -1, 21, 2);
    commitPlan(0);
    setHour(-3);
    storeRound(ledger.openRun(now.plusSeconds(300), false).commitPlan(store, 1).createOpenRound());
    api.checkTime();
    rounds.close();
    setHour(-2);
    assertChargingHours(2);

    restartHost();
    setHour(8);

    assertChargingHours(2);
  }

  private void loseRun(long run) {
    rounds.updateRounds(TODAY.date().toString(), known -> known.withLostRuns(Set.of(run)));
    rounds.close();
  }
}
