package org.treeplan.protocol.root;

import java.util.Arrays;

/**
 * Decides in which zones the next move may change only the lookahead. A few homes that change the
 * delivery day would otherwise make the root reject every sum that has them.
 */
final class FixedDayPolicy {
  /** After a rejection, the coordinator forbids changes of the lookahead for one move. */
  private static final int MIN_MOVE_COUNT = 2;

  private static final int MAX_MOVE_COUNT = 32;

  private final int[] remainingCounts;

  /** The length of each zone's last period, or 0 if its day has changed since. */
  private final int[] periodCounts;

  FixedDayPolicy(int zoneCount) {
    remainingCounts = new int[zoneCount];
    periodCounts = new int[zoneCount];
  }

  boolean fixesDay(int zone) {
    return remainingCounts[zone] > 0;
  }

  void recordMove() {
    Arrays.setAll(remainingCounts, zone -> Math.max(0, remainingCounts[zone] - 1));
  }

  /** Records a move that changes the day of {@code zone}. Each rejection doubles the period. */
  void recordChange(int zone, boolean isRejected) {
    periodCounts[zone] =
        isRejected ? Math.min(MAX_MOVE_COUNT, Math.max(MIN_MOVE_COUNT, 2 * periodCounts[zone])) : 0;
    remainingCounts[zone] = periodCounts[zone];
  }
}
