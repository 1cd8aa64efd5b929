package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.message.Command;

class RestoreGuardTest {
  private final TestLedger ledger = new TestLedger();

  @BeforeEach
  void restoreLedger() {
    ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    ledger.advanceClock(Duration.ofDays(1));
    ledger.execute(new Command.MarkRestored(1));
  }

  @Test
  void protectsEachDateThatMayHaveLostARun() {
    for (String date : List.of(DATE, "2027-01-13", "2027-01-14")) {
      assertThat(isProtected(date)).as(date).isTrue();
    }
  }

  @Test
  void protectsAmendmentsUntilOneHasRecordedABatch() {
    assertThat(isProtected(DATE)).isTrue();
    RunRecord run = ledger.openRun(ledger.createRequest(DATE));
    assertThat(run.getHead().hasUnrecordedRelease()).isTrue();
    ledger.execute(new Command.ReleaseBatches(run.getSpec().key(), 0, List.of()));
    ledger.finalizeRun(run);

    assertThat(isProtected(DATE)).isFalse();
  }

  @Test
  void leavesTheNextDailyRunAlone() {
    assertThat(isProtected("2027-01-13")).isTrue();
    ledger.advanceClock(Duration.ofDays(1));

    assertThat(isProtected("2027-01-14")).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the ledger cannot know how far ahead a lost run was",
      withExceptions = AssertionError.class)
  void protectsADateWhoseLostRunOpenedAWeekAhead() {
    isProtected("2027-01-13");
    ledger.advanceClock(Duration.ofDays(6));

    assertThat(isProtected("2027-01-19")).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "one run far ahead makes every date up to that lead leave homes out",
      withExceptions = AssertionError.class)
  void leavesDailyRunsAloneAfterATrialRunFarAhead() {
    assertThat(isProtectedAfterTrialRun(Duration.ZERO)).isFalse();
  }

  @Test
  void ignoresATrialRunThatIsPastRetention() {
    assertThat(isProtectedAfterTrialRun(Duration.ofDays(70))).isFalse();
  }

  /**
   * Returns whether the second daily run is protected, if a restore follows after {@code delay}.
   */
  private boolean isProtectedAfterTrialRun(Duration delay) {
    ledger.completeFirstRun(ledger.createRequest("2027-02-11"), 9, 9, 9, 9);
    ledger.advanceClock(delay);
    ledger.execute(new Command.MarkRestored(2));
    LocalDate today = LocalDate.parse(DATE).plusDays(delay.toDays());
    isProtected(today.plusDays(1).toString());
    ledger.advanceClock(Duration.ofDays(1));
    return isProtected(today.plusDays(2).toString());
  }

  private boolean isProtected(String date) {
    RunRecord run = ledger.openRun(ledger.createRequest(date));
    boolean hasUnrecordedRelease = run.getHead().hasUnrecordedRelease();
    ledger.finalizeRun(run);
    return hasUnrecordedRelease;
  }
}
