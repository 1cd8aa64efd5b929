package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import java.util.List;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.ledger.TestLedger;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.token.TokenTable;

/** The coordinator's state for an amendment whose hosts are all connected to one gateway. */
final class TestCoordinator {
  private static final int GATEWAY = -1;

  final TestLedger ledger = new TestLedger();
  final RunSpec spec = ledger.openAmendment();
  final TokenTable committed = ledger.state.getCommittedTokens(spec.key()).tokens();
  final ManualScheduler scheduler = new ManualScheduler();
  final CoordinatedRun run;

  TestCoordinator() {
    var routes = new Routes(scheduler);
    run =
        new CoordinatedRun(
            new ReplicaEnvironment(
                new Ledger(null, ledger.state),
                null,
                scheduler,
                new RecordingNetwork(),
                spec::openedAtMillis,
                new DropCounter()),
            routes,
            spec);
    BitSet hosts = new BitSet();
    hosts.set(0, committed.getSize());
    routes.recordPresence(
        GATEWAY,
        Message.Presence.createComplete(hosts.stream().toArray(), hosts.stream().toArray()));
  }

  /** Delivers the report of {@code agent} on the {@code working} tokens. */
  void deliverReport(int agent, MemberStatus status, boolean waits, TokenTable working) {
    deliverReport(agent, status, waits ? Deviation.COUNTABLE : Deviation.NONE, working);
  }

  void deliverReport(int agent, MemberStatus status, Deviation deviation, TokenTable working) {
    var group =
        new Message.AnswerGroup(
            new MemberReport(status, false, Change.NONE, run.seenTotals.getCount(), deviation),
            true,
            new int[] {agent});
    deliverReply(List.of(group), List.of());
    run.waitingMembers.recordReports(group, working, committed);
  }

  void deliverAnnouncement(int agent, int key, int revisionCount) {
    deliverReply(
        List.of(),
        List.of(new Message.Announcement(agent, new byte[] {(byte) key}, 1, revisionCount, false)));
  }

  private void deliverReply(
      List<Message.AnswerGroup> answers, List<Message.Announcement> announcements) {
    run.attendance.recordReply(
        GATEWAY,
        new Message.RelayReply(
            spec.key(),
            1,
            0,
            List.of(),
            answers,
            announcements,
            new int[0],
            false,
            new int[0],
            new int[0]));
  }
}
