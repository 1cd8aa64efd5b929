package org.treeplan.protocol.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs long work, such as key agreement, on a {@link Scheduler} in slices between its other tasks.
 */
public final class BackgroundExecutor implements Executor {
  private static final int TASKS_PER_SLICE = 8;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;

  public BackgroundExecutor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Queues {@code task}. Must be called on the scheduler. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!scheduled && !tasks.isEmpty()) {
      scheduled = true;
      scheduler.schedule(0, this::runSlice);
    }
  }

  private void runSlice() {
    try {
      for (int i = 0; i < TASKS_PER_SLICE && !tasks.isEmpty(); i++) {
        tasks.remove().run();
      }
    } finally {
      scheduled = false;
      scheduleSlice();
    }
  }
}
