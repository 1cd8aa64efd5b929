package org.treeplan.protocol.root;

/** Estimates how many iterations fit before the final entry, from the mean duration of a move. */
final class IterationClock {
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
        : (int) ((double) millisUntilFinal * moveCount / moveMillis);
  }
}
