package org.treeplan.migration.frozen.host;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * How the setpoints of a plan differ from those of an instruction.
 *
 * @param wattsByDevice by slot, the plan's power minus the instruction's for each deferrable load.
 *     Empty unless both name such loads
 * @param otherSlots the slots in which a setpoint differs that {@code wattsByDevice} omits
 * @param isComplete whether the setpoints of both last as long as their power
 */
public record LoadChanges(List<int[]> wattsByDevice, BitSet otherSlots, boolean isComplete) {
  public static final LoadChanges UNKNOWN = new LoadChanges(List.of(), new BitSet(), false);

  public boolean isKnown() {
    return !wattsByDevice.isEmpty();
  }

  /**
   * Returns the sum over the devices of each one's absolute change in the elapsed slots and in the
   * next day of {@code fixed}.
   */
  public long computeDistanceWatts(FixedLoad fixed) {
    return sumChanges(slot -> slot < fixed.elapsedSlotCount())
        + sumChanges(slot -> slot >= fixed.nextDaySlot().orElse(Integer.MAX_VALUE));
  }

  private long sumChanges(IntPredicate isFixed) {
    return wattsByDevice.stream()
        .mapToLong(
            watts ->
                Math.abs(
                    IntStream.range(0, watts.length)
                        .filter(isFixed)
                        .mapToLong(slot -> watts[slot])
                        .sum()))
        .sum();
  }
}
