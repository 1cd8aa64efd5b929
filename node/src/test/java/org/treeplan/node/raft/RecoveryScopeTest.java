package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.raft.ReplicaHealth.Role;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.ReplicaReport;

class RecoveryScopeTest {
  /** Of four voters, replica 0 recovers and replica 3 does not answer. */
  @ParameterizedTest
  @CsvSource({
    "FOLLOWER, FOLLOWER, true",
    "FOLLOWER, CANDIDATE, false",
    "CANDIDATE, CANDIDATE, false",
    "FOLLOWER, LEADER, false"
  })
  void unreachableLeaderNeedsAQuorumOfPossibleFollowers(Role second, Role third, boolean expected) {
    List<Role> roles = List.of(Role.RECOVERING, second, third);
    LogSummary log = LogSummary.createUnusable(LogCondition.MISSING, 0);
    List<ReplicaReport> reports =
        IntStream.range(0, roles.size())
            .mapToObj(
                number ->
                    new ReplicaReport(
                        0,
                        log,
                        new ReplicaHealth(number, "", roles.get(number), 1, -1, ""),
                        Optional.empty()))
            .toList();

    assertThat(
            RecoveryScope.compute(0, log, reports, Voters.createInitial(4))
                .mayHaveUnreachableLeader())
        .isEqualTo(expected);
  }
}
