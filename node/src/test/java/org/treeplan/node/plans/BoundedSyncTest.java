package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BoundedSyncTest {
  @Test
  @Timeout(60)
  void aStalledFlushIsReportedAndBlocksNoCaller() throws InterruptedException {
    var disk = new CompletableFuture<Boolean>();
    var flushCount = new Semaphore(0);
    var sync =
        new BoundedSync(
            () -> {
              flushCount.release();
              return disk.join();
            },
            Duration.ofMillis(20));

    sync.syncChanges();
    flushCount.acquire();
    sync.syncChanges();

    assertThat(sync.isBehind()).isTrue();
    disk.complete(true);
    assertThat(flushCount.tryAcquire(50, TimeUnit.SECONDS))
        .as("the flush of the later change")
        .isTrue();
  }
}
