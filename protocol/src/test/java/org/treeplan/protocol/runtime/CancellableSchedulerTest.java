package org.treeplan.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CancellableSchedulerTest {
  private final ManualScheduler delegate = new ManualScheduler();
  private final CancellableScheduler scheduler = new CancellableScheduler(delegate);
  private final AtomicInteger runCount = new AtomicInteger();

  @Test
  void aCancelledTimerReleasesItsTaskBeforeItIsDue() {
    scheduleTask(Duration.ofSeconds(1));
    WeakReference<Runnable> task = scheduleTask(Duration.ofHours(1));
    delegate.runFor(Duration.ofSeconds(2));

    scheduler.cancel();
    System.gc();

    assertThat(task.get()).isNull();
    delegate.runFor(Duration.ofHours(2));
    assertThat(runCount).hasValue(1);
  }

  private WeakReference<Runnable> scheduleTask(Duration delay) {
    Runnable task = runCount::incrementAndGet;
    scheduler.schedule(delay.toNanos(), task);
    return new WeakReference<>(task);
  }
}
