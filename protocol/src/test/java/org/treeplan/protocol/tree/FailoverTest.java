package org.treeplan.protocol.tree;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Failover failover = new Failover(8, 0, 1);

  @Test
  void drawsNewCandidateWhenStandbyNeverReplies() {
    failover.recordFailure(0, 0, candidate -> 0);
    failover.recordFailure(0, SECOND_NANOS, candidate -> 0);
    assertThat(failover.getActive()).isEqualTo(1);
    failover.recordFailure(1, 60 * SECOND_NANOS, candidate -> 0);
    assertThat(failover.getActive()).isEqualTo(2);
  }

  @Test
  void returnsToWarmCandidateAfterRecoveryTime() {
    failover.recordFailure(0, 0, candidate -> 0);
    failover.recordReply(1);
    failover.recordFailure(1, 60 * SECOND_NANOS, candidate -> 0);
    assertThat(failover.getActive()).isZero();
  }

  @Test
  void skipsCandidatesThatAreKnownToBeDown() {
    failover.recordFailure(0, 0, candidate -> candidate >= 5 ? 3 : 2);
    assertThat(failover.getActive()).isEqualTo(5);
  }

  @Test
  void givesNewCandidateTimeToConnect() {
    failover.recordFailure(0, 0, candidate -> 0);
    failover.recordFailure(1, SECOND_NANOS / 2, candidate -> 0);
    assertThat(failover.getActive()).isEqualTo(1);

    failover.recordFailure(1, SECOND_NANOS, candidate -> 0);
    assertThat(failover.getActive()).isEqualTo(2);
  }
}
