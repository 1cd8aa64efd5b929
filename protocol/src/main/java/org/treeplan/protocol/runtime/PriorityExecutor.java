package org.treeplan.protocol.runtime;

import java.util.concurrent.Executor;

/** An executor with a second, lower priority. Tasks of equal priority run in their order. */
@FunctionalInterface
public interface PriorityExecutor extends Executor {
  /** Queues {@code task}, which later tasks of {@link #execute} may overtake. */
  default void executeWhenIdle(Runnable task) {
    execute(task);
  }
}
