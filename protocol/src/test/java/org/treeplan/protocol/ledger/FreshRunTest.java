package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.message.Command;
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
  @ExpectedToFail(
      value = "a fresh run is checked against the next day only when it opens",
      withExceptions = AssertionError.class)
  void endsBeforeTheNextDayHasAResult() {
    String id = ledger.openRun(createRequest()).getSpec().id();

    ledger.completeFirstRun(ledger.createRequest("2027-01-13"), 9, 9, 9, 9);

    assertThat(ledger.getRun(id).getPhase().isActive()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the final entry commits the anchors however late it is applied",
      withExceptions = AssertionError.class)
  void replacesNoResultAfterAnOutageIntoTheDeliveryDay() {
    long key = ledger.openRun(createRequest()).getSpec().key();
    ledger.nowMillis = Instant.parse("2027-01-12T12:00:00Z").toEpochMilli();

    ledger.execute(new Command.FinalizeIfDue(key));

    assertThat(ledger.state.findReplacement(DATE + "-1")).isEmpty();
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
