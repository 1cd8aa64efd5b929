package org.treeplan.protocol.admission;

import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.run.RunSpec;

/**
 * Keeps a first run at round 0 while plans arrive, for at most half of its window. No round may be
 * worse than the last, and nothing bounds how far those plans raise the optimum
 * (journal/0621-search-delay.md).
 */
final class SearchDelay {
  /** The search can converge before a stream of arrivals shows, so it awaits this much silence. */
  private static final long MAX_SILENCE_MILLIS = 3_000;

  private static final int WINDOW_PER_SILENCE = 50;

  /** So many revisions have a common cause, such as a forecast, which is likely to change again. */
  private static final double COMMON_REVISION_SHARE = 0.1;

  private final long windowMillis;
  private final long firstThirdMillis;
  private boolean isActive;

  /** In milliseconds until the run closes. The first member counts are taken as an arrival. */
  private long lastArrivalMillis = Long.MAX_VALUE;

  SearchDelay(RunSpec spec, boolean isActive) {
    windowMillis = spec.getCloseAtMillis() - spec.getStartAtMillis();
    firstThirdMillis = (spec.request().cutoffMillis() - spec.getStartAtMillis()) / 3;
    this.isActive = isActive;
  }

  void recordMemberCounts(MemberCounts counts, long millisUntilClose, boolean expectsArrivals) {
    if (counts.arrivalCount() > 0 || lastArrivalMillis == Long.MAX_VALUE) {
      lastArrivalMillis = millisUntilClose;
    }
    boolean isSilent =
        lastArrivalMillis - millisUntilClose
            >= Math.min(MAX_SILENCE_MILLIS, windowMillis / WINDOW_PER_SILENCE);
    boolean expectsRevisions =
        counts.revisedDefaultCount() > COMMON_REVISION_SHARE * counts.joinedCount()
            && windowMillis - millisUntilClose < firstThirdMillis;
    isActive &=
        millisUntilClose > windowMillis / 2 && (expectsArrivals || expectsRevisions || !isSilent);
  }

  /** Returns whether the search waits. Once this is false, it stays so. */
  boolean isActive() {
    return isActive;
  }
}
