package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;

/** A replica reports its clock at each start, so a restart loop reports more often than hourly. */
class RepeatedClockReportTest {
  private final TestLedger ledger = new TestLedger();

  @Test
  void keepsSelectionsWhileTheOnlyReplicaRestartsWithAFastClock() {
    String id =
        ledger.completeFirstRun(ledger.createRequest(TestLedger.DATE), 9, 9, 9, 9).getSpec().id();
    reportClock();
    ledger.advanceClock(Duration.ofDays(40));

    for (int restart = 0; restart < 100; restart++) {
      ledger.advanceClock(Duration.ofSeconds(10));
      reportClock();
    }
    ledger.execute(new Command.EraseRemovedAgents());

    assertThat(ledger.getRun(id).hasSelections()).isTrue();
  }

  private void reportClock() {
    ledger.execute(new Command.ReportClock(0, 1, ledger.nowMillis));
  }
}
