package org.treeplan.protocol.root;

import java.util.concurrent.TimeUnit;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Decides when the search begins. A round of the search leaves little room for a later rise, so the
 * plans that arrive until gate closure are counted first.
 */
final class Gate {
  /** A larger share of disconnected homes postpones the closure. */
  private static final double MAX_DISCONNECTED_SHARE = 0.1;

  /** A postponed search gets a quarter of the window, or up to this long if it has half. */
  private static final long MIN_SEARCH_MILLIS = 60_000;

  /** After an outage, homes are still returning until none has for this long. */
  private static final long RETURN_PAUSE_MILLIS = 3_000;

  private final RunSpec spec;
  private final long searchMillis;
  private boolean wasPostponed;
  private int maxPresentCount;

  /** The time until the run closes when {@link #maxPresentCount} last rose. */
  private long lastReturnMillis;

  Gate(RunSpec spec) {
    this.spec = spec;
    long windowMillis = spec.getCloseAtMillis() - spec.getStartAtMillis();
    searchMillis = Math.max(windowMillis / 4, Math.min(windowMillis / 2, MIN_SEARCH_MILLIS));
  }

  /**
   * Returns whether the gate closes now. Absent homes keep their selections in an amendment, which
   * awaits them only while homes wait and others are returning.
   */
  boolean isDue(RoleTask.Decide task, boolean isAmendment) {
    RunRequest request = spec.request();
    boolean isReached =
        task.millisUntilGate() <= 0 || request.gateClosureMillis() <= request.startAtMillis();
    int presentCount = task.memberCounts().presentCount();
    if (presentCount > maxPresentCount || (lacksManyHomes(presentCount) && !isAmendment)) {
      maxPresentCount = presentCount;
      lastReturnMillis = task.millisUntilFinal();
    }
    boolean hasReturns = lastReturnMillis - task.millisUntilFinal() < RETURN_PAUSE_MILLIS;
    // The last few to return would be too few for an update of their own.
    boolean areHomesReturning =
        (wasPostponed || (isAmendment && task.memberCounts().followsOutage()))
            && presentCount < spec.roster().getAgentCount()
            && hasReturns;
    boolean expectsHomes =
        isAmendment
            ? hasReturns
                && task.memberCounts().waitingCount() > 0
                && !request.terms().isConditional()
                && request.getKind().hasSearch()
            : !request.finalizeWhenConverged();
    boolean isPostponed =
        expectsHomes
            && (lacksManyHomes(presentCount) || areHomesReturning)
            && leavesTimeToWait(task);
    wasPostponed |= isReached && isPostponed;
    return isReached && !isPostponed;
  }

  /** Returns whether round 0, which has {@code joinedCount} homes, was the update at the gate. */
  boolean isClosedByRoundZero(int joinedCount) {
    return spec.request().gateClosureMillis() <= spec.request().startAtMillis()
        && !lacksManyHomes(joinedCount);
  }

  private boolean lacksManyHomes(int homeCount) {
    int agentCount = spec.roster().getAgentCount();
    return agentCount - homeCount > MAX_DISCONNECTED_SHARE * agentCount;
  }

  /**
   * Returns whether there is just the time left to hear from a slow home, and to poll it again. A
   * postponed gate may close at any time.
   */
  boolean isNear(RoleTask.Decide task) {
    long untilGateNanos = TimeUnit.MILLISECONDS.toNanos(task.millisUntilGate());
    return wasPostponed || (untilGateNanos > 0 && untilGateNanos <= 2 * Timeouts.MAX_LATENCY_NANOS);
  }

  /** Returns whether a search would still fit after a further wait. */
  boolean leavesTimeToWait(RoleTask.Decide task) {
    return task.millisUntilFinal() > searchMillis;
  }
}
