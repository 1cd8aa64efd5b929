package org.treeplan.protocol.root;

import java.util.ArrayDeque;
import java.util.Deque;
import org.treeplan.protocol.message.MemberCounts;

/**
 * Estimates how many iterations fit before the final entry, from the median duration of the recent
 * moves. One move that a fault has stalled therefore ends no search.
 */
final class IterationClock {
  /** The time of this many moves is left for the last bound and the last commit. */
  private static final int CLOSING_MOVE_COUNT = 5;

  /** The same for moves that await every home, each of which takes as long as the bound. */
  private static final int CLOSING_AWAITED_COUNT = 2;

  /** The last bound can follow a return to the last round, and its round takes two commits. */
  private static final long MAX_CLOSING_MILLIS = 2_000;

  private static final int WINDOW_PER_CLOSING_TIME = 20;

  /** The last bound awaits slow homes for half of this time, and then slow roles in each step. */
  private static final long MAX_SLOW_CLOSING_MILLIS = 12_000;

  private static final int WINDOW_PER_SLOW_CLOSING_TIME = 3;

  private static final int SAMPLE_COUNT = 15;

  /** The median of fewer durations can be that of a single stalled move. */
  private static final int MIN_SAMPLE_COUNT = 2;

  private final Deque<Long> moveMillis = new ArrayDeque<>();
  private final Deque<Long> awaitedMillis = new ArrayDeque<>();
  private final long minClosingMillis;
  private final long maxSlowClosingMillis;
  private long millisUntilFinal;
  private long slowClosingMillis;

  IterationClock(long windowMillis) {
    minClosingMillis = Math.min(MAX_CLOSING_MILLIS, windowMillis / WINDOW_PER_CLOSING_TIME);
    maxSlowClosingMillis =
        Math.min(MAX_SLOW_CLOSING_MILLIS, windowMillis / WINDOW_PER_SLOW_CLOSING_TIME);
  }

  void recordSlowHomes(MemberCounts counts) {
    slowClosingMillis = counts.hasSlowHomes() ? maxSlowClosingMillis : 0;
  }

  /** Returns the time before the close that is kept for the last bound because homes are slow. */
  long getSlowClosingMillis() {
    return slowClosingMillis;
  }

  /** Returns false once an update would take the time of the last bound. */
  boolean hasTimeForUpdate() {
    return millisUntilFinal > slowClosingMillis;
  }

  /** {@code wasAwaited} says whether the move before this decision has awaited every home. */
  void recordDecision(long newMillisUntilFinal, boolean followsMove, boolean wasAwaited) {
    if (followsMove) {
      Deque<Long> samples = wasAwaited ? awaitedMillis : moveMillis;
      samples.addLast(millisUntilFinal - newMillisUntilFinal);
      if (samples.size() > SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
    millisUntilFinal = newMillisUntilFinal;
  }

  int estimateRemainingCount(boolean isAwaited) {
    long[] sorted =
        (isAwaited ? awaitedMillis : moveMillis)
            .stream().mapToLong(Long::longValue).sorted().toArray();
    if (sorted.length < MIN_SAMPLE_COUNT) {
      return hasTimeForUpdate() ? Integer.MAX_VALUE : 0;
    }
    long medianMillis = Math.max(1, sorted[(sorted.length - 1) / 2]);
    long closingCount =
        Math.max(
            isAwaited ? CLOSING_AWAITED_COUNT : CLOSING_MOVE_COUNT,
            Math.max(minClosingMillis, slowClosingMillis) / medianMillis);
    return (int) ((double) millisUntilFinal / medianMillis) - (int) closingCount;
  }
}
