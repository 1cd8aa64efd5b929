package org.treeplan.core.grid;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What varies by slot at one node. Each array starts at the run's first slot, and is empty if the
 * node has no such curve. Immutable.
 *
 * @param importWatts replaces the node's import limit
 * @param exportWatts replaces the node's export limit
 * @param otherLoadWatts the load that counts against the limits, but is not in the node's total
 */
public record SlotLimits(long[] importWatts, long[] exportWatts, long[] otherLoadWatts) {
  public static final SlotLimits NONE = new SlotLimits(new long[0], new long[0], new long[0]);

  /** Returns these limits with {@code watts} added to the other load. */
  public SlotLimits addOtherLoad(long[] watts) {
    long[] sum = new long[Math.max(watts.length, otherLoadWatts.length)];
    Arrays.setAll(sum, slot -> getValue(watts, slot, 0) + getValue(otherLoadWatts, slot, 0));
    return new SlotLimits(importWatts, exportWatts, sum);
  }

  SlotLimits dropFirstSlots(int slotCount) {
    UnaryOperator<long[]> drop =
        watts -> Arrays.copyOfRange(watts, Math.min(slotCount, watts.length), watts.length);
    return new SlotLimits(
        drop.apply(importWatts), drop.apply(exportWatts), drop.apply(otherLoadWatts));
  }

  static long getValue(long[] watts, int slot, long defaultWatts) {
    return slot < watts.length ? watts[slot] : defaultWatts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SlotLimits limits
        && Arrays.equals(importWatts, limits.importWatts)
        && Arrays.equals(exportWatts, limits.exportWatts)
        && Arrays.equals(otherLoadWatts, limits.otherLoadWatts);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(new long[][] {importWatts, exportWatts, otherLoadWatts});
  }
}
