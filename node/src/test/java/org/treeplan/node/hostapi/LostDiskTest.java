package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.host.KnownRound;

/** Requests at a host that follows the ledger's backup of its plan. */
class LostDiskTest extends HomeRoutesFixture {
  @ParameterizedTest
  @ValueSource(ints = {5, 14})
  void aLoadThatIsAddedToEveryCandidateIsARevision(int addedHour) throws IOException {
    submitPlans(TODAY, "", createCarPlan(TODAY, 0, 36, 18), createCarPlan(TODAY, 0, 36, 2));
    commitPlan(1);
    readBackup();

    submitPlans(
        TODAY,
        "",
        createCarPlan(TODAY, 0, 36, 18, addedHour),
        createCarPlan(TODAY, 0, 36, 2, addedHour));

    assertChargingHours(2, addedHour);
  }

  @Test
  void plansForTheNextRunLeaveTheBackupInForce() throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    readBackup();

    assertThat(submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 17)))
        .isEqualTo(200);
    restartHost();
    assertThat(listScheduledHours()).containsExactly(2);

    setHour(-8);
    commitPlan(0);
    assertChargingHours(17);
  }

  @Test
  void firstPlansForTheNextRunApplyAtOnceWithoutABackup() throws IOException {
    storeRound(ledger.openRun(now, false).createRound(now, List.of()));

    submitPlans(TODAY, "?next_run=true", createCarPlan(TODAY, 0, 36, 17));

    assertChargingHours(17);
  }

  @Test
  void aRevisedLoadThatRanBeforeTheAmendmentIsNotRepeated() throws IOException {
    putPlans(TODAY, -1, 17, 21);
    commitPlan(1);
    setHour(6);
    putPlans(TODAY, -1, 8, 19);
    setHour(12);
    storeRound(
        ledger
            .openRun(now, false)
            .commitPlan(store, 0)
            .keepFrozenSlots(store)
            .createRound(now, List.of()));
    assertChargingHours(8);
    setHour(14);
    readBackup();

    assertThat(getInstruction(TODAY).at("/values/32").asInt()).isEqualTo(CAR_WATTS);
    putPlans(TODAY, -1, 8, 19);
    assertThat(listScheduledHours()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "only the lost disk had the opt-out, since no round counted it",
      withExceptions = AssertionError.class)
  void anUncountedOptOutRepeatsNoLoad() throws IOException {
    putPlans(TODAY, -1, 8, 21);
    commitPlan(1);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    setHour(12);

    readBackup();

    assertThat(listScheduledHours()).isEmpty();
  }

  @Test
  void aShorterRevisionCannotMoveTheNightChargeOfABackup() throws IOException {
    putPlans(TODAY, -1, 18, 26);
    commitPlan(1);
    readBackup();
    putPlans(TOMORROW, 2, 19);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24, 18))).isEqualTo(400);

    // A backup has no setpoints.
    assertChargingHours(List.of("/watts"), 26, 43);
  }

  @Test
  void aRestartKeepsTheSlotsThatANewDiskHasServed() throws IOException {
    putPlans(TODAY, -1, 18, 21);
    commitPlan(1);
    setHour(13);
    loseDisk();
    putPlans(TODAY, -1, 18, 21);
    KnownRound.RestoredPlan backup = ledger.restorePlan(store);
    setHour(20);
    restartHost();

    storeRound(ledger.createRound(now, List.of(backup)));

    assertChargingHours(18);
  }

  @Test
  void aCopyFromAnOpenAmendmentRepeatsNoLoadOfItsResult() throws IOException {
    putPlans(TODAY, -1, 21, 10);
    commitPlan(0);
    setHour(8);
    storeRound(ledger.openRun(now.plusSeconds(300), false).commitPlan(store, 1).createOpenRound());
    restartHost();
    setHour(13);

    // The backup proves that a later state of this disk has followed the amendment.
    var backup =
        new KnownRound.RestoredPlan(ledger.restorePlan(store).backup(), Optional.empty(), 0);
    storeRound(ledger.createRound(now, List.of(backup)));

    assertChargingHours(10);
  }

  /** The new disk and the ledger are as after {@link #anUncountedOptOutRepeatsNoLoad}. */
  @Test
  void theBackupOfAHomeThatHasNotOptedOutLosesNoLoad() throws IOException {
    putPlans(TODAY, -1, 8, 21);
    commitPlan(1);
    setHour(12);

    readBackup();

    assertThat(listScheduledHours()).containsExactly(21);
  }

  @ParameterizedTest
  @CsvSource({"PUT,opt-out/", "DELETE,plans/"})
  void anOptOutAppliesToCountedPlansThatAreResubmittedForTheNextRun(String method, String route)
      throws IOException {
    Object[] plans = {createCarPlan(TODAY, 0, 36, 18), createCarPlan(TODAY, 0, 36, 21)};
    submitPlans(TODAY, "", plans);
    commitPlan(1);
    readBackup();
    submitPlans(TODAY, "?next_run=true", plans);
    setHour(1);

    sendRequest(method, route + TODAY.date(), "");
    assertChargingHours(18);
    sendRequest("DELETE", "opt-out/" + TODAY.date(), "");
    assertChargingHours(21);
  }

  private void readBackup() throws IOException {
    loseDisk();
    storeRound(ledger.createRound(now, List.of(ledger.restorePlan(store))));
  }
}
