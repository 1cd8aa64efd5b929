package org.treeplan.protocol.root;

import org.treeplan.protocol.message.Census;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides when the root keeps a {@link Reserve}: while plans keep arriving, and until the last of
 * them have been opened. The last third of the window is left for reaching the optimum.
 */
final class ReservePolicy {
  private final ArrivalMonitor arrivals = new ArrivalMonitor();

  /** In milliseconds until the final entry. */
  private final long releaseMillis;

  private boolean expectsArrivals;
  private boolean keepsReserve;

  ReservePolicy(RunSpec spec) {
    boolean isAwaited =
        spec.request().finalizeWhenConverged() || spec.request().findBase().isPresent();
    releaseMillis =
        isAwaited ? Long.MAX_VALUE : (spec.getCloseAtMillis() - spec.getStartAtMillis()) / 3;
  }

  void recordIteration(RoleTask.Decide task, boolean wasJoin) {
    Census census = task.census();
    arrivals.recordCensus(census, -task.millisUntilStart());
    expectsArrivals = arrivals.expectsArrivals() && task.millisUntilFinal() > releaseMillis;
    boolean awaitsJoin = wasJoin ? census.canRetryJoin() : census.countPendingJoins() > 0;
    keepsReserve = expectsArrivals || (keepsReserve && awaitsJoin);
  }

  boolean keepsReserve() {
    return keepsReserve;
  }

  /** Returns whether the reserve is released after one more sum of joins. */
  boolean needsLastJoin() {
    return keepsReserve && !expectsArrivals;
  }
}
