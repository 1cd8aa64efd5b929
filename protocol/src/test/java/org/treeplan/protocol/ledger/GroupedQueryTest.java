package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;

class GroupedQueryTest {
  private final TestLedger ledger = new TestLedger();
  private final TestQueries queries = new TestQueries(ledger);

  /** Host 2 is removed, 15 has not joined, 16 has a fallback curve, and 99 is unknown. */
  @Test
  void eachHostGetsTheReplyToItsOwnQuery() {
    RunRecord first = ledger.completeFirstRun(ledger.createRequest(TestLedger.DATE), 9, 9, 9, 9);
    ledger.execute(
        new Command.StoreBackups(
            TestLedger.DATE,
            first.getSpec().key(),
            List.of(new Command.Backup(3, 1, new byte[1]))));
    ledger.removeAgent(2);
    for (int home = 0; home < TestLedger.MIN_MOVERS; home++) {
      int[] curve = new int[24];
      curve[home] = 100;
      ledger.enrollHome("curve" + home, 5000, curve);
    }
    RunRecord amendment = ledger.openRun(ledger.createRequest(TestLedger.DATE));
    assertRepliesAreEqual(new Query.GetSpec(amendment.getSpec().key()), Reply.Spec.class);
    assertRepliesAreEqual(createSelectionQuery(first), Reply.Tokens.class);
    assertRepliesAreEqual(createSelectionQuery(ledger.finalizeRun(amendment)), Reply.Tokens.class);
    assertRepliesAreEqual(new Query.GetRuns(TestLedger.DATE), Reply.Runs.class);
  }

  @Test
  void onlyTheLastRoundOfAClosedRunNeedsNoReadBarrier() {
    RunRecord run = ledger.startFirstRun(ledger.createRequest(TestLedger.DATE), 9, 9, 9, 9);
    RunSpec spec = run.getSpec();
    Query query =
        new Message.RunSummary(
                spec.key(), spec.id(), RunPhase.OPTIMIZING, 16, true, true, Optional.of(0))
            .createTokenQuery();
    queries.serveRequest(3, createSelectionQuery(run));
    queries.stallBarriers();

    assertThat(queries.submitRequest(3, query)).isNotDone();
    ledger.execute(new Command.CloseRun(spec.key(), run.getEpoch()));

    assertThat(queries.serveRequest(3, query))
        .isInstanceOfSatisfying(Reply.Tokens.class, tokens -> assertThat(tokens.isLast()).isTrue());
    assertThat(queries.submitRequest(3, createSelectionQuery(run))).isNotDone();
  }

  private static Query createSelectionQuery(RunRecord run) {
    return new Query.GetTokens(
        new Query.RoundSelector(run.getSpec().id(), false, Optional.empty()), Optional.empty());
  }

  private void assertRepliesAreEqual(Query query, Class<? extends Reply> type) {
    List<Message.Caller> callers =
        IntStream.of(0, 2, 3, 15, 16, 17, 99)
            .mapToObj(host -> new Message.Caller(host, -host))
            .toList();
    Message.GroupReply group = queries.serveGroup(callers, query);
    assertThat(group.recipients()).map(Message.Recipient::caller).isEqualTo(callers);
    int start = 0;
    for (Message.Recipient recipient : group.recipients()) {
      Reply expected = queries.serveRequest(recipient.caller().host(), query);
      int end = start + recipient.rowCount();
      assertThat(group.reply().selectRows(start, end, recipient.fallbackWatts()))
          .isInstanceOf(type)
          .usingRecursiveComparison()
          .isEqualTo(expected);
      start = end;
    }
  }

  @Test
  void eachHostGetsItsOwnZone() {
    ledger.setFeeders(0, 1);
    assertRepliesAreEqual(
        new Query.GetSpec(ledger.openRun(ledger.createRequest(TestLedger.DATE)).getSpec().key()),
        Reply.Spec.class);
  }
}
