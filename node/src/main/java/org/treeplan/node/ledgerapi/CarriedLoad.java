package org.treeplan.node.ledgerapi;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Finds the load that a day's result has moved past midnight, from the published totals. */
final class CarriedLoad {
  private CarriedLoad() {}

  /**
   * Returns the moved watts in each slot of the lookahead.
   *
   * <p>A plan that ends at midnight may be extended with its own morning, so the lookahead repeats
   * that plan's move although no load moves there. The totals do not separate the two kinds of
   * plan. A move conserves energy, so the energy that the horizon has gained determines the
   * repeated share of the morning's move.
   *
   * @param movedWatts the result minus round 0, over the day and its lookahead
   * @param daySlots for each slot of {@code movedWatts}, the day's slot at the same local time
   * @param repeatsMorning whether short plans are extended with their own morning
   */
  static long[] computeWatts(
      long[] movedWatts, int[] daySlots, int daySlotCount, boolean repeatsMorning) {
    long morningWatts =
        Arrays.stream(daySlots).skip(daySlotCount).mapToLong(slot -> movedWatts[slot]).sum();
    double repeatedShare =
        repeatsMorning && morningWatts != 0
            ? Math.max(0, Math.min(1, (double) Arrays.stream(movedWatts).sum() / morningWatts))
            : 0;
    return IntStream.range(daySlotCount, movedWatts.length)
        .mapToLong(
            slot -> movedWatts[slot] - Math.round(repeatedShare * movedWatts[daySlots[slot]]))
        .toArray();
  }

  /**
   * Returns the part of {@code carriedWatts} that is still planned. Load that homes have cancelled
   * since, {@code cancelledWatts}, is taken to be moved load first.
   */
  static long subtractCancelledWatts(long carriedWatts, long cancelledWatts) {
    return carriedWatts - Math.max(0, Math.min(carriedWatts, cancelledWatts));
  }
}
