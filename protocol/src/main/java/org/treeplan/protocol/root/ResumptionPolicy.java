package org.treeplan.protocol.root;

import java.util.concurrent.TimeUnit;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Decides when late joins are opened and when returning homes restart the search. Many homes do so
 * at once. A few wait for convergence and for their share of the day's iterations, which bounds
 * traffic and exposure.
 */
final class ResumptionPolicy {
  /** Limits the backoff after a sum of joins that could not be opened. */
  private static final int MIN_JOIN_ATTEMPTS_PER_WINDOW = 60;

  /** This share of the roster changes the result enough to interrupt a search. */
  private static final double SIGNIFICANT_SHARE = 0.005;

  /** Lets the search absorb one sum of joins before the next. */
  private static final long JOIN_INTERVAL_MILLIS = 2_000;

  /** After this many sums that could not be opened, a run no longer waits for their joins. */
  private static final int MAX_FAILED_ATTEMPTS = 5;

  /** A restarted agent sends its join in answer to its second poll. */
  private static final long FOLLOW_UP_DELAY_MILLIS =
      2 * TimeUnit.NANOSECONDS.toMillis(Timeouts.MAX_LATENCY_NANOS);

  private static final long FIRST_BACKOFF_MILLIS = 250;

  private static final long FIRST_RETRY_BACKOFF_MILLIS = 1_000;
  private static final int MAX_REPETITIONS = 2;

  private final double significantCount;
  private final long windowMillis;
  private final boolean finalizesWhenConverged;
  private int returnedCount;
  private long lastResumptionMillis = Long.MAX_VALUE;
  private long nextRetryMillis = Long.MAX_VALUE;
  private long retryBackoffMillis;

  /** Times are in milliseconds until the final entry, so they fall. */
  private long nextJoinMillis = Long.MAX_VALUE;

  /** When the joins that a large sum has missed are opened, without waiting for convergence. */
  private long followUpMillis = Long.MIN_VALUE;

  private int repetitionCount;
  private int failedAttemptCount;

  ResumptionPolicy(RunSpec spec) {
    significantCount = SIGNIFICANT_SHARE * spec.roster().getAgentCount();
    windowMillis = Math.max(1, spec.getCloseAtMillis() - spec.getStartAtMillis());
    finalizesWhenConverged = spec.request().finalizeWhenConverged();
  }

  boolean shouldResume(RoleTask.Decide task, Search search) {
    returnedCount += task.census().returnedCount();
    boolean resumes =
        returnedCount >= significantCount || (returnedCount > 0 && isDue(task, search));
    if (resumes) {
      lastResumptionMillis = task.millisUntilFinal();
    }
    if (resumes || !search.isConverged()) {
      returnedCount = 0;
    }
    return resumes;
  }

  /**
   * Returns whether a stopped search awaits its silent homes again, with an exponential backoff.
   */
  boolean claimRetry(RoleTask.Decide task) {
    if (task.millisUntilFinal() > nextRetryMillis) {
      return false;
    }
    nextRetryMillis = task.millisUntilFinal() - retryBackoffMillis;
    retryBackoffMillis =
        Math.max(
            FIRST_RETRY_BACKOFF_MILLIS,
            Math.min(2 * retryBackoffMillis, task.millisUntilFinal() / 2));
    return true;
  }

  boolean shouldAdmit(RoleTask.Decide task, Search search) {

    int pendingCount = task.census().countPendingJoins();
    return task.millisUntilFinal() <= nextJoinMillis
        && (pendingCount >= significantCount
            || (pendingCount > 0 && (isFollowUpDue(task, search) || isDue(task, search))));
  }

  boolean hasPendingJoins(RoleTask.Decide task) {
    return task.census().countPendingJoins() > 0 && failedAttemptCount < MAX_FAILED_ATTEMPTS;
  }

  boolean hasRejectedJoins(RoleTask.Decide task) {
    return task.census().rejectedCount() > 0 || failedAttemptCount >= MAX_FAILED_ATTEMPTS;
  }

  /** Returns whether the next sum should await slow members, since the last could not be opened. */
  boolean hasFailedAttempt() {
    return failedAttemptCount > 0;
  }

  void recordJoinAttempt(RoleTask.Decide task, boolean wasOpened, boolean wasDeferred) {
    if (wasOpened) {
      followUpMillis =
          wasDeferred || task.census().countPendingJoins() >= significantCount
              ? task.millisUntilFinal() - FOLLOW_UP_DELAY_MILLIS
              : Long.MIN_VALUE;

      repetitionCount = 0;
      failedAttemptCount = 0;
      lastResumptionMillis = task.millisUntilFinal();
      nextJoinMillis = task.millisUntilFinal() - JOIN_INTERVAL_MILLIS;
    } else if (!task.census().canRetryJoin()) {
      long maxBackoffMillis =
          Math.max(JOIN_INTERVAL_MILLIS, windowMillis / MIN_JOIN_ATTEMPTS_PER_WINDOW);
      nextJoinMillis =
          task.millisUntilFinal()
              - (long)
                  Math.min(
                      (double) maxBackoffMillis,
                      Math.scalb((double) FIRST_BACKOFF_MILLIS, failedAttemptCount++));
    }
  }

  /**
   * Returns whether to search again for the opened joins. A later attempt would expose them in one
   * more sum.
   */
  boolean claimRepetition(RoleTask.Decide task, Search search) {
    return !hasPendingJoins(task) && isDue(task, search) && repetitionCount++ < MAX_REPETITIONS;
  }

  private boolean isFollowUpDue(RoleTask.Decide task, Search search) {
    return task.millisUntilFinal() <= followUpMillis && !search.isDeferred();
  }

  /**
   * Returns whether a few homes may resume a stopped search. Past the poll budget, they wait until
   * half of the time that was left at the last resumption has passed. So each still gets a turn.
   */
  private boolean isDue(RoleTask.Decide task, Search search) {
    double elapsedShare = 1 - Math.min(1, (double) task.millisUntilFinal() / windowMillis);
    return search.isConverged()
        && !search.isDeferred()
        && (finalizesWhenConverged
            || task.millisUntilFinal() <= lastResumptionMillis / 2
            || search.getLoop().isWithinPollBudget(elapsedShare));
  }
}
