package org.treeplan.protocol.root;

/** Estimates how many iterations fit before the final entry, from the mean duration of a move. */
final class IterationClock {
  /** The time of this many moves is left for the last bound and the last commit. */
  private static final int CLOSING_MOVE_COUNT = 5;

  private long millisUntilFinal;
  private long moveMillis;
  private int moveCount;

  void recordDecision(long newMillisUntilFinal, boolean followsMove) {
    if (followsMove) {
      moveMillis += millisUntilFinal - newMillisUntilFinal;
      moveCount++;
    }
    millisUntilFinal = newMillisUntilFinal;
  }

  int estimateRemainingCount() {
    return moveMillis <= 0
        ? Integer.MAX_VALUE
        : (int) ((double) millisUntilFinal * moveCount / moveMillis) - CLOSING_MOVE_COUNT;
  }
}
