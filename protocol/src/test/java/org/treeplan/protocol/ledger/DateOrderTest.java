package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;

/** Runs of two consecutive dates. Slot 4 of the earlier one is its lookahead. */
class DateOrderTest {
  private static final String DATE = TestLedger.DATE;
  private static final String NEXT_DATE = "2027-01-13";
  private static final Freeze FROZEN_LOOKAHEAD = new Freeze(0, 4);

  private final TestLedger ledger = new TestLedger(TestLedger.HOME_COUNT);

  DateOrderTest() {
    ledger.endsAtConvergence = false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changesNothingUntilTheNextDateStarts(boolean opensNextDateFirst) {
    RunRequest request = ledger.createLongRequest(DATE);
    RunRequest next = ledger.createRequest(NEXT_DATE);
    (opensNextDateFirst ? List.of(next, request) : List.of(request, next)).forEach(ledger::openRun);

    assertThat(getFreeze(DATE + "-1")).isEqualTo(new Freeze(0, 5));
    assertThat(ledger.getRun(NEXT_DATE + "-1").getRequest().startAtMillis())
        .isEqualTo(next.startAtMillis());
    assertThat(ledger.state.isPreviousDateFrozen(getKey(NEXT_DATE + "-1"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endsAnOpenRunAtItsLastRound(boolean isAmendment) {
    RunRecord run = ledger.startFirstRun(ledger.createLongRequest(DATE), 9, 9, 9, 9, 9);
    if (isAmendment) {
      ledger.finalizeRun(run);
      run = ledger.openRun(ledger.createLongRequest(DATE));
    }
    Command.CommitRound last = ledger.prepareMove(run, -1, -1, -1, -1, -1);
    ledger.execute(last);
    Command pending = ledger.prepareMove(run, -1, -1, -1, -1, -1);

    long next = startNextDate();

    ledger.assertRefused(pending, "it is closed");
    assertThat(ledger.state.isPreviousDateFrozen(next)).isFalse();
    ledger.execute(new Command.FinalizeRun(run.getSpec().key(), 0));
    assertThat(ledger.state.isPreviousDateFrozen(next)).isTrue();
    assertThat(ledger.getRun(run.getSpec().id()).findLatestRound().orElseThrow().total())
        .isEqualTo(last.content().total());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reopensARunWithoutARoundWithAFrozenLookahead(boolean isAmendment) {
    if (isAmendment) {
      ledger.completeFirstRun(ledger.createLongRequest(DATE), 9, 9, 9, 9, 9);
    }
    RunSpec spec = ledger.openRun(ledger.createLongRequest(DATE)).getSpec();

    long next = startNextDate();
    long reopened = getKey(spec.id());
    ledger.execute(new Command.FreezePreviousDate(next, 0));

    assertThat(ledger.state.isPreviousDateFrozen(next)).isTrue();
    ledger.assertRefused(new Command.ClaimEpoch(spec.key(), 0, 5, 11), "abandoned");
    assertThat(getKey(spec.id())).isEqualTo(reopened);
    RunRequest request = ledger.getRun(spec.id()).getRequest();
    assertThat(request.withLookaheadIncluded(true).getFreeze()).isEqualTo(FROZEN_LOOKAHEAD);
    assertThat(request.findBase().isPresent()).isEqualTo(isAmendment);
    assertThat(request.startAtMillis()).isGreaterThan(ledger.nowMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void awaitsTheCommitOrTheDiscardOfADeposit(boolean isCommitted) {
    ledger.completeFirstRun(ledger.createLongRequest(DATE), 9, 9, 9, 9, 9);
    RunRecord run = ledger.openRun(ledger.createLongRequest(DATE));
    RunSpec spec = run.getSpec();
    Command.CommitRound deposited = ledger.prepareDeposit(run, 1, 1, 1, 1, 1);

    long next = startNextDate();

    assertThat(ledger.state.isPreviousDateFrozen(next)).isFalse();
    ledger.assertRefused(new Command.CloseRun(spec.key(), 0), "deposited round is pending");
    ledger.execute(
        isCommitted ? deposited : ledger.state.findPreviousDateDiscard(next).orElseThrow());
    assertThat(ledger.getRun(spec.id()).isClosed()).isEqualTo(isCommitted);
    assertThat(getFreeze(spec.id()).equals(FROZEN_LOOKAHEAD)).isEqualTo(!isCommitted);
  }

  @Test
  void keepsADepositWhenTheNextDateBecomesFinalWithoutARoot() {
    ledger.completeFirstRun(ledger.createLongRequest(DATE), 9, 9, 9, 9, 9);
    RunRecord next = ledger.openRun(ledger.createRequest(NEXT_DATE));
    ledger.windowMillis = 600_000;
    RunRecord run = ledger.openRun(ledger.createLongRequest(DATE));
    Command.CommitRound deposited = ledger.prepareDeposit(run, 1, 1, 1, 1, 1);

    ledger.finalizeRun(next);
    ledger.execute(deposited);

    assertThat(ledger.getRun(run.getSpec().id()).getSpec().key()).isEqualTo(run.getSpec().key());
    assertThat(ledger.getRun(run.getSpec().id()).isClosed()).isTrue();
  }

  @Test
  void anAmendmentEndsADeliveryRunOnlyAfterItsDeposit() {
    RunRequest request = ledger.createLongRequest(DATE);
    ledger.completeFirstRun(request, 9, 9, 9, 9, 9);
    ledger.nowMillis = request.getSlotStartMillis(request.getDaySlotCount());
    ledger.execute(new Command.OpenDelivery(1, DATE, ledger.nowMillis + 600_000));
    Command.CommitRound deposited = ledger.prepareDeposit(getDeliveryRun(), 1, 1, 1, 1);
    var amendment = new Command.OpenRun(ledger.createLongRequest(DATE));

    ledger.assertRefused(amendment, "is committing readings");
    ledger.execute(deposited);
    ledger.execute(amendment);

    assertThat(getDeliveryRun().getPhase()).isEqualTo(RunPhase.FINAL);
  }

  @Test
  void closesARunWithoutTimeToOpenAgain() {
    RunSpec spec = ledger.openRun(ledger.createLongRequest(DATE)).getSpec();
    ledger.nowMillis = spec.getCloseAtMillis();

    startNextDate();

    assertThat(getKey(spec.id())).isEqualTo(spec.key());
    assertThat(ledger.getRun(spec.id()).isClosed()).isTrue();
  }

  @Test
  void keepsTheLookaheadFrozenAfterARestoreHasAbandonedTheNextDate() {
    ledger.completeFirstRun(ledger.createLongRequest(DATE), 9, 9, 9, 9, 9);
    startNextDate();
    ledger.execute(new Command.MarkRestored(1));

    RunRecord amendment = ledger.openRun(ledger.createLongRequest(DATE));

    assertThat(amendment.getRequest().getFreeze()).isEqualTo(FROZEN_LOOKAHEAD);
    ledger.assertRefused(
        ledger.prepareMove(amendment, -1, -1, -1, -1, -1), "changes a frozen slot");
  }

  @Test
  void freezesTheLookaheadWhenTheNextDateBecomesFinalWithoutARoot() {
    RunRecord next = ledger.openRun(ledger.createRequest(NEXT_DATE));
    ledger.windowMillis = 600_000;
    ledger.openRun(ledger.createLongRequest(DATE));

    ledger.finalizeRun(next);

    assertThat(ledger.getRun(DATE + "-1").getRequest().freezesLookahead()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leavesAloneAnExperimentAndARunWithoutALookahead(boolean isExperiment) {
    RunRequest request =
        isExperiment
            ? ledger.createFreshRequest(DATE, TestLedger.MIN_MOVERS)
            : ledger.createRequest(DATE);
    request = request.withLookahead(1, Objective.of("peak")).withLookaheadIncluded(isExperiment);
    long[] watts = new long[request.getSlotCount()];
    RunRecord run = ledger.startFirstRun(request, watts);

    assertThat(ledger.state.isPreviousDateFrozen(startNextDate())).isTrue();
    assertThat(ledger.getRun(run.getSpec().id()).isClosed()).isFalse();
  }

  private RunRecord getDeliveryRun() {
    return ledger.state.readRuns(
        runs -> runs.streamByDate(DATE, RunKind.DELIVERY).findAny().orElseThrow());
  }

  private long startNextDate() {
    long key = ledger.openRun(ledger.createRequest(NEXT_DATE)).getSpec().key();
    ledger.execute(new Command.FreezePreviousDate(key, 0));
    return key;
  }

  private Freeze getFreeze(String id) {
    return ledger.getRun(id).getRequest().getFreeze();
  }

  private long getKey(String id) {
    return ledger.getRun(id).getSpec().key();
  }
}
