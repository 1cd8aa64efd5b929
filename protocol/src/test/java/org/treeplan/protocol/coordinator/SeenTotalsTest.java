package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.ledger.SeenHistory;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.Change;

/** The amended result has left its seen totals in the ledger. */
class SeenTotalsTest {
  private static final int[] AGENTS = {0, 1};

  private final TestCoordinator coordinator = new TestCoordinator();
  private final SeenTotals totals = coordinator.run.seenTotals;
  private final SeenHistory history =
      coordinator.ledger.state.getSeenHistory(coordinator.spec.key());

  SeenTotalsTest() {
    totals.setHistory(history);
    assertThat(totals.getCount()).isPositive();
  }

  @Test
  void aPollCarriesTokensUntilTheyAreAcknowledged() {
    acknowledgeTotals(0, totals.getCount());
    assertThat(totals.selectTokens(AGENTS).orElseThrow().firstIndexes())
        .containsExactly(totals.getCount(), 0);

    acknowledgeTotals(1, totals.getCount());
    totals.setHistory(history);

    assertThat(totals.selectTokens(AGENTS)).isEmpty();
  }

  @Test
  void aRestartedMemberGetsItsTokensAgain() {
    acknowledgeTotals(0, totals.getCount());

    acknowledgeTotals(0, 0);

    assertThat(totals.selectTokens(new int[] {0}).orElseThrow().tokenCounts())
        .containsExactly(totals.getCount());
  }

  private void acknowledgeTotals(int agent, int count) {
    totals.recordReports(
        new Message.AnswerGroup(
            new MemberReport(MemberStatus.ACTIVE, false, Change.NONE, count, Deviation.NONE),
            true,
            new int[] {agent}));
  }
}
