package org.treeplan.protocol.admission;

import java.util.OptionalLong;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.run.RunSpec;

/**
 * Keeps a first run at round 0 while plans arrive, for at most half of its window. No round may be
 * worse than the last, and nothing bounds how far those plans raise the optimum
 * (journal/0621-search-delay.md).
 */
final class SearchDelay {
  /**
   * A small roster converges within a second, long before a stream of revisions shows. So the
   * search waits for an eighth of the window, up to this time, even if nothing arrives.
   */
  private static final long MAX_INITIAL_WAIT_MILLIS = 40_000;

  private static final int WINDOW_PER_INITIAL_WAIT = 8;

  /** The search awaits this much silence after each arrival. */
  private static final long MAX_SILENCE_MILLIS = 3_000;

  private static final int WINDOW_PER_SILENCE = 50;

  /** So many revisions have a common cause, such as a forecast, which is likely to change again. */
  private static final double COMMON_REVISION_SHARE = 0.1;

  private final long windowMillis;
  private final long firstThirdMillis;
  private final long initialWaitMillis;
  private final boolean isTakenOver;
  private final int minMovers;
  private boolean isActive;

  /** The maximum so far, because a batch of exposed sites resets the count during the delay. */
  private int revisedCount;

  /** In milliseconds until the run closes. */
  private long lastArrivalMillis = Long.MAX_VALUE;

  /** In milliseconds until the run closes; empty before the first member counts. */
  private OptionalLong waitEndMillis = OptionalLong.empty();

  /** {@code isTakenOver} tells whether an earlier root has committed round 0. */
  SearchDelay(RunSpec spec, boolean isActive, boolean isTakenOver) {
    this.isTakenOver = isTakenOver;
    windowMillis = spec.getCloseAtMillis() - spec.getStartAtMillis();
    firstThirdMillis = (spec.request().cutoffMillis() - spec.getStartAtMillis()) / 3;
    initialWaitMillis = Math.min(MAX_INITIAL_WAIT_MILLIS, windowMillis / WINDOW_PER_INITIAL_WAIT);
    minMovers = spec.request().tree().minMovers();
    this.isActive = isActive;
  }

  void recordMemberCounts(MemberCounts counts, long millisUntilClose, boolean expectsArrivals) {
    long endMillis = waitEndMillis.orElseGet(() -> computeInitialWaitEnd(millisUntilClose));
    if (counts.arrivalCount() > 0 || waitEndMillis.isEmpty()) {
      endMillis =
          Math.min(
              endMillis,
              millisUntilClose - Math.min(MAX_SILENCE_MILLIS, windowMillis / WINDOW_PER_SILENCE));
    }
    waitEndMillis = OptionalLong.of(endMillis);
    boolean isSilent = millisUntilClose <= endMillis;
    if (counts.arrivalCount() > 0) {
      lastArrivalMillis = millisUntilClose;
    }
    revisedCount = Math.max(revisedCount, counts.revisedDefaultCount());
    // Fewer homes can revise in bursts too, so each burst is followed by the initial wait again.
    boolean followsBurst =
        revisedCount >= minMovers && millisUntilClose > lastArrivalMillis - initialWaitMillis;
    boolean expectsRevisions =
        (followsBurst || revisedCount > COMMON_REVISION_SHARE * counts.joinedCount())
            && windowMillis - millisUntilClose < firstThirdMillis;
    isActive &=
        millisUntilClose > windowMillis / 2 && (expectsArrivals || expectsRevisions || !isSilent);
  }

  /**
   * A new root does not know the time of round 0, so it counts from the start if that has passed.
   */
  private long computeInitialWaitEnd(long millisUntilClose) {
    if (!isTakenOver) {
      return millisUntilClose - initialWaitMillis;
    }
    return millisUntilClose > windowMillis ? millisUntilClose : windowMillis - initialWaitMillis;
  }

  /** Returns whether the search waits. Once this is false, it stays so. */
  boolean isActive() {
    return isActive;
  }
}
