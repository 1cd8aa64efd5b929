package org.treeplan.protocol.tree;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final long MILLIS = 1_000_000;

  private final Failover failover = new Failover(8, 0, 1);

  @Test
  void keepsCandidateAfterShortSilences() {
    failover.recordMiss(0, 0, 40 * MILLIS);
    failover.recordReply(0);
    failover.recordMiss(0, 1000 * MILLIS, 1040 * MILLIS);
    assertThat(failover.getActive()).isZero();
  }

  @Test
  void drawsNewCandidateWhenStandbyFailsToo() {
    failover.recordMiss(0, 0, 500 * MILLIS);
    assertThat(failover.getActive()).isEqualTo(1);
    failover.recordMiss(0, 0, 600 * MILLIS);
    assertThat(failover.getActive()).isEqualTo(1);
    failover.recordMiss(1, 600 * MILLIS, 1100 * MILLIS);
    assertThat(failover.getActive()).isEqualTo(2);
  }

  @Test
  void returnsToWarmCandidateAfterRecoveryTime() {
    failover.recordMiss(0, 0, 500 * MILLIS);
    failover.recordMiss(1, 60_000 * MILLIS, 60_500 * MILLIS);
    assertThat(failover.getActive()).isZero();
  }
}
