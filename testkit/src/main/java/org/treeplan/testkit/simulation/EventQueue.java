package org.treeplan.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Simulated time. Events run in the order of their time, then of their creation. */
public final class EventQueue {
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000 * MILLISECOND;

  private static final long BUCKET_NANOS = 16 * MILLISECOND;

  private record Event(long nanos, long id, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(id, other.id);
    }
  }

  /** The events up to {@link #currentBucket}. One heap of all timers would not fit the cache. */
  private final PriorityQueue<Event> events = new PriorityQueue<>();

  private final NavigableMap<Long, List<Event>> laterEventsByBucket = new TreeMap<>();
  private long currentBucket;
  private long nowNanos;
  private long eventCount;
  private @Nullable Violation violation;

  public long getNanos() {
    return nowNanos;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void schedule(long delayNanos, Runnable task) {
    scheduleAt(nowNanos + delayNanos, task);
  }

  /** Runs {@code task} at {@code nanos}, or next if that time has passed. */
  public void scheduleAt(long nanos, Runnable task) {
    Event event = new Event(Math.max(nowNanos, nanos), eventCount++, task);
    long bucket = event.nanos() / BUCKET_NANOS;
    if (bucket <= currentBucket) {
      events.add(event);
    } else {
      laterEventsByBucket.computeIfAbsent(bucket, unused -> new ArrayList<>()).add(event);
    }
  }

  /**
   * Runs {@code task} now. An exception fails the simulation, even if the caller is a future that
   * would swallow it.
   */
  public void runChecked(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      if (violation == null) {
        violation =
            e instanceof Violation thrown
                ? thrown
                : new Violation(Violation.Invariant.NO_EXCEPTION, e.toString(), e);
      }
    }
  }

  /**
   * Runs events until {@code condition} holds or {@code deadlineNanos}. Throws the first {@link
   * Violation}.
   */
  public void runUntil(BooleanSupplier condition, long deadlineNanos) {
    while (violation == null && !condition.getAsBoolean()) {
      if (events.isEmpty() && !laterEventsByBucket.isEmpty()) {
        currentBucket = laterEventsByBucket.firstKey();
        events.addAll(laterEventsByBucket.remove(currentBucket));
      }
      if (events.isEmpty() || events.element().nanos() > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return;
      }
      Event event = events.remove();
      nowNanos = event.nanos();
      runChecked(event.task());
    }
    if (violation != null) {
      throw violation;
    }
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, nowNanos + durationNanos);
  }
}
