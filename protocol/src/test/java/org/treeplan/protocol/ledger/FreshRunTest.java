package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;

/**
 * When a fresh run may drop the shifts of enrolled homes. The result has a lookahead of 6 hours.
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

    assertThat(opened.dropsShifts()).isTrue();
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
  void isRefusedBesideARunOfTheNextDayThatMayCloseFirst() {
    ledger.openRun(ledger.createRequest("2027-01-13"));

    ledger.assertRefused(new Command.OpenRun(createRequest()), "load after midnight");
  }

  @Test
  void leavesTheResultAndItsReleasedBatchesToTheNextRunWhenCancelled() {
    RunRequest request = createRequest();
    long key = ledger.openRun(request).getSpec().key();
    var batch = new OfferTable(new int[] {1, 2}, new long[] {5, 6}, new byte[2], new byte[0]);
    ledger.execute(new Command.ReleaseBatches(key, 0, List.of(batch)));
    ledger.openRun(ledger.createRequest("2027-01-13"));

    assertThat(ledger.openRun(request).isCancelled()).as("a repeated request").isTrue();
    RunRecord amendment = ledger.openRun(createRequest().withAmendment(Amendment.REQUESTED));

    assertThat(amendment.getRequest().findBase().map(base -> ledger.state.getRunId(base.run())))
        .contains(DATE + "-1");
    assertThat(amendment.getAnchors().released().groups())
        .extracting(OfferTable::agents)
        .containsExactly(batch.agents());
    assertThat(ledger.state.<long[]>readRuns(runs -> runs.listRecordedKeys(DATE))).contains(key);
  }

  @Test
  void endsAtItsLatestRoundAJoinPeriodBeforeTheNextDayStarts() {
    ledger.openRun(createRequest()).startWithoutRoot(ledger.nowMillis);

    RunRequest next = ledger.openRun(ledger.createRequest("2027-01-13")).getRequest();

    RunRecord fresh = ledger.getRun(DATE + "-2");
    assertThat(fresh.getPhase().isActive()).isTrue();
    ledger.nowMillis = next.startAtMillis() - 15_000;
    ledger.execute(new Command.FinalizeIfDue(fresh.getSpec().key()));
    assertThat(ledger.state.findReplacement(DATE + "-1")).contains(DATE + "-2");
    assertThat(next.waitsForStart()).isTrue();
  }

  /** A disconnected host follows its latest round from the cutoff on. */
  @Test
  void keepsACommittedRoundAfterAnOutage() {
    RunRecord run = ledger.openRun(createRequest());
    run.startWithoutRoot(ledger.nowMillis);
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
    ledger.execute(new Command.MarkRestored());
    ledger.nowMillis = now.toEpochMilli();

    RunRequest opened = ledger.openRun(createRequest()).getRequest();

    assertThat(opened.amendment().filter(Amendment::freezesNextDay).isPresent())
        .isEqualTo(expected);
  }

  @Test
  void replaysAnEntryOfLedgerFormat5OnTheDeliveryDay() {
    ledger.nowMillis = Instant.parse("2027-01-12T12:00:00Z").toEpochMilli();
    ledger.formatVersion = 5;

    assertThat(ledger.openRun(createRequest()).getRequest().dropsShifts()).isTrue();
  }

  private RunRequest createRequest() {
    RunRequest request = ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS);
    return request.withLookahead(1, request.search().objective());
  }
}
