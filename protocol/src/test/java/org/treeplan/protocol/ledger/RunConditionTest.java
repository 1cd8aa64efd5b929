package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.RunTerms.Condition;

/** The ledger enforces a run's condition, whatever its root and its coordinator send. */
class RunConditionTest {
  private static final String NEXT_DATE = "2027-01-13";

  private final TestLedger ledger = new TestLedger();
  private final RunRecord result =
      ledger.completeFirstRun(ledger.createLongRequest(DATE), 900, 900, 900, 900, 900);

  @Test
  void aDryRunRecordsNoTotalAndIsCancelledWhenItCloses() {
    RunRecord run = openRun(ledger.createLongRequest(DATE), Condition.NEVER);

    assertThatThrownBy(() -> ledger.recordToken(run, 0)).hasMessageContaining("record no total");
    ledger.execute(new Command.CloseRun(run.getSpec().key(), 0));

    assertThat(ledger.state.isCancelled(run.getSpec().id())).isTrue();
    assertThat(listResultIds()).containsExactly(result.getSpec().id());
  }

  @Test
  void theFirstRoundMustMeetTheLimits() {
    long[] upperWatts = new long[5];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    upperWatts[2] = result.findLatestRound().orElseThrow().total()[2] - 100;
    RunRecord run =
        openRun(
            ledger
                .createLongRequest(DATE)
                .withLookaheadIncluded(false)
                .withObjective(
                    Objective.of("peak").withLimits(new Limits(new long[0], upperWatts))),
            Condition.LIMITS_MET);

    ledger.assertRefused(ledger.prepareMove(run, 0, 0, -99, 0, 0), "condition LIMITS_MET");
    ledger.execute(ledger.prepareMove(run, 0, 0, -100, 0, 0));

    ledger.finalizeRun(run);
    assertThat(listResultIds()).containsExactly(run.getSpec().id());
  }

  @Test
  void theNextDateCancelsAConditionalRunThatHasNoTimeToOpenAgain() {
    RunRecord run = openRun(ledger.createLongRequest(DATE), Condition.LIMITS_MET);
    ledger.nowMillis = run.getSpec().getCloseAtMillis();

    ledger.startFirstRun(ledger.createLongRequest(NEXT_DATE), 9, 9, 9, 9, 9);

    assertThat(ledger.state.isCancelled(run.getSpec().id())).isTrue();
  }

  @Test
  void aDateAllowsALimitedNumberOfCancelledRuns() {
    for (int count = 0; count < RunAdmission.MAX_CANCELLED_RUN_COUNT; count++) {
      ledger.finalizeRun(openRun(ledger.createLongRequest(DATE), Condition.NEVER));
    }

    assertThatThrownBy(() -> openRun(ledger.createLongRequest(DATE), Condition.NEVER))
        .hasMessageContaining("100 dry or rejected runs");
    assertThat(ledger.openRun(ledger.createLongRequest(DATE)).getRequest().findBase())
        .contains(result.getSpec().key());
  }

  private RunRecord openRun(RunRequest request, Condition condition) {
    return ledger.openRun(request.withTerms(RunTerms.create(condition, "test")));
  }

  private List<String> listResultIds() {
    return ledger.state.listResults(List.of(DATE)).stream().map(RunStatus::id).toList();
  }
}
