package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;

/** An outage passes the cutoffs of an amendment and of the next day. Slot 4 is the lookahead. */
class LateCarryOverTest {
  private final TestLedger ledger = new TestLedger();

  @ParameterizedTest
  @CsvSource({"4,false,WAITING", "4,true,WAITING", "3,false,SELECTED"})
  void listsAHomeThatMayHaveMovedLoadPastMidnight(
      int changedSlot, boolean isNextDayFirst, AgentStatus expected) {
    RunAttendance attendance = applyOutage(changedSlot, isNextDayFirst);

    assertThat(attendance.getStatus(0)).isEqualTo(expected);
    assertThat(attendance.getStatus(1)).isEqualTo(AgentStatus.SELECTED);
  }

  @Test
  @ExpectedToFail(
      value = "no round follows the cutoff, and none may raise the cost",
      withExceptions = AssertionError.class)
  void countsLoadThatHasMovedPastMidnight() {
    assertThat(applyOutage(4, false).countAgents(AgentStatus.WAITING)).isZero();
  }

  /** Returns the attendance of the next day. */
  private RunAttendance applyOutage(int changedSlot, boolean isNextDayFirst) {
    ledger.completeFirstRun(createRequest().withLookaheadIncluded(true), 9, 9, 9, 9, 9);
    RunRecord amendment = ledger.openRun(createRequest());
    long[] total = amendment.getHead().baseline().round().total();
    total[changedSlot]--;
    ledger.commitMove(amendment, total, false);
    ledger.windowMillis = 600_000;
    ledger.endsAtConvergence = false;
    RunRecord next = ledger.startFirstRun(ledger.createRequest("2027-01-13"), 9, 9, 9, 9);

    ledger.advanceClock(Duration.ofHours(1));
    for (RunRecord run : isNextDayFirst ? List.of(next, amendment) : List.of(amendment, next)) {
      ledger.execute(new Command.FinalizeIfDue(run.getSpec().key()));
    }
    return ledger.state.getAttendance(next.getSpec().id());
  }

  private RunRequest createRequest() {
    RunRequest request = ledger.createRequest(TestLedger.DATE);
    return request.withLookahead(1, request.search().objective());
  }
}
