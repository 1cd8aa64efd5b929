package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.VoterChange;

/** The histories have no precedence, as those of an earlier release. */
class SoleVoterRuleTest {
  private static final History RESTORED = new History(7, List.of(10L));
  private static final LogSummary THREE_VOTERS = createLog(RESTORED, 5, 0, 1, 2);

  @Test
  void anotherRestoreOfAnEarlierReleaseIsNotSuperseded() {
    assertThat(isSuperseded(new History(8, List.of(11L)))).isFalse();
    assertThat(isSuperseded(new History(0, List.of(11L), List.of(0), 0, false))).isFalse();
  }

  @Test
  void oldDiskAndUnstartedBackupOfTheSameRestoreAreSuperseded() {
    assertThat(isSuperseded(RESTORED)).isTrue();
    assertThat(isSuperseded(new History(0, List.of(11L)))).isTrue();
  }

  private static boolean isSuperseded(History soleHistory) {
    return SoleVoterRule.isSuperseded(0, createLog(soleHistory, 1, 0), THREE_VOTERS);
  }

  private static LogSummary createLog(History history, long term, Integer... numbers) {
    Voters voters = Voters.ofNumbers(List.of(numbers));
    return new LogSummary(
        LogCondition.INTACT,
        term,
        new LogPosition(term, 9),
        history,
        Optional.of(voters),
        Optional.of(new VoterChange(term, voters)),
        List.of());
  }
}
