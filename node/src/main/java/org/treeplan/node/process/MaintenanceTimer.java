package org.treeplan.node.process;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a host's periodic tasks on one thread. A task that throws is logged, and runs again. */
final class MaintenanceTimer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceTimer.class);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "maintenance"));

  /** Returns once {@code task} has ended, or after {@code timeout}, which does not cancel it. */
  void runOnce(Runnable task, Duration timeout) {
    CompletableFuture.runAsync(() -> runTask(task), executor)
        .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
  }

  void scheduleTask(Runnable task, Duration interval) {
    var unused =
        executor.scheduleWithFixedDelay(
            () -> runTask(task), interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.error("A maintenance task has failed, and will run again", e);
    }
  }
}
