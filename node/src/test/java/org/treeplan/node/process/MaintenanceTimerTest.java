package org.treeplan.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MaintenanceTimerTest {
  @Test
  void aTaskThatThrowsRunsAgain() throws InterruptedException {
    var remainingRuns = new CountDownLatch(3);
    Runnable task =
        () -> {
          remainingRuns.countDown();
          if (remainingRuns.getCount() > 0) {
            throw new IllegalStateException("injected");
          }
        };

    try (var timer = new MaintenanceTimer()) {
      timer.runOnce(task, Duration.ofMinutes(1));
      assertThat(remainingRuns.getCount()).isEqualTo(2);
      timer.scheduleTask(task, Duration.ofMillis(1));

      assertThat(remainingRuns.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void aStalledTaskBlocksItsCallerOnlyUntilTheTimeout() {
    var sync = new CompletableFuture<Boolean>();

    try (var timer = new MaintenanceTimer()) {
      timer.runOnce(sync::join, Duration.ofMillis(10));

      assertThat(sync.complete(true)).isTrue();
    }
  }
}
