package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.List;

/**
 * Compares a total's {@code sketch} with every sum and difference of the {@code revealed} ones.
 * Homes answer prices the same way in each run, so such a combination can predict a total but for
 * an absent home. Round 0 has the sketch 0, and is therefore included with any coefficient.
 *
 * @param previousSketch see {@link PublicationGuard#permitsSketch}
 */
record SketchCombinations(
    List<long[]> revealed, long[] sketch, long[] previousSketch, int minDistance) {
  /** Gives 6,561 combinations. */
  static final int MAX_SKETCH_COUNT = 8;

  /** Returns whether each combination equals {@code sketch}, or is {@code minDistance} from it. */
  boolean areDistant() {
    return areDistant(new long[SelectionSketch.WIDTH], 0);
  }

  private boolean areDistant(long[] sum, int firstIndex) {
    if (SelectionSketch.computeMinDistance(sketch, sum) < minDistance
        && !Arrays.equals(sum, sketch)
        && !Arrays.equals(sum, previousSketch)) {
      return false;
    }
    long[] next = new long[sum.length];
    for (int index = firstIndex; index < revealed.size(); index++) {
      for (int sign = -1; sign <= 1; sign += 2) {
        for (int word = 0; word < next.length; word++) {
          next[word] = sum[word] + sign * revealed.get(index)[word];
        }
        if (!areDistant(next, index + 1)) {
          return false;
        }
      }
    }
    return true;
  }
}
