package org.treeplan.protocol.root;

import org.treeplan.core.search.SearchLoop;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides when returning homes restart the search. Many homes do so at once. A few wait for
 * convergence and for their share of the day's iterations, which bounds traffic and exposure.
 */
final class ResumptionPolicy {

  /** This share of the roster changes the result enough to interrupt a search. */
  private static final double SIGNIFICANT_SHARE = 0.005;

  /** A limit is not retried in this last share of the window. */
  private static final double MIN_RETRY_SHARE = 0.05;

  private static final long FIRST_RETRY_BACKOFF_MILLIS = 1_000;

  private final double significantCount;
  private final long windowMillis;
  private final boolean finalizesWhenConverged;
  private final boolean isRolling;
  private int returnedCount;

  /** Times are in milliseconds until the final entry, so they fall. */
  private long lastResumptionMillis = Long.MAX_VALUE;

  private long nextRetryMillis = Long.MAX_VALUE;
  private long retryBackoffMillis;

  ResumptionPolicy(RunSpec spec) {
    significantCount = SIGNIFICANT_SHARE * spec.roster().getAgentCount();
    windowMillis = Math.max(1, spec.getCloseAtMillis() - spec.getStartAtMillis());
    finalizesWhenConverged = spec.request().finalizeWhenConverged();
    isRolling = spec.request().terms().isRolling();
  }

  /** Continues {@code loop} if homes have returned, or a limit is due for another attempt. */
  void resumeIfDue(RoleTask.Decide task, SearchLoop loop) {
    returnedCount += task.memberCounts().returnedCount();
    boolean hasReturns =
        returnedCount >= significantCount || (returnedCount > 0 && isDue(task, loop));
    boolean resumes = hasReturns || retriesLimit(task, loop);
    if (resumes) {
      lastResumptionMillis = task.millisUntilFinal();
    }
    boolean keepsProofs = returnedCount == 0;
    if (resumes || !loop.isStopped()) {
      returnedCount = 0;
    }
    if (resumes && keepsProofs) {
      loop.retryLimits();
    } else if (resumes) {
      loop.resume();
    }
  }

  /**
   * Returns whether a stopped search awaits its silent homes again, with an exponential backoff. A
   * pending resumption will do that anyway. With a bound, it shares the budget of resumptions.
   */
  boolean claimRetry(RoleTask.Decide task, SearchLoop loop) {
    if (returnedCount > 0
        || task.millisUntilFinal() > nextRetryMillis
        || (loop.getCertificate().isPresent() && !isDue(task, loop))) {
      return false;
    }
    lastResumptionMillis =
        isWithinBudget(task, loop) ? lastResumptionMillis : task.millisUntilFinal();
    nextRetryMillis = task.millisUntilFinal() - retryBackoffMillis;
    retryBackoffMillis =
        Math.max(
            FIRST_RETRY_BACKOFF_MILLIS,
            Math.min(2 * retryBackoffMillis, task.millisUntilFinal() / 2));
    return true;
  }

  /**
   * Returns whether a few homes may resume a stopped search. Past the poll budget, they wait until
   * half of the time that was left at the last resumption has passed. So each still gets a turn. A
   * run that ends at convergence cannot wait, but in a large roster some home always returns.
   */
  private boolean isDue(RoleTask.Decide task, SearchLoop loop) {
    return loop.isStopped()
        && ((finalizesWhenConverged && !loop.hasLargeRoster())
            || task.millisUntilFinal() <= lastResumptionMillis / 2
            || isWithinBudget(task, loop));
  }

  /**
   * A limit that is neither met nor proved infeasible is tried again whenever the time has halved,
   * or at once in a run that ends at convergence. A rolling amendment leaves it to the next.
   */
  private boolean retriesLimit(RoleTask.Decide task, SearchLoop loop) {
    return loop.hasAbandonedLimit()
        && !isRolling
        && task.millisUntilFinal() > MIN_RETRY_SHARE * windowMillis
        && (finalizesWhenConverged
            ? loop.permitsLimitRetry()
            : task.millisUntilFinal() <= lastResumptionMillis / 2);
  }

  private boolean isWithinBudget(RoleTask.Decide task, SearchLoop loop) {
    return loop.isWithinPollBudget(
        1 - Math.min(1, (double) task.millisUntilFinal() / windowMillis));
  }
}
