package org.treeplan.protocol.runtime;

/** A view of a {@link Scheduler} whose tasks can all be cancelled at once. */
public final class CancellableScheduler implements Scheduler {
  private final Scheduler delegate;
  private boolean isCancelled;

  public CancellableScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  /** Drops all pending and future tasks. Must be called on the scheduler. */
  public void cancel() {
    isCancelled = true;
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
    delegate.schedule(delayNanos, () -> runUnlessCancelled(task));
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
