package org.treeplan.protocol.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;

/** A scheduler whose time passes only in {@link #runFor}. */
public final class ManualScheduler implements Scheduler {
  private final TreeMap<Long, Deque<Runnable>> tasksByNanos = new TreeMap<>();
  private long nowNanos;

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasksByNanos.isEmpty() && tasksByNanos.firstKey() <= endNanos) {
      nowNanos = tasksByNanos.firstKey();
      tasksByNanos.remove(nowNanos).forEach(Runnable::run);
    }
    nowNanos = endNanos;
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasksByNanos.computeIfAbsent(nowNanos + delayNanos, unused -> new ArrayDeque<>()).add(task);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
