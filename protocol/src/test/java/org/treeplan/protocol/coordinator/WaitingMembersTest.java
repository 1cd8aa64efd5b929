package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Member 0 has reported that it waits, and the root has added its update to the working tokens. */
class WaitingMembersTest {
  private final TestCoordinator coordinator = new TestCoordinator();
  private final WaitingMembers members = coordinator.run.waitingMembers;
  private final TokenTable committed = coordinator.committed;
  private final TokenTable updated = committed.copy();

  WaitingMembersTest() {
    coordinator.deliverAnnouncement(0, 1, 0);
    coordinator.deliverReport(0, MemberStatus.WAITING, true, committed);
    assertThat(members.selectCandidates().stream()).containsExactly(0);
    updated.set(0, new Token(-1, 1, 1));
    members.recordUpdate(0);
  }

  @Test
  void aSilentMemberWaitsUntilARoundHasItsUpdate() {
    assertThat(members.getDeviation(committed, 0)).isEqualTo(Deviation.COUNTABLE);
    assertThat(members.getDeviation(updated, 0)).isEqualTo(Deviation.NONE);
  }

  @Test
  void aMemberThatRevisesAgainWaitsInTheRoundOfItsUpdate() {
    coordinator.deliverReport(0, MemberStatus.WAITING, true, updated);

    assertThat(members.getDeviation(updated, 0)).isEqualTo(Deviation.COUNTABLE);
  }

  @Test
  void aMemberThatWithdrawsItsRevisionWaitsOnlyOnceThatIsCommitted() {
    coordinator.deliverReport(0, MemberStatus.WAITING, false, updated);

    assertThat(members.getDeviation(committed, 0)).isEqualTo(Deviation.NONE);
    assertThat(members.getDeviation(updated, 0)).isEqualTo(Deviation.COUNTABLE);
  }

  @Test
  void aReportThatACommitHasOvertakenKeepsItsFrozenSlotsAndIsRepeated() {
    coordinator.deliverReport(0, MemberStatus.ACTIVE, Deviation.UNCOUNTABLE, committed);
    members.unsettleStaleReports(committed);
    assertThat(coordinator.run.attendance.isSettled(0)).isTrue();

    members.unsettleStaleReports(updated);

    assertThat(coordinator.run.attendance.isSettled(0)).isFalse();
    assertThat(members.getDeviation(updated, 0)).isEqualTo(Deviation.UNCOUNTABLE);
  }

  @Test
  void aRevertedMemberWaitsAndIsPolledAgain() {
    coordinator.deliverReport(0, MemberStatus.ACTIVE, true, updated);

    members.recordReset(committed);

    assertThat(coordinator.run.attendance.getStatus(0)).isEqualTo(MemberStatus.WAITING);
    assertThat(coordinator.run.attendance.isSettled(0)).isFalse();
  }

  @Test
  void aRevertedChangeIsOfferedAgainOnlyWithNewPlans() {
    members.recordReset(committed);
    coordinator.deliverAnnouncement(0, 2, 0);
    assertThat(members.selectCandidates().stream()).as("after a restart").isEmpty();

    coordinator.deliverAnnouncement(0, 2, 1);

    assertThat(members.selectCandidates().stream()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"WAITING, 0", "ACTIVE, 1"})
  void aRevisionVoidsABoundOnlyIfItEndsTheWaiting(MemberStatus status, int expectedCount) {
    members.recordReset(committed);

    coordinator.deliverAnnouncement(0, 1, 1);
    coordinator.deliverReport(0, status, status == MemberStatus.WAITING, committed);

    assertThat(
            coordinator
                .run
                .attendance
                .countMembers(IterationKind.MOVE, committed, 0, 0)
                .changedCount())
        .isEqualTo(expectedCount);
  }

  @Test
  void aNewRootIsOfferedARevertedChange() {
    members.recordReset(committed);

    members.recordNewRoot();

    assertThat(members.selectCandidates().stream()).containsExactly(0);
  }
}
