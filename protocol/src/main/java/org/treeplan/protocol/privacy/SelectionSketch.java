package org.treeplan.protocol.privacy;

import java.util.Arrays;

/**
 * A linear sketch of all homes' selections, which proves that two totals differ in many homes.
 *
 * <p>Each home adds one power of two, at a secret position that depends on its load. A home that
 * differs thus adds at most two signed powers of two to the difference of two sketches, and no
 * representation of a number has fewer of those than its non-adjacent form.
 */
public final class SelectionSketch {
  /** The last word is the sum of the whole hashes, which tells whether any home differs. */
  public static final int WIDTH = 9;

  /** The largest useful bound: that of unrelated sketches is about 85. */
  public static final int MAX_DISTANCE = 64;

  private SelectionSketch() {}

  /** Returns the words for a change from the load with {@code hashBefore} to {@code hashAfter}. */
  static long[] encodeChange(long hashBefore, long hashAfter) {
    long[] words = new long[WIDTH];
    addLoad(words, hashBefore, -1);
    addLoad(words, hashAfter, 1);
    return words;
  }

  /** Adds {@code sign} (1 or -1) times the load with the keyed hash {@code loadHash}. */
  public static void addLoad(long[] sketch, long loadHash, int sign) {
    int position = Math.floorMod(loadHash, (WIDTH - 1) * Long.SIZE);
    sketch[position / Long.SIZE] += (long) sign << (position % Long.SIZE);
    sketch[WIDTH - 1] += sign * loadHash;
  }

  /** Returns the sketch at {@code index} of the concatenated {@code sketches}. */
  public static long[] copySketch(long[] sketches, int index) {
    return Arrays.copyOfRange(sketches, index * WIDTH, (index + 1) * WIDTH);
  }

  /** Returns a lower bound on the number of homes whose loads differ between two sketches. */
  public static int computeMinDistance(long[] first, long[] second) {
    int termCount = 0;
    for (int index = 0; index < WIDTH - 1; index++) {
      long word = first[index] - second[index];
      termCount += Long.bitCount(word ^ (3 * word));
    }
    return (termCount + 1) / 2;
  }
}
