package org.treeplan.migration.frozen.ledger;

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

  private SelectionSketch() {}

  /** Returns the sketch at {@code index} of the concatenated {@code sketches}. */
  public static long[] copySketch(long[] sketches, int index) {
    return Arrays.copyOfRange(sketches, index * WIDTH, (index + 1) * WIDTH);
  }
}
