package org.treeplan.protocol.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.timing.Timeouts;

class ReplicaSelectorTest {
  private static final List<Integer> REPLICAS = List.of(-1, -2, -3);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ReplicaSelector selector = new ReplicaSelector(scheduler);

  @Test
  void divertsRequestsUntilTheFailureExpires() {
    selector.recordLeader(-1);
    selector.recordFailure(-2);
    assertThat(selector.selectReplica(-2, REPLICAS)).isEqualTo(-1);
    assertThat(selector.selectReplica(-3, REPLICAS)).isEqualTo(-3);
    scheduler.runFor(Duration.ofNanos(Timeouts.MAX_LATENCY_NANOS));
    assertThat(selector.selectReplica(-2, REPLICAS)).isEqualTo(-2);
  }

  @Test
  void divertsNothingToAFailedLeader() {
    selector.recordLeader(-1);
    selector.recordFailure(-1);
    selector.recordFailure(-2);
    assertThat(selector.selectReplica(-2, REPLICAS)).isEqualTo(-3);
    selector.recordFailure(-3);
    assertThat(selector.selectReplica(-2, REPLICAS)).isEqualTo(-2);
  }
}
