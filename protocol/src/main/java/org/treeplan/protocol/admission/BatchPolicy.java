package org.treeplan.protocol.admission;

import java.util.Arrays;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides when the root opens offsets: when arrivals have stopped, or else at two fixed times. Each
 * batch is an equation about the homes that are often late, so a run has few.
 */
public final class BatchPolicy {
  /** The batches of one epoch that follow the end of a stream of arrivals. */
  private static final int MAX_UNSCHEDULED_COUNT = 3;

  /** The least time that the search gets for the last batch, in a window of a minute or more. */
  private static final long MIN_CLOSING_MILLIS = 15_000;

  private static final long FIRST_BACKOFF_MILLIS = 250;

  /** After this many failed attempts in a row, nothing waits for the batch any more. */
  private static final int MAX_AWAITED_ATTEMPTS = 5;

  private final ArrivalMonitor arrivals = new ArrivalMonitor();
  private final boolean isAwaited;
  private final int minMovers;
  private final SearchDelay delay;

  /** Times are in milliseconds until the run closes, so they fall. */
  private final long[] scheduledMillis;

  private long nowMillis;
  private long lastBatchMillis;
  private long retryMillis = Long.MAX_VALUE;
  private MemberCounts memberCounts = MemberCounts.EMPTY;
  private int openedCount;
  private int failedCount;
  private int subtractionCount;
  private boolean isDelayedBatchDue;
  private boolean fitsAgain;
  private int lastBatchSize;

  /** The batch size on which the root has ordered the latest iteration. */
  private int plannedSize;

  /** The latest batches in a row that have each lost enough members for another batch. */
  private int partialCount;

  /** Whether the coordinator may have split the batch that was subtracted last. */
  private boolean retriesPart;

  private boolean isLastBatchRetry;
  private long exposedRetryMillis = Long.MAX_VALUE;

  /** {@code hasSearchRound} tells whether the run has committed a round of its search. */
  public BatchPolicy(RunSpec spec, boolean hasRoundZero, boolean hasSearchRound) {
    long windowMillis = spec.getCloseAtMillis() - spec.getStartAtMillis();
    isAwaited = spec.request().finalizeWhenConverged() || spec.request().findBase().isPresent();
    minMovers = spec.request().tree().minMovers();
    delay =
        new SearchDelay(
            spec,
            !isAwaited && !hasSearchRound && !spec.request().search().isClassic(),
            hasRoundZero);
    scheduledMillis =
        new long[] {
          windowMillis / 3,
          Math.min(windowMillis / 4, Math.max(MIN_CLOSING_MILLIS, windowMillis / 20))
        };
    lastBatchMillis = windowMillis;
    nowMillis = windowMillis;
  }

  public void recordMemberCounts(
      MemberCounts latest, long millisSinceStart, long millisUntilClose) {
    plannedSize = memberCounts.batchSize();
    memberCounts = latest;
    nowMillis = millisUntilClose;
    arrivals.recordArrivals(latest.arrivalCount(), millisSinceStart);
    boolean wasDelayed = delaysSearch();
    delay.recordMemberCounts(latest, millisUntilClose, arrivals.expectsArrivals());
    isDelayedBatchDue =
        wasDelayed
            && !delay.isActive()
            && latest.batchSize() > 0
            && failedCount < MAX_AWAITED_ATTEMPTS;
  }

  /** Records an iteration that was to open a batch, and has opened {@code openedSize} offsets. */
  public void recordAttempt(int openedSize) {
    if (openedSize > 0) {
      openedCount++;
      // A member that an earlier batch has lacked can become available during this one.
      int availableSize =
          Math.max(plannedSize, memberCounts.batchSize() - memberCounts.arrivalCount());
      partialCount = availableSize - openedSize >= minMovers ? partialCount + 1 : 0;
      isDelayedBatchDue = false;
      fitsAgain = false;
      isLastBatchRetry = hasPartToRetry();
      retriesPart = false;
      lastBatchSize = memberCounts.batchSize();
      failedCount = 0;
      lastBatchMillis = nowMillis;
      // The member counts of this iteration still have the offsets that it has opened.
      memberCounts = MemberCounts.EMPTY;
    } else {
      retryMillis =
          nowMillis - (FIRST_BACKOFF_MILLIS << Math.min(failedCount++, MAX_AWAITED_ATTEMPTS));
    }
  }

  /**
   * A batch that did not fit is opened again only at a fixed time, when more offsets may wait. If
   * they do not fit together, the new ones are retried alone. Exposed sites need no privacy, so
   * they are retried after an exponential backoff.
   */
  public void recordSubtraction() {
    partialCount = 0;
    retriesPart = subtractionCount > 0 && !isLastBatchRetry;
    exposedRetryMillis =
        nowMillis - (FIRST_BACKOFF_MILLIS << Math.min(2 * ++subtractionCount, Integer.SIZE));
  }

  /** Records that a subtracted batch would fit now. The same members reveal nothing new. */
  public void recordFit() {
    fitsAgain = true;
  }

  /** Returns whether the next iteration should open a batch. */
  public boolean isDue() {
    return isRequired() && nowMillis <= retryMillis;
  }

  /** Returns whether a batch is due now or after a backoff, and the result should wait for it. */
  public boolean isPending() {
    return isRequired() && failedCount < MAX_AWAITED_ATTEMPTS;
  }

  public boolean hasFailed() {
    return failedCount > 0;
  }

  /** Returns whether plans keep arriving that a later batch will open. */
  boolean expectsBatch() {
    return !isAwaited
        && nowMillis > scheduledMillis[scheduledMillis.length - 1]
        && arrivals.expectsArrivals();
  }

  private boolean hasPartToRetry() {
    return retriesPart && memberCounts.batchSize() < lastBatchSize;
  }

  /** Returns whether the first move waits for arriving plans, or for the batch of those. */
  public boolean delaysSearch() {
    return delay.isActive() || isDelayedBatchDue;
  }

  long getLastBatchMillis() {
    return lastBatchMillis;
  }

  /** Returns whether a batch is due now or after a backoff, however many attempts have failed. */
  public boolean isRequired() {
    boolean isScheduled =
        Arrays.stream(scheduledMillis)
            .anyMatch(millis -> nowMillis <= millis && millis < lastBatchMillis);
    boolean isUnscheduled =
        subtractionCount == 0
            && openedCount < MAX_UNSCHEDULED_COUNT
            && (!arrivals.expectsArrivals() || (isAwaited && openedCount == 0));
    // An uncommitted offset that is revised again no longer counts toward a batch, which only
    // exposed sites do not need.
    boolean awaitsRevisions =
        delay.isActive()
            && memberCounts.revisedDefaultCount() > 0
            && memberCounts.exposedBatchSize() < memberCounts.batchSize();
    return memberCounts.batchSize() > 0
        && !awaitsRevisions
        && (isScheduled
            || isDelayedBatchDue
            || fitsAgain
            || (partialCount > 0 && partialCount < MAX_AWAITED_ATTEMPTS)
            || hasPartToRetry()
            || isUnscheduled
            || (memberCounts.exposedBatchSize() > 0 && nowMillis <= exposedRetryMillis));
  }
}
