package org.treeplan.node.ledgerapi;

import java.util.stream.IntStream;

/**
 * The difference between two totals, as JSON.
 *
 * @param reducedWattHours the energy that left the slots in which the total fell
 * @param addedWattHours the energy that entered the slots in which it rose
 */
public record LoadChange(long reducedWattHours, long addedWattHours) {
  /** Compares the first {@code slotCount} slots. */
  static LoadChange compute(long[] before, long[] after, int slotCount, int slotSeconds) {
    return new LoadChange(
        Math.round(sumExcessWatts(before, after, slotCount) * slotSeconds / 3600),
        Math.round(sumExcessWatts(after, before, slotCount) * slotSeconds / 3600));
  }

  private static double sumExcessWatts(long[] watts, long[] reference, int slotCount) {
    return IntStream.range(0, slotCount)
        .mapToDouble(slot -> (double) Math.max(0, watts[slot] - reference[slot]))
        .sum();
  }
}
