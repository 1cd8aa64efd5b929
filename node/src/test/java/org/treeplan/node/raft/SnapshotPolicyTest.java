package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SnapshotPolicyTest {
  private static final long MIB = 1 << 20;

  @Test
  void busyLogIsCompactedOnlyAtItsSizeLimit() {
    assertThat(findDueMebibytes(MIB)).isEqualTo(256);
    assertThat(findDueMebibytes(300 * MIB)).isEqualTo(600);
  }

  @Test
  void idleLogIsCompactedAfterTenSeconds() {
    var policy = new SnapshotPolicy();
    for (int second = 0; second < 10; second++) {
      assertThat(policy.isSnapshotDue(20 * MIB, MIB)).isFalse();
    }
    assertThat(policy.isSnapshotDue(20 * MIB, MIB)).isTrue();
    assertThat(policy.isSnapshotDue(0, MIB)).isFalse();
  }

  @Test
  void theSteadyBackupsOfManyHomesDoNotPostponeASnapshot() {
    var policy = new SnapshotPolicy();
    long logBytes = 0;
    while (!policy.isSnapshotDue(logBytes, 1600 * MIB)) {
      logBytes += MIB / 4;
    }
    assertThat(logBytes).isEqualTo(400 * MIB);
  }

  private static long findDueMebibytes(long snapshotBytes) {
    var policy = new SnapshotPolicy();
    return LongStream.range(1, 1000)
        .filter(size -> policy.isSnapshotDue(size * MIB, snapshotBytes))
        .findFirst()
        .orElseThrow();
  }
}
