package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;

/**
 * When a fresh run may replace the result of enrolled homes. The result has a lookahead of 6 hours.
 */
class FreshRunTest {
  private final TestLedger ledger = new TestLedger();

  FreshRunTest() {
    ledger.completeFirstRun(createRequest().withLookaheadIncluded(true), 9, 9, 9, 9, 9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-11T23:59:01Z", "2027-01-12T12:00:00Z", "2027-01-13T05:59:59Z"})
  void isRefusedWhileTheHomesFollowTheResult(Instant now) {
    ledger.nowMillis = now.toEpochMilli();

    ledger.assertRefused(
        new Command.OpenRun(createRequest()), "slots that begin before its cutoff");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-11T23:59:00Z", "2027-01-13T06:00:00Z"})
  void opensBeforeTheFirstSlotAndAfterTheLast(Instant now) {
    ledger.nowMillis = now.toEpochMilli();

    RunRequest opened = ledger.openRun(createRequest()).getRequest();

    assertThat(opened.findBase()).isEmpty();
    assertThat(opened.getFrozenSlotCount()).isZero();
  }

  @Test
  void isRefusedOnceTheNextDayCountsTheLookahead() {
    ledger.completeFirstRun(ledger.createRequest("2027-01-13"), 9, 9, 9, 9);

    ledger.assertRefused(new Command.OpenRun(createRequest()), "load after midnight");
  }

  @Test
  void endsBeforeTheNextDayHasAResult() {
    String id = ledger.openRun(createRequest()).getSpec().id();

    ledger.completeFirstRun(ledger.createRequest("2027-01-13"), 9, 9, 9, 9);

    assertThat(ledger.getRun(id).getPhase().isActive()).isFalse();
  }

  @Test
  void replacesNoResultAfterAnOutageIntoTheDeliveryDay() {
    long key = ledger.openRun(createRequest()).getSpec().key();
    ledger.nowMillis = Instant.parse("2027-01-12T12:00:00Z").toEpochMilli();

    ledger.execute(new Command.FinalizeIfDue(key));

    assertThat(ledger.state.findReplacement(DATE + "-1")).isEmpty();
  }

  @Test
  void isRefusedOnceTheNextDayHasBegunItsFirstRound() {
    long next = ledger.openRun(ledger.createRequest("2027-01-13")).getSpec().key();
    ledger.execute(new Command.FreezePreviousDate(next, 0));

    ledger.assertRefused(new Command.OpenRun(createRequest()), "load after midnight");
  }

  @Test
  void leavesTheResultAndItsSeenTotalsToTheNextRunWhenCancelled() {
    RunRequest request = createRequest();
    RunRecord fresh = ledger.openRun(request);
    ledger.recordToken(fresh, 1);
    ledger.startFirstRun(ledger.createRequest("2027-01-13"), 9, 9, 9, 9);

    assertThat(ledger.openRun(request).isCancelled()).as("a repeated request").isTrue();
    RunRecord amendment = ledger.openRun(createRequest().withAmendment(Amendment.REQUESTED));
    assertThat(amendment.getRequest().findBase().map(ledger.state::getRunId)).contains(DATE + "-1");
    assertThat(ledger.getHistory(amendment).getCount()).isEqualTo(2);
    assertThat(ledger.state.<long[]>readRuns(runs -> runs.listRecordedKeys(DATE)))
        .contains(fresh.getSpec().key());
  }

  @Test
  void endsAtItsLatestRoundWhenTheNextDayStarts() {
    RunRecord fresh =
        ledger.startFirstRun(createRequest().withLookaheadIncluded(true), 8, 8, 8, 8, 8);
    ledger.startFirstRun(ledger.createRequest("2027-01-13"), 9, 9, 9, 9);

    assertThat(ledger.getRun(fresh.getSpec().id()).isClosed()).isTrue();
    ledger.execute(new Command.FinalizeRun(fresh.getSpec().key(), 0));
    assertThat(ledger.state.findReplacement(DATE + "-1")).contains(DATE + "-2");
  }

  /** A disconnected host follows its latest round from the cutoff on. */
  @Test
  void keepsACommittedRoundAfterAnOutage() {
    RunRecord run = ledger.startFirstRun(createRequest(), 8, 8, 8, 8);
    ledger.nowMillis = Instant.parse("2027-01-12T12:00:00Z").toEpochMilli();

    ledger.execute(new Command.FinalizeIfDue(run.getSpec().key()));

    assertThat(ledger.state.findReplacement(DATE + "-1")).contains(DATE + "-2");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-12T23:59:00Z,false",
    "2027-01-13T00:30:00Z,true",
    "2027-01-13T06:00:00Z,false"
  })
  void freezesARunningLookaheadWhenARestoreHidesTheResult(Instant now, boolean expected) {
    ledger.openRun(createRequest().withAmendment(Amendment.REQUESTED));
    ledger.execute(new Command.MarkRestored(1));
    ledger.nowMillis = now.toEpochMilli();

    RunRequest opened = ledger.openRun(createRequest()).getRequest();

    assertThat(opened.freezesLookahead()).isEqualTo(expected);
  }

  private RunRequest createRequest() {
    RunRequest request = ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS);
    return request.withLookahead(1, request.search().objective());
  }
}
