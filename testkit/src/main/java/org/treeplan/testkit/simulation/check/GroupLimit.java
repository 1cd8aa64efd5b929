package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.core.cost.Objective;

/** The permitted range per slot of the total of the agents that {@code includesAgent} selects. */
public record GroupLimit(IntPredicate includesAgent, long[] lowerWatts, long[] upperWatts) {
  /** The magnitude of an absent limit. */
  public static final long UNLIMITED_WATTS = Objective.MAX_CURVE_VALUE;

  /** Limits the slots from {@code firstSlot} to {@code endSlot}, exclusive, to {@code watts}. */
  public static GroupLimit createCap(
      IntPredicate includesAgent, int slotCount, int firstSlot, int endSlot, long watts) {
    long[] lowerWatts = new long[slotCount];
    long[] upperWatts = new long[slotCount];
    Arrays.fill(lowerWatts, -UNLIMITED_WATTS);
    Arrays.fill(upperWatts, UNLIMITED_WATTS);
    Arrays.fill(upperWatts, firstSlot, endSlot, watts);
    return new GroupLimit(includesAgent, lowerWatts, upperWatts);
  }

  /** Moves each limit inward by {@code share} of its magnitude. */
  GroupLimit tighten(double share) {
    return new GroupLimit(
        includesAgent,
        Arrays.stream(lowerWatts).map(watts -> watts + (long) (share * Math.abs(watts))).toArray(),
        Arrays.stream(upperWatts).map(watts -> watts - (long) (share * Math.abs(watts))).toArray());
  }

  long computeShortfallWatts(int slot, long totalWatts) {
    return Math.max(0, Math.max(totalWatts - upperWatts[slot], lowerWatts[slot] - totalWatts));
  }

  /** Returns the distance of each slot of {@code total} from its range. */
  public LongStream streamShortfalls(long[] total) {
    return IntStream.range(0, upperWatts.length)
        .mapToLong(slot -> computeShortfallWatts(slot, total[slot]));
  }
}
