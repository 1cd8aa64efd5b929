package org.treeplan.core.plan;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * The layout of the {@code long[]} vectors that are summed over agents. Totals and deltas share it.
 *
 * <pre>
 * | watts of slot 0 .. slotCount - 1 | local cost | square | coarse square : 40, moved count : 24 |
 * </pre>
 *
 * <p>The local cost and its square are in millionths. An agent at its standard profile adds zero to
 * the last three words.
 *
 * <p>The sum of the squares needs 81 bits, and masked words cannot carry into each other. Its word
 * holds it modulo 2^64. The coarse squares, each rounded to a multiple of 2^42, add up to an
 * estimate that determines the remaining bits. See journal/0125-sum-of-squares.md.
 */
public final class Aggregate {
  /** Integer units per unit of local cost. */
  public static final long LOCAL_COST_SCALE = 1_000_000;

  /** The largest roster whose sums fit this layout at the limits of {@link PlanSet}. */
  public static final int MAX_AGENT_COUNT = 2_000_000;

  private static final int EXTRA_WORD_COUNT = 3;
  private static final int MOVED_COUNT_BITS = 24;
  private static final int COARSE_SQUARE_SHIFT = 42;

  /**
   * The center of the range of the sum of squares minus its estimate, -2^62 to 3 * 2^62. That
   * covers the rounding errors, plus up to 2^63 in a total that was stored without coarse squares.
   */
  private static final long RESIDUAL_CENTER = 1L << 62;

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

  public static BigInteger getExactSquaredLocalCost(long[] aggregate) {
    return BigInteger.valueOf(computeSquareCarry(aggregate))
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(aggregate[aggregate.length - 2]));
  }

  /** Returns {@link #getExactSquaredLocalCost} in floating point. */
  public static double getSquaredLocalCost(long[] aggregate) {
    return 0x1p64 * computeSquareCarry(aggregate) + aggregate[aggregate.length - 2];
  }

  /** Adds {@code sign} (1 or -1) times one plan to the aggregate at the start of {@code words}. */
  public static void addPlan(long[] words, int[] watts, long localCost, boolean isMoved, int sign) {
    for (int slot = 0; slot < watts.length; slot++) {
      words[slot] += (long) sign * watts[slot];
    }
    words[watts.length] += sign * localCost;
    addSquare(words, watts.length, computeSquare(localCost), sign);
    words[watts.length + 2] += isMoved ? sign : 0;
  }

  /** Returns the square in millionths. Stored totals depend on this exact rounding. */
  static long computeSquare(long localCost) {
    double cost = (double) localCost;
    return Math.round(cost * cost / LOCAL_COST_SCALE);
  }

  /** Adds {@code sign} (1 or -1) times a non-negative {@code square}. */
  public static void addSquaredLocalCost(long[] aggregate, long square, int sign) {
    addSquare(aggregate, getSlotCount(aggregate), square, sign);
  }

  /** Like {@link #addSquaredLocalCost}, for an aggregate at the start of {@code words}. */
  static void addSquare(long[] words, int slotCount, long square, int sign) {
    long coarseSquare = (square + (1L << (COARSE_SQUARE_SHIFT - 1))) >> COARSE_SQUARE_SHIFT;
    words[slotCount + 1] += sign * square;
    words[slotCount + 2] += sign * (coarseSquare << MOVED_COUNT_BITS);
  }

  /** Returns the sum of the squares minus its signed word, divided by 2^64. */
  private static long computeSquareCarry(long[] aggregate) {
    long word = aggregate[aggregate.length - 2];
    long coarseSum =
        (aggregate[aggregate.length - 1] - getMovedCount(aggregate)) >> MOVED_COUNT_BITS;
    long coarseCenter = coarseSum + (RESIDUAL_CENTER >> COARSE_SQUARE_SHIFT);
    long offset = word - (coarseCenter << COARSE_SQUARE_SHIFT);
    return (coarseCenter + (offset >> COARSE_SQUARE_SHIFT) - (word >> COARSE_SQUARE_SHIFT))
        >> (Long.SIZE - COARSE_SQUARE_SHIFT);
  }

  /** Returns the number of agents that are counted at a plan other than their default plan. */
  public static long getMovedCount(long[] aggregate) {
    int shift = Long.SIZE - MOVED_COUNT_BITS;
    return (aggregate[aggregate.length - 1] << shift) >> shift;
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
