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

  /** Returns whether {@code change} affects this quantity outside the frozen slots. */
  boolean isAffectedBy(long[] change, int frozenSlotCount, RunRequest request) {
    int daySlotCount = request.getDaySlotCount();
    return switch (this) {
      case LOAD -> Arrays.stream(change, frozenSlotCount, change.length).anyMatch(w -> w != 0);
      case ENERGY -> Arrays.stream(change, frozenSlotCount, change.length).sum() != 0;
      case LOOKAHEAD -> {
        if (change.length == daySlotCount) {
          yield false;
        }
        int[] daySlots = request.getHorizon().mapToDaySlots();
        yield IntStream.range(Math.max(daySlotCount, frozenSlotCount), change.length)
            .anyMatch(
                slot ->
                    daySlots[slot] >= frozenSlotCount && change[slot] != change[daySlots[slot]]);
      }
    };
  }
}
