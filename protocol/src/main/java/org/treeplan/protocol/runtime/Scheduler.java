package org.treeplan.protocol.runtime;

import java.util.concurrent.Executor;

/**
 * Runs one node's tasks serially, so protocol code needs no locks. Only {@link #execute} may be
 * called from other threads. A task that throws is logged and does not stop later tasks.
 */
public interface Scheduler extends Executor {
  /** Returns monotonic time with an arbitrary origin. */
  long getNanoTime();

  /** Runs {@code task} after {@code delayNanos}, and after the input that has arrived by then. */
  void schedule(long delayNanos, Runnable task);
}
