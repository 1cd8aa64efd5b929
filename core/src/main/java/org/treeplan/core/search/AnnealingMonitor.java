package org.treeplan.core.search;

import org.treeplan.core.search.SignalPolicy.AnnealingStatus;

/** Decides when an annealing ends, and what follows it. Not thread-safe. */
final class AnnealingMonitor {
  enum Verdict {
    CONTINUE,
    /** Further polls would gain nothing that matters. */
    STOP,

    /** One more sweep, at the mean prices, undoes the distortion of the last sample. */
    RESWEEP,
    /** Another annealing follows, with less noise and comfort. */
    REPEAT,
    /** A descent or a refinement takes over. */
    ABANDON
  }

  /** An annealing ends by its own progress. This is only a limit. */
  static final int MAX_ITERATION_COUNT = 56;

  /** With fewer iterations left, a refinement does better, because it can be compressed. */
  static final int MIN_ITERATION_COUNT = 25;

  /** The iterations that the stages after the cooling need. */
  private static final int CLOSING_ITERATION_COUNT = 12;

  /** It has converged after this many of the smallest corrections in a row without a gain. */
  private static final int MAX_IDLE_COUNT = 4;

  /** A converged annealing with a larger gap is repeated once, and then abandoned. */
  private static final double MAX_FINAL_GAP = 0.004;

  /** Below this gap, a further sweep gains nothing for its 2-4 polls. */
  static final double MIN_RESWEEP_GAP = 0.0022;

  private int idleCount;

  /** Whether the best total is from a descent or a cooling, and so has a high local cost. */
  private boolean hasHotBest;

  /** Notes that an iteration has reached the best cost so far. */
  void recordBest(boolean isHot) {
    hasHotBest = isHot;
  }

  /**
   * Judges an iteration that has led to {@code progress}.
   *
   * @param hasExactBound whether every home has answered the poll of the lower bound
   * @param isLast whether it was the last of {@link #MAX_ITERATION_COUNT}
   */
  Verdict judgeIteration(
      AnnealingStatus status,
      Progress progress,
      boolean hasExactBound,
      boolean isGaining,
      boolean isLast,
      int remainingCount) {
    boolean isCooling = status == AnnealingStatus.COOLING;
    if (status == AnnealingStatus.UNUSABLE
        || (isCooling && remainingCount < CLOSING_ITERATION_COUNT)) {
      return Verdict.ABANDON;
    }
    boolean hasColdBest = !isCooling && !hasHotBest;
    idleCount = status == AnnealingStatus.CONVERGING && !isGaining ? idleCount + 1 : 0;
    boolean meetsLimits = progress.best().meetsLimits();
    // A bound that extrapolates the regret of missing homes can be too high.
    if (hasColdBest
        && meetsLimits
        && (hasExactBound || idleCount > 0)
        && progress.isWithinShare(progress.computeGap(), StopPolicy.OPTIMAL_GAP)) {
      return Verdict.STOP;
    }
    if (idleCount < MAX_IDLE_COUNT && !isLast) {
      return Verdict.CONTINUE;
    }
    if (!meetsLimits) {
      return Verdict.ABANDON;
    }
    double gap = progress.computeGap();
    boolean isRepetition = progress.cycleCount() > 0;
    boolean isAsGoodAsBefore = !isRepetition && gap <= progress.cycleEndGap();
    if ((hasColdBest || isRepetition)
        && (progress.isWithinShare(gap, MAX_FINAL_GAP) || isAsGoodAsBefore)) {
      boolean isFirstEnd = progress.cycleEndGap() == 0 && remainingCount >= MIN_ITERATION_COUNT;
      return isFirstEnd && !progress.isWithinShare(gap, MIN_RESWEEP_GAP)
          ? Verdict.RESWEEP
          : Verdict.STOP;
    }
    return !isRepetition && remainingCount >= MIN_ITERATION_COUNT
        ? Verdict.REPEAT
        : Verdict.ABANDON;
  }
}
