package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.protocol.run.RunRequest;

/**
 * What an observer computes from a sum of changes. The homes for which it is zero drop out, so each
 * quantity needs {@code min_movers} other homes by itself.
 */
enum Quantity {
  /** The value of each slot. */
  LOAD,
  /** The sum over all slots. Shifting a load leaves it unchanged. */
  ENERGY,
  /** The slots after midnight, less the morning with which a run extends a short plan. */
  LOOKAHEAD;

  /**
   * Returns a linear checksum of this quantity of {@code change} outside the frozen slots. It is 0
   * if the quantity is.
   */
  long computeChecksum(long[] change, int frozenSlotCount, RunRequest request) {
    long[] unfrozen = change.clone();
    Arrays.fill(unfrozen, 0, frozenSlotCount, 0);
    int daySlotCount = request.getDaySlotCount();
    return switch (this) {
      case LOAD -> ReplyTruth.computeChecksum(unfrozen, unfrozen.length);
      case ENERGY -> Arrays.stream(unfrozen).sum();
      case LOOKAHEAD -> {
        int[] daySlots =
            change.length > daySlotCount ? request.getHorizon().mapToDaySlots() : new int[0];
        long[] remainder =
            IntStream.range(daySlotCount, change.length)
                .filter(slot -> daySlots[slot] >= frozenSlotCount)
                .mapToLong(slot -> unfrozen[slot] - unfrozen[daySlots[slot]])
                .toArray();
        yield ReplyTruth.computeChecksum(remainder, remainder.length);
      }
    };
  }
}
