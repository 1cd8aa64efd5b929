package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;

/** A move has lost the gateway of home 0, which is connected again. */
class CancelledPollTest {
  private final TestCoordinator coordinator = new TestCoordinator();
  private final Attendance attendance = coordinator.run.attendance;

  CancelledPollTest() {
    long startNanos = coordinator.scheduler.getNanoTime();
    attendance.beginPoll(0, coordinator.run.getGateway(0), IterationKind.MOVE, startNanos);
    attendance.cancelPoll(0, startNanos);
  }

  @Test
  void theHomeIsNotSlow() {
    assertThat(attendance.countMembers(IterationKind.MOVE, coordinator.committed, 0, 0).slowCount())
        .isZero();
  }

  @Test
  void theHomeStaysReachableUntilItsNextPoll() {
    coordinator.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(attendance.isReachable(0, coordinator.scheduler.getNanoTime())).isTrue();
  }
}
