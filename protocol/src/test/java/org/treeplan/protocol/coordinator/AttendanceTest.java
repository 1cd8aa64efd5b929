package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;

class AttendanceTest {
  private static final int GATEWAY = -1;

  private final TestCoordinator coordinator = new TestCoordinator();
  private final Attendance attendance = coordinator.run.attendance;

  AttendanceTest() {
    beginPoll(IterationKind.UPDATE);
    coordinator.deliverReport(0, MemberStatus.WAITING, true, coordinator.committed);
  }

  @Test
  void onlyAnOrdinaryRollCallPollsAHomeAfterItsUpdate() {
    coordinator.run.waitingMembers.recordUpdate(0);
    coordinator.run.waitingMembers.recordCommit();

    assertThat(beginPoll(IterationKind.UPDATE_ROLL_CALL)).isFalse();
    assertThat(beginPoll(IterationKind.ROLL_CALL)).isTrue();
  }

  @Test
  void aRequestAfterItsUpdateHasAHomePolled() {
    coordinator.run.waitingMembers.recordUpdate(0);
    deliverPollRequest();

    assertThat(beginPoll(IterationKind.UPDATE_ROLL_CALL)).isTrue();
  }

  @Test
  void aRequestDuringItsUpdateHasAHomePolled() {
    deliverPollRequest();
    coordinator.run.waitingMembers.recordUpdate(0);

    assertThat(beginPoll(IterationKind.UPDATE_ROLL_CALL)).isTrue();
  }

  private boolean beginPoll(IterationKind kind) {
    return attendance.beginPoll(0, GATEWAY, kind, 0);
  }

  private void deliverPollRequest() {
    attendance.recordReply(
        GATEWAY,
        new Message.RelayReply(
            coordinator.spec.key(),
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            new int[] {0},
            false,
            new int[0],
            new int[0]));
  }
}
