package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.node.raft.ReplicaHealth.Role;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

class ColdRecoveryRuleTest {
  private static final History STARTED = new History(7, List.of(10L, 11L, 12L));

  @Test
  void pendingReplicasFollowTheHistoryThatStartedFromTheirRestore() throws Exception {
    assertThat(
            selectReplica(createPending(0, 10), createReport(1, STARTED, 6), createPending(2, 12)))
        .isEqualTo(1);
  }

  @Test
  void lowestPendingReplicaStartsTheHistory() throws Exception {
    assertThat(selectReplica(createPending(2, 12), createPending(0, 10), createPending(1, 11)))
        .isZero();
  }

  @Test
  void restoreDoesNotStartBesideALogThatWasNotRestored() {
    for (History survivor : List.of(History.ORIGINAL, STARTED)) {
      assertThatThrownBy(
              () ->
                  selectReplica(
                      createPending(0, 20), createPending(1, 21), createReport(2, survivor, 9)))
          .hasMessageContaining("different restores");
    }
  }

  @Test
  void restoreDoesNotStartFromDifferentBackups() {
    ReplicaReport longer = createReport(2, new History(0, List.of(12L)), 9);
    assertThatThrownBy(() -> selectReplica(createPending(0, 10), createPending(1, 11), longer))
        .hasMessageContaining("different backups");
  }

  @Test
  void majorityDoesNotStartBesideARunningReplicaOfAnotherHistory() {
    assertThatThrownBy(
            () ->
                selectReplica(
                    createReport(0, History.ORIGINAL, 9),
                    createReport(1, History.ORIGINAL, 9),
                    createReport(2, STARTED, 6, Role.CANDIDATE)))
        .hasMessageContaining("replica 2 runs on the log of another restore");
  }

  private static int selectReplica(ReplicaReport... reports) throws Exception {
    return ColdRecoveryRule.selectSource(List.of(reports), Optional.empty()).replica();
  }

  private static ReplicaReport createPending(int replica, long nonce) {
    return createReport(replica, new History(0, List.of(nonce)), 5);
  }

  private static ReplicaReport createReport(int replica, History history, long lastIndex) {
    return createReport(replica, history, lastIndex, Role.RECOVERING);
  }

  private static ReplicaReport createReport(
      int replica, History history, long lastIndex, Role role) {
    return new ReplicaReport(
        0,
        new LogSummary(
            LogCondition.INTACT,
            1,
            new LogPosition(1, lastIndex),
            history,
            Optional.empty(),
            Optional.empty(),
            List.of()),
        new ReplicaHealth(replica, "", role, 1, -1, ""),
        Optional.empty());
  }
}
