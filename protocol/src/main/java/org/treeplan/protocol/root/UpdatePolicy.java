package org.treeplan.protocol.root;

import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides when the root opens an update after round 0. Each one costs a search and a seen total, so
 * a few waiting homes get only a few updates. Where slow or failing homes make each attempt last
 * for seconds, its measured duration keeps most of the time for the search. Times are in
 * milliseconds until the run closes.
 */
final class UpdatePolicy {
  /**
   * This many updates are opened as soon as they are possible, if the search has not begun or has
   * stopped.
   */
  private static final int PROMPT_UPDATE_COUNT = 3;

  /** A stream of revisions must not keep a run from ending at convergence. */
  private static final int MAX_CONVERGING_UPDATE_COUNT = 2 * PROMPT_UPDATE_COUNT;

  /** This share of the roster interrupts a search, once it has had the iterations below. */
  private static final double SIGNIFICANT_SHARE = 0.02;

  private static final int MIN_SEARCH_ITERATION_COUNT = 20;

  /** An update that has not fitted yet can be given up for one with this many times its homes. */
  private static final int OUTWEIGHING_FACTOR = 3;

  /** The least time that the search gets after the last update, in a window of a minute or more. */
  private static final long MIN_CLOSING_MILLIS = 15_000;

  /** The share of the time after the gate that may pass in updates before the search begins. */
  private static final double MAX_GATE_SHARE = 0.25;

  /**
   * After an attempt that has paused it, a search runs for this multiple of its duration before the
   * next.
   */
  private static final int SEARCH_TIME_FACTOR = 2;

  private static final long FIRST_BACKOFF_MILLIS = 250;
  private static final int MAX_BACKOFF_SHIFT = 5;

  /**
   * After this many failed attempts in a row, neither the search nor the result waits for another.
   */
  private static final int MAX_AWAITED_ATTEMPTS = 8;

  private final double significantCount;
  private final boolean finalizesWhenConverged;
  private final long closingMillis;
  private long boundMillis;
  private long lastUpdateMillis;
  private int lastUpdateIteration;
  private long firstStartMillis;
  private long startMillis;
  private long endMillis = Long.MAX_VALUE;

  /** The duration of the last attempt, with its roll call. */
  private long durationMillis;

  private long retryMillis = Long.MAX_VALUE;
  private boolean hasOmittedMembers = true;
  private boolean wasOverlapped;
  private int openedCount;
  private int lastMemberCount;
  private int failedCount;

  UpdatePolicy(RunSpec spec) {
    long windowMillis = spec.getCloseAtMillis() - spec.getStartAtMillis();
    significantCount = SIGNIFICANT_SHARE * spec.roster().getAgentCount();
    finalizesWhenConverged = spec.request().finalizeWhenConverged();
    closingMillis = Math.min(windowMillis / 4, Math.max(MIN_CLOSING_MILLIS, windowMillis / 20));
    lastUpdateMillis = windowMillis;
  }

  /** Records that {@code task} is answered by the roll call of an attempt. */
  void recordStart(RoleTask.Decide task) {
    startMillis = task.millisUntilFinal();
    firstStartMillis = Math.max(firstStartMillis, startMillis);
  }

  /** {@code memberCount} is 0 if the attempt has opened nothing. */
  void recordAttempt(
      RoleTask.Decide task, int memberCount, int iterationCount, boolean endsOverlap) {
    wasOverlapped = endsOverlap;
    endMillis = task.millisUntilFinal();
    durationMillis = Math.max(0, startMillis - endMillis);
    if (memberCount > 0) {
      hasOmittedMembers =
          endsOverlap
              ? task.memberCounts().pendingCount() > 0
              : task.memberCounts().updateCount() > memberCount;
      openedCount++;
      lastMemberCount = memberCount;
      failedCount = 0;
      lastUpdateMillis = task.millisUntilFinal();
      lastUpdateIteration = iterationCount;
    } else {
      retryMillis =
          task.millisUntilFinal()
              - (FIRST_BACKOFF_MILLIS << Math.min(failedCount++, MAX_BACKOFF_SHIFT));
    }
  }

  /**
   * Returns whether the first round of the search should wait for an update. Plans that arrive
   * after a complete one have missed the gate.
   */
  boolean isRequiredAtGate(RoleTask.Decide task) {
    return task.memberCounts().updateCount() > 0
        && hasOmittedMembers
        && openedCount < PROMPT_UPDATE_COUNT
        && (openedCount == 0
            || endMillis - durationMillis >= (1 - MAX_GATE_SHARE) * firstStartMillis)
        && isAwaited();
  }

  /**
   * Returns whether an update is due now or after a backoff.
   *
   * @param discardsSearch whether an update would discard a search that has no result yet
   */
  boolean isRequired(
      RoleTask.Decide task, int iterationCount, boolean isSearchStopped, boolean discardsSearch) {
    int updateCount = task.memberCounts().updateCount();
    // Slow holders delay an update by seconds, even if it awaits no member.
    if (updateCount == 0
        || (boundMillis > 0 && task.millisUntilFinal() <= boundMillis + closingMillis / 4)) {
      return false;
    }
    if (finalizesWhenConverged) {
      return isSearchStopped && openedCount < MAX_CONVERGING_UPDATE_COUNT && isAwaited();
    }
    long nowMillis = task.millisUntilFinal();
    boolean isLast =
        nowMillis <= boundMillis + durationMillis + closingMillis / (discardsSearch ? 2 : 1)
            && boundMillis + durationMillis + closingMillis < lastUpdateMillis;
    boolean isSignificant =
        updateCount >= significantCount
            && (isSearchStopped
                || (!discardsSearch
                    && iterationCount - lastUpdateIteration >= MIN_SEARCH_ITERATION_COUNT));
    boolean isSpaced = openedCount < PROMPT_UPDATE_COUNT || nowMillis <= lastUpdateMillis / 2;
    boolean hasSearched =
        wasOverlapped || nowMillis <= endMillis - SEARCH_TIME_FACTOR * durationMillis;
    return isSearchStopped
        ? isLast || isSignificant || isSpaced
        : hasSearched && (isLast || isSignificant);
  }

  /** Returns whether far more homes wait than the last update has had. */
  boolean outweighsLastUpdate(RoleTask.Decide task) {
    return task.memberCounts().updateCount() >= OUTWEIGHING_FACTOR * lastMemberCount;
  }

  /** Makes the last update earlier by the time that the last bound needs. */
  void setBoundMillis(long millis) {
    boundMillis = millis;
  }

  boolean isBackingOff(RoleTask.Decide task) {
    return task.millisUntilFinal() > retryMillis;
  }

  boolean hasFailed() {
    return failedCount > 0;
  }

  private boolean isAwaited() {
    return failedCount < MAX_AWAITED_ATTEMPTS;
  }
}
