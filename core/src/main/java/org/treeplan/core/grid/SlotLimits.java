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
 * @param otherLoadWatts the load that counts against the limits, but is not that of a home
 * @param estimatedWatts the profiles of the node's homes that its total lacks, less those of the
 *     homes in its total that are connected elsewhere. It counts against the limits too
 */
public record SlotLimits(
    long[] importWatts, long[] exportWatts, long[] otherLoadWatts, long[] estimatedWatts) {
  public static final SlotLimits NONE = new SlotLimits(new long[0], new long[0], new long[0]);

  public SlotLimits(long[] importWatts, long[] exportWatts, long[] otherLoadWatts) {
    this(importWatts, exportWatts, otherLoadWatts, new long[0]);
  }

  public SlotLimits withImportWatts(long[] watts) {
    return new SlotLimits(watts, exportWatts, otherLoadWatts, estimatedWatts);
  }

  public SlotLimits withEstimatedWatts(long[] watts) {
    return new SlotLimits(importWatts, exportWatts, otherLoadWatts, watts);
  }

  public int countValues() {
    return importWatts.length + exportWatts.length + otherLoadWatts.length + estimatedWatts.length;
  }

  SlotLimits dropFirstSlots(int slotCount) {
    UnaryOperator<long[]> drop =
        watts -> Arrays.copyOfRange(watts, Math.min(slotCount, watts.length), watts.length);
    return new SlotLimits(
        drop.apply(importWatts),
        drop.apply(exportWatts),
        drop.apply(otherLoadWatts),
        drop.apply(estimatedWatts));
  }

  static long getValue(long[] watts, int slot, long defaultWatts) {
    return slot < watts.length ? watts[slot] : defaultWatts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SlotLimits limits
        && Arrays.equals(importWatts, limits.importWatts)
        && Arrays.equals(exportWatts, limits.exportWatts)
        && Arrays.equals(otherLoadWatts, limits.otherLoadWatts)
        && Arrays.equals(estimatedWatts, limits.estimatedWatts);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(
        new long[][] {importWatts, exportWatts, otherLoadWatts, estimatedWatts});
  }
}
