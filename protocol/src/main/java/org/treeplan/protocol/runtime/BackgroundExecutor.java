package org.treeplan.protocol.runtime;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs long work, such as key agreement, on a {@link Scheduler} in slices between its other tasks.
 */
public final class BackgroundExecutor implements PriorityExecutor {
  private static final int TASKS_PER_SLICE = 8;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> idleTasks = new ArrayDeque<>();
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

  @Override
  public void executeWhenIdle(Runnable task) {
    idleTasks.add(task);
    scheduleSlice();
  }

  private boolean hasTasks() {
    return !tasks.isEmpty() || !idleTasks.isEmpty();
  }

  private void scheduleSlice() {
    if (!scheduled && hasTasks()) {
      scheduled = true;
      scheduler.schedule(0, this::runSlice);
    }
  }

  private void runSlice() {
    try {
      for (int i = 0; i < TASKS_PER_SLICE && hasTasks(); i++) {
        (tasks.isEmpty() ? idleTasks : tasks).remove().run();
      }
    } finally {
      scheduled = false;
      scheduleSlice();
    }
  }
}
