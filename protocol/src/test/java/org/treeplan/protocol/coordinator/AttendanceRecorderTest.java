package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.ledger.TestLedger;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.token.TokenTable;

class AttendanceRecorderTest {
  @Test
  void recordsNothingForARunThatWasReopenedBeforeItsCoordinatorStopped() {
    var ledger = new TestLedger();
    RunSpec spec = ledger.openAmendment();
    var scheduler = new ManualScheduler();
    var environment =
        new ReplicaEnvironment(
            new Ledger(null, ledger.state),
            null,
            scheduler,
            null,
            spec::openedAtMillis,
            new DropCounter());
    var run = new CoordinatedRun(environment, new Routes(scheduler), spec);
    TokenTable tokens = ledger.state.getCommittedTokens(spec.key()).tokens();
    var answers = List.of(new Message.AnswerGroup(MemberStatus.ACTIVE, true, new int[] {0}));
    run.attendance.recordReply(
        -1,
        new Message.RelayReply(
            spec.key(),
            1,
            0,
            List.of(),
            answers,
            List.of(),
            new int[0],
            false,
            new BitSet(),
            new int[0],
            OfferTable.EMPTY),
        tokens);
    var recorder = new AttendanceRecorder(run, () -> TreeHealth.UNKNOWN, () -> tokens);

    ledger.execute(
        new Command.Reconfigure(0, List.of(), List.of(spec.request()), Optional.empty()));

    assertThat(recorder.createCommand()).isEmpty();
  }
}
