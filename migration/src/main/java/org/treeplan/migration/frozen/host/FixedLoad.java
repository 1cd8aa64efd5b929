package org.treeplan.migration.frozen.host;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The slots of a home's instruction that no later instruction may change.
 *
 * @param watts the instruction, from the start of its delivery day
 * @param elapsedSlotCount the slots before this index are fixed
 * @param nextDaySlot present if the next day is final: the slots from this index on are fixed
 */
public record FixedLoad(int[] watts, int elapsedSlotCount, Optional<Integer> nextDaySlot) {
  public static final FixedLoad NONE = new FixedLoad(new int[0], 0, Optional.empty());

  public boolean isFixed(int slot) {
    return slot < watts.length && (slot < elapsedSlotCount || slot >= nextDaySlot.orElse(slot + 1));
  }

  /** Returns the sum of the absolute differences between {@code plan} and the fixed slots. */
  public long computeDistanceWatts(int[] plan) {
    return IntStream.range(0, Math.min(watts.length, plan.length))
        .filter(this::isFixed)
        .mapToLong(slot -> Math.abs(plan[slot] - watts[slot]))
        .sum();
  }

  /** Returns whether {@code plan} has every fixed slot of the next day, with the same value. */
  public boolean hasSameNextDay(int[] plan) {
    return IntStream.range(nextDaySlot.orElse(watts.length), watts.length)
        .allMatch(slot -> slot < plan.length && plan[slot] == watts[slot]);
  }

  /** Returns {@code plan} cropped or extended to the fixed slots of the next day, if any. */
  public int[] fitLength(int[] plan) {
    int[] fitted = (nextDaySlot.isPresent() ? watts : plan).clone();
    System.arraycopy(plan, 0, fitted, 0, Math.min(plan.length, fitted.length));
    return fitted;
  }

  /** Like {@link #fitLength}, but also overwrites the fixed slots. */
  public int[] overwriteSlots(int[] plan) {
    int[] result = fitLength(plan);
    Arrays.setAll(result, slot -> isFixed(slot) ? watts[slot] : result[slot]);
    return result;
  }
}
