package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.member.ServedPlan;

/**
 * Revisions, reservations and repeated submissions keep power, setpoints and selection in
 * agreement.
 */
class RevisedPlansTest extends HomeRoutesFixture {
  @Test
  void aPlanThatStartsLaterKeepsTheRunningSetpointAndAlignsItsOwn() throws IOException {
    putPlans(TODAY, -1, 14);
    commitPlan(0);
    setHour(14);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 18, 36, 26))).isEqualTo(200);

    assertChargingHours(14, 26);
  }

  @Test
  void anEmhassResultThatStartsLaterKeepsTheRunningSetpoint() throws IOException {
    putPlans(TODAY, -1, 14);
    commitPlan(0);
    setHour(14);
    var rows =
        IntStream.range(18, 36)
            .mapToObj(
                hour ->
                    Map.of(
                        "timestamp",
                        TODAY.getStart().plus(Duration.ofHours(hour)),
                        "P_grid",
                        0,
                        "P_deferrable0",
                        0))
            .toList();

    assertThat(submitPlans(TODAY, "", Map.of("plan", rows))).isEqualTo(200);

    assertChargingHours(14);
  }

  @Test
  void aRevisionThatEndsAtMidnightKeepsTheSetpointOfAFinalNight() throws IOException {
    finalizeNightCharge();

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24))).isEqualTo(200);

    assertChargingHours(26, 43);
  }

  @Test
  void aNightChargeThatTheNextDayMovesIsOnOnce() throws IOException {
    finalizeNightCharge();

    assertThat(submitPlans(TOMORROW, "", createCarPlan(TOMORROW, 0, 36, 5, 19))).isEqualTo(200);

    assertChargingHours(29, 43);
  }

  @Test
  void aLongerRevisionAddsItsNightChargeToTheNextDay() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24, 18))).isEqualTo(200);
    putPlans(TOMORROW, -1, 19);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 26))).isEqualTo(200);

    assertChargingHours(26, 43);
  }

  @Test
  void aShorterRevisionRemovesTheNightChargeFromTheNextDay() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 26))).isEqualTo(200);
    putPlans(TOMORROW, 2, 19);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24, 18))).isEqualTo(200);

    assertChargingHours(18, 43);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSamePlansRestoreASelectionWithACarryOver(boolean hasBackup) throws IOException {
    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 18, 21);
    commitPlan(1);
    TestRounds next = new TestRounds(AGENT, TOMORROW).openRun(now, false).commitPlan(store, 1);
    loseDisk();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));
    storeRound(next.createRound(now, hasBackup ? List.of(next.restorePlan(store)) : List.of()));

    putPlans(TODAY, -1, 18, 26);
    putPlans(TOMORROW, -1, 18, 21);

    assertChargingHours(26, 45);
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
  }

  @Test
  void anOptOutKeepsCountedPlansThatWereSubmittedAgain() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    loseDisk();
    storeRound(ledger.createRound(now, List.of()));
    putPlans(TODAY, -1, 18, 2);

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    assertThat(store.getVersions(0, TODAY.date().toString()))
        .anyMatch(ledger.getCommittedPlans()::hasSameContent);
  }

  @Test
  void theTimeOfARequestOutlastsARestart() throws IOException {
    putPlans(TODAY, -1, 18);
    assertThat(store.getRequestMillis(0, TODAY.date().toString(), 1)).isEqualTo(Long.MAX_VALUE);

    restartHost();

    assertThat(Instant.ofEpochMilli(store.getRequestMillis(0, TODAY.date().toString(), 1)))
        .isBetween(now.minusSeconds(1), now.plusSeconds(600));
  }

  @Test
  void aRepeatedRequestOverridesTheBackup() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    loseDisk();
    putPlans(TODAY, -1, 21);
    restartHost();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));
    assertThat(listScheduledHours()).containsExactly(2);
    setHour(-9);

    putPlans(TODAY, -1, 21);
    restartHost();

    assertChargingHours(21);
  }

  @Test
  void endingAnOptOutReturnsToTheCommittedPlanBesideReservedOnes() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    assertThat(
            submitPlans(
                TODAY,
                "?next_run=true",
                createCarPlan(TODAY, 0, 36, 20),
                createCarPlan(TODAY, 0, 36, 22)))
        .isEqualTo(200);

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    assertChargingHours(18);
    restartHost();
    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");

    assertChargingHours(2);
    setHour(-9);
    commitPlan(1);
    assertChargingHours(22);
  }

  @Test
  void anOpenRunGetsTheCarryOverBesideReservedPlans() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(0);
    putPlans(TOMORROW, -1, 19);
    assertThat(submitPlans(TOMORROW, "?next_run=true", createCarPlan(TOMORROW, 0, 36, 20)))
        .isEqualTo(200);

    commitPlan(1);

    assertThat(
            store.findLatestVersion(0, TOMORROW.date().toString(), 1).orElseThrow().getWatts(0)[8])
        .isEqualTo(CAR_WATTS);
    var counted = store.findLatestVersion(0, TOMORROW.date().toString(), 1).orElseThrow();
    storeRound(
        new TestRounds(AGENT, TOMORROW)
            .openRun(now, false)
            .commitPlan(store, counted, 0)
            .createRound(now, List.of()));
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
    assertThat(
            getInstruction(TOMORROW)
                .get("values")
                .valueStream()
                .mapToInt(value -> value.asInt())
                .toArray())
        .isEqualTo(counted.getWatts(0));
  }

  @ParameterizedTest
  @CsvSource({
    "next_run=True,200",
    "next_run=1,200",
    "next_run=yes,400",
    "next_run,400",
    "next-run=true,400"
  })
  void plansForTheNextRunAreReservedOrRefused(String query, int expectedStatus) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);

    assertThat(submitPlans(TODAY, "?" + query, createCarPlan(TODAY, 0, 36, 21)))
        .isEqualTo(expectedStatus);
    assertChargingHours(2);
  }

  @Test
  void reservedPlansOfEqualPowerChangeNoSetpoint() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 2))).isEqualTo(200);
    commitPlan(0);

    submitPlans(
        TODAY,
        "?next_run=true",
        createPlan(TODAY, 0, 36, createSeries(2), "P_deferrable1", createSeries(2)));

    assertChargingHours(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Date=2027-02-02", "date=-999999999-01-01"})
  void theScheduleRefusesAnInvalidQuery(String query) {
    assertThat(fetchStatus("GET", "schedule?" + query, "")).isEqualTo(400);
  }

  @Test
  void theCarryOverFollowsARevisedDefaultPlanOfADayThatWasSubmittedLater() throws IOException {
    putPlans(TOMORROW, -1, 19);
    putPlans(TODAY, -1, 18);

    putPlans(TODAY, -1, 26);

    assertChargingHours(26, 43);
  }

  @Test
  void plansOfAnEarlierReleaseGetTheCarryOver() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    store.submitPlans(
        0,
        TOMORROW.date().toString(),
        new Submission(
            new PlanSet(new int[1][96], new long[1], 0), List.of(Submission.Annotation.NONE)));
    commitPlan(0);

    commitPlan(1);

    assertChargingHours(26);
  }

  @Test
  void firstPlansThatStartLaterContinueThePreviousDay() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 26))).isEqualTo(200);
    setHour(26);

    assertThat(submitPlans(TOMORROW, "", createCarPlan(TOMORROW, 3, 24, 19))).isEqualTo(200);

    assertChargingHours(26, 43);
  }

  @Test
  void anOptOutDoesNotReviveThePlansOfAnOldDisk() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    loseDisk();
    putPlans(TODAY, -1, 8, 11);
    restartHost();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));
    setHour(14);

    assertThat(fetchStatus("PUT", "opt-out/" + TODAY.date(), "")).isEqualTo(409);
    assertThat(listScheduledHours()).containsExactly(21);
  }

  @Test
  void theSelectionOverridesAnOptOutThatOnlyAnOldDiskHas() throws IOException {
    putPlans(TODAY, -1, 18, 2, 22);
    commitPlan(1);
    PlanSet plans = ledger.getCommittedPlans();
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    restartHost();

    ledger.openRun(now, false).commitPlan(store, plans, 2);
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));

    assertChargingHours(22);
  }

  @Test
  void aRepeatedRevisionRepairsWhatAFastClockHasOverwritten() throws IOException {
    putPlans(TODAY, -1, 14);
    commitPlan(0);
    setHour(17);
    putPlans(TODAY, -1, 11);
    setHour(10);

    putPlans(TODAY, -1, 11);

    assertChargingHours(11);
  }

  @ParameterizedTest
  @ValueSource(ints = {-13, -5})
  void aReservationByAWrongClockAppliesToTheNextRun(int wrongHour) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    host.hasQuorum = false;
    setHour(wrongHour);
    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 21)))
        .isEqualTo(200);

    host.hasQuorum = true;
    setHour(-8);
    storeRound(ledger.createRound(now, List.of()));
    assertChargingHours(2);
    setHour(-7);
    storeRound(ledger.openRun(now, false).createRound(now, List.of()));

    assertChargingHours(21);
  }

  @Test
  void aRevisionWithoutSetpointsMustCoverTheNightChargeThatItMoves() throws IOException {
    submitPlans(TODAY, "", createPlan(TODAY, 0, 36, createSeries(26), "other", createSeries()));
    submitPlans(
        TOMORROW, "", createPlan(TOMORROW, 0, 24, createSeries(2), "other", createSeries()));

    assertThat(
            submitPlans(
                TODAY, "", createPlan(TODAY, 0, 24, createSeries(18), "other", createSeries())))
        .isEqualTo(400);
    assertThat(listScheduledHours()).containsExactly(26);
    assertThat(
            submitPlans(
                TODAY, "", createPlan(TODAY, 0, 28, createSeries(18), "other", createSeries())))
        .isEqualTo(200);

    assertThat(listScheduledHours()).containsExactly(18);
    assertThat(
            sendRequest("GET", "schedule?date=" + TOMORROW.date(), "")
                .at("/slots/8/watts")
                .asInt(-1))
        .isZero();
  }

  @Test
  void aLowerForecastForTheNextDayKeepsTheNightCharge() throws IOException {
    submitPlans(
        TODAY,
        "",
        createPlan(
            TODAY,
            0,
            36,
            Arrays.stream(createSeries(26)).map(watts -> watts + 3000).toArray(),
            "P_deferrable0",
            createSeries(26)));

    putPlans(TOMORROW, 2, 19);

    assertChargingHours(26, 43);
  }

  @Test
  void aLongerRevisionNeedNotRepeatTheMorningAfterMidnight() throws IOException {
    submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24, 2));
    putPlans(TOMORROW, -1, 19);
    storeRound(new TestRounds(AGENT, TOMORROW).openRun(now, false).createRound(now, List.of()));
    setHour(15);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 15, 36, 19))).isEqualTo(200);
  }

  @Test
  void aShiftedSolarForecastIsNoMove() throws IOException {
    submitPlans(
        TODAY,
        "",
        createPlan(
            TODAY,
            0,
            24,
            Arrays.stream(createSeries(12)).map(watts -> -watts).toArray(),
            "other",
            createSeries()));
    setHour(15);

    assertThat(
            submitPlans(
                TODAY,
                "",
                createPlan(
                    TODAY,
                    0,
                    24,
                    Arrays.stream(createSeries(16)).map(watts -> -watts).toArray(),
                    "other",
                    createSeries())))
        .isEqualTo(200);
  }

  @Test
  void aRevisionGetsNoValueThatTheHomeHasNotSent() throws IOException {
    submitPlans(TODAY, "", createPlan(TODAY, 0, 24, createSeries(), "room", createSeries(2)));
    setHour(18);

    submitPlans(
        TODAY, "", createPlan(TODAY, 18, 24, createSeries(), "hourly_prices", createSeries()));
    assertThat(getInstruction(TODAY).at("/payload/hourly_prices")).hasSize(24);
    submitPlans(TODAY, "", createCarPlan(TODAY, 18, 24));

    assertThat(sendRequest("GET", "schedule", "").findValues("room")).isEmpty();
  }

  @Test
  void storedPlansDoNotGrowByElapsedSetpoints() throws IOException {
    putPlans(TODAY, -1, 2);
    setHour(12);

    submitPlans(TODAY, "", createCarPlan(TODAY, 12, 24));

    assertChargingHours(2);
    assertThat(
            sendRequest("GET", "plans/" + TODAY.date(), "")
                .at("/plans/0/payload/P_deferrable0/8")
                .asInt(-1))
        .isZero();
  }

  @Test
  void oneAgentsRecordIsWrittenWithoutThoseOfAllOthers() throws IOException {
    IntStream.range(0, 320)
        .forEach(
            agent ->
                rounds
                    .getServed()
                    .putPlan(
                        "2027-02-02",
                        new ServedPlan(
                            agent,
                            new int[96],
                            Optional.empty(),
                            1,
                            0,
                            0,
                            0,
                            Optional.empty(),
                            false)));

    rounds.getServed().syncChanges();
    restartHost();

    assertThat(directory.resolve("rounds/served/2027-02-02").toFile().listFiles()).hasSize(10);
    assertThat(rounds.getServedPlan(319, "2027-02-02").isPresent()).isTrue();
  }

  @Test
  void maintenanceUnloadsTheRecordsOfPastDates() throws IOException {
    setHour(1);
    putPlans(TODAY, -1, 18);
    ServedPlan loaded = rounds.getServedPlan(0, TODAY.date().toString());
    setHour(49);

    api.runMaintenance();

    assertThat(rounds.getServedPlan(0, TODAY.date().toString()).watts())
        .isNotSameAs(loaded.watts())
        .isEqualTo(loaded.watts());
  }

  @Test
  void uncountedPlansWithTheSelectedOneAreAcceptedAfterALostDisk() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    setHour(14);
    loseDisk();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));

    putPlans(TODAY, -1, 18, 2, 21);

    assertChargingHours(2);
  }

  @Test
  void aNewLoadInAFinalNightIsRefused() throws IOException {
    submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 18));
    storeRound(new TestRounds(AGENT, TOMORROW).openRun(now, false).createRound(now, List.of()));
    setHour(16);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 16, 36, 18, 26))).isNotEqualTo(200);
  }
}
