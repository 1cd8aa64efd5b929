package org.treeplan.testkit.simulation;

import java.util.IdentityHashMap;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * One boot of a {@link Machine}. Its tasks wait while it is paused and are dropped after a crash.
 */
final class SimulatedProcess implements Scheduler {
  /**
   * Per connected process of a lower peer number, the latest arrival time of a message from it and
   * of one to it.
   */
  final IdentityHashMap<SimulatedProcess, long[]> arrivalNanosByConnection =
      new IdentityHashMap<>(2);

  private final EventQueue events;
  private final long clockOriginNanos;
  private long pausedUntilNanos;
  private boolean alive = true;

  SimulatedProcess(EventQueue events, long clockOriginNanos) {
    this.events = events;
    this.clockOriginNanos = clockOriginNanos;
  }

  @Override
  public long getNanoTime() {
    return clockOriginNanos + events.getNanos();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.schedule(
        delayNanos,
        () -> {
          if (isRunning()) {
            task.run();
          } else if (alive) {
            schedule(pausedUntilNanos - events.getNanos(), task);
          }
        });
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && events.getNanos() >= pausedUntilNanos;
  }

  void pauseFor(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, events.getNanos() + durationNanos);
  }

  void kill() {
    alive = false;
  }
}
