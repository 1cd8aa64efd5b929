package org.treeplan.node.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.treeplan.protocol.runtime.Scheduler;

/** Runs tasks in order, at a limited rate: a token bucket. Used only on its scheduler. */
final class Pacer {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The bucket holds the tokens of this long, so that a late tick loses none. */
  private static final double BUCKET_SECONDS = 0.01;

  private final Scheduler scheduler;
  private final DoubleSupplier tasksPerSecond;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private double tokenCount = Double.MAX_VALUE;
  private long refilledNanos;

  private boolean isScheduled;

  Pacer(Scheduler scheduler, DoubleSupplier tasksPerSecond) {
    this.scheduler = scheduler;
    this.tasksPerSecond = tasksPerSecond;
    refilledNanos = scheduler.getNanoTime();
  }

  int getQueuedCount() {
    return tasks.size();
  }

  /** Runs {@code task} after the earlier ones, possibly within this call. It must not add any. */
  void addTask(Runnable task) {
    tasks.add(task);
    runDueTasks();
  }

  private void runDueTasks() {
    long nowNanos = scheduler.getNanoTime();
    double rate = tasksPerSecond.getAsDouble();
    tokenCount =
        Math.min(rate * BUCKET_SECONDS, tokenCount + rate * (nowNanos - refilledNanos) / 1e9);
    refilledNanos = nowNanos;

    for (; tokenCount >= 1 && !tasks.isEmpty(); tokenCount--) {
      EventLoopScheduler.runTask(tasks.remove());
    }

    if (!tasks.isEmpty() && !isScheduled) {
      isScheduled = true;
      scheduler.schedule(
          TICK_NANOS,
          () -> {
            isScheduled = false;
            runDueTasks();
          });
    }
  }
}
