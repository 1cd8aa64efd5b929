package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.node.raft.ReplicaHealth;

class ReplicaWarningsTest {
  @Test
  void namesAFollowerWithAStalledDisk() {
    List<ReplicaHealth> replicas =
        List.of(
            new ReplicaHealth(0, "a", ReplicaHealth.Role.LEADER, 1, 1, ""),
            new ReplicaHealth(1, "b", ReplicaHealth.Role.FOLLOWER, 1, 1, "check the disk"));

    assertThat(ReplicaWarnings.listWarnings(replicas))
        .singleElement()
        .satisfies(
            warning -> assertThat(warning.message()).startsWith("Replica 1 confirms no writes"));
  }

  @Test
  void namesAFollowerThatDoesNotVote() {
    List<ReplicaHealth> replicas =
        List.of(
            new ReplicaHealth(0, "a", ReplicaHealth.Role.LEADER, 1, 1, "", true),
            new ReplicaHealth(1, "b", ReplicaHealth.Role.FOLLOWER, 1, 1, "", false));

    assertThat(ReplicaWarnings.listWarnings(replicas))
        .singleElement()
        .satisfies(warning -> assertThat(warning.message()).startsWith("Replica 1 does not vote"));
  }
}
