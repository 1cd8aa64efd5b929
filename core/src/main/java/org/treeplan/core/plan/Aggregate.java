package org.treeplan.core.plan;

import java.util.Arrays;
import java.util.List;

/**
 * The layout of the {@code long[]} vectors that are summed over agents. Totals and deltas share it.
 *
 * <pre>
 * | watts of slot 0 .. slotCount - 1 | local cost | squared local cost | moved count |
 * </pre>
 *
 * <p>Both cost words are in millionths. An agent at its standard profile adds zero to the last
 * three words.
 */
public final class Aggregate {
  /** Integer units per unit of local cost. */
  public static final long LOCAL_COST_SCALE = 1_000_000;

  private static final int EXTRA_WORD_COUNT = 3;

  private Aggregate() {}

  public static int getWidth(int slotCount) {
    return slotCount + EXTRA_WORD_COUNT;
  }

  public static int getSlotCount(long[] aggregate) {
    return aggregate.length - EXTRA_WORD_COUNT;
  }

  public static long[] getWatts(long[] aggregate) {
    return Arrays.copyOf(aggregate, getSlotCount(aggregate));
  }

  public static long getPeakWatts(long[] aggregate) {
    return Arrays.stream(aggregate, 0, getSlotCount(aggregate)).max().orElseThrow();
  }

  public static long getLocalCost(long[] aggregate) {
    return aggregate[aggregate.length - 3];
  }

  public static long getSquaredLocalCost(long[] aggregate) {
    return aggregate[aggregate.length - 2];
  }

  public static void addSquaredLocalCost(long[] aggregate, long addend) {
    aggregate[aggregate.length - 2] += addend;
  }

  /** Returns the number of agents that are counted at a plan other than their default plan. */
  public static long getMovedCount(long[] aggregate) {
    return aggregate[aggregate.length - 1];
  }

  /** Adds {@code addend} to {@code sum} in place, modulo 2^64. */
  public static void add(long[] sum, long[] addend) {
    if (sum.length != addend.length) {
      throw new IllegalArgumentException(
          "addend has " + addend.length + " words, expected " + sum.length);
    }
    for (int i = 0; i < sum.length; i++) {
      sum[i] += addend[i];
    }
  }

  /** Returns the sum of one or more vectors, modulo 2^64. */
  public static long[] sum(List<long[]> addends) {
    long[] sum = new long[addends.get(0).length];
    addends.forEach(addend -> add(sum, addend));
    return sum;
  }
}
