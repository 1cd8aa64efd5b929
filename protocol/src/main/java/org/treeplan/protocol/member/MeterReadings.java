package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A home's measured mean power in each slot of one delivery day. It stays on the home's host.
 *
 * @param watts {@link #GAP} in a slot without a reading
 */
public record MeterReadings(int[] watts) {
  public static final int GAP = Integer.MIN_VALUE;

  public static MeterReadings createEmpty(int slotCount) {
    int[] watts = new int[slotCount];
    Arrays.fill(watts, GAP);
    return new MeterReadings(watts);
  }

  public boolean hasReading(int slot) {
    return watts[slot] != GAP;
  }

  public int countGaps() {
    return (int) Arrays.stream(watts).filter(value -> value == GAP).count();
  }

  public boolean isEmpty() {
    return countGaps() == watts.length;
  }

  /** Returns the readings, with null in the gaps. */
  public List<@Nullable Integer> listValues() {
    List<@Nullable Integer> values = new ArrayList<>();
    Arrays.stream(watts).forEach(value -> values.add(value == GAP ? null : value));
    return values;
  }

  /** Returns the readings, with the values of {@code others} in the gaps. */
  public int[] fillGaps(int[] others) {
    return IntStream.range(0, watts.length)
        .map(slot -> hasReading(slot) ? watts[slot] : others[slot])
        .toArray();
  }
}
