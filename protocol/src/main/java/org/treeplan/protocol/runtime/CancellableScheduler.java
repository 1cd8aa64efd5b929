package org.treeplan.protocol.runtime;

import java.util.HashMap;
import java.util.Map;

/** A view of a {@link Scheduler} whose tasks can all be cancelled at once. */
public final class CancellableScheduler implements Scheduler {
  private final Scheduler delegate;

  /** The delegate keeps a timer until it is due, so that has only the number of its task. */
  private final Map<Long, Runnable> tasksByNumber = new HashMap<>();

  private long taskCount;
  private boolean isCancelled;

  public CancellableScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  /** Drops all pending and future tasks. Must be called on the scheduler. */
  public void cancel() {
    isCancelled = true;
    tasksByNumber.clear();
  }

  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public long getNanoTime() {
    return delegate.getNanoTime();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    if (isCancelled) {
      return;
    }
    long number = taskCount++;
    tasksByNumber.put(number, task);
    delegate.schedule(
        delayNanos,
        () -> {
          Runnable pending = tasksByNumber.remove(number);
          if (pending != null) {
            pending.run();
          }
        });
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> runUnlessCancelled(task));
  }

  private void runUnlessCancelled(Runnable task) {
    if (!isCancelled) {
      task.run();
    }
  }
}
