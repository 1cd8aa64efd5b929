package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;

/** A collector's approval in plain I-EPOS. */
final class ExactSubsetSearch {
  /** The most deltas whose subsets are all compared: a fanout of 12 and the node's own. */
  private static final int BLOCK_SIZE = 13;

  private ExactSubsetSearch() {}

  /** Returns the indexes of the best subset of {@code deltas}, decided block by block. */
  static int[] findSubset(Objective objective, long[] baseTotal, List<long[]> deltas) {
    Function<long[], ApproximateCost> computeCost = ApproximateCost.createFunction(objective);
    IntStream.Builder indexes = IntStream.builder();
    long[] bestTotal = baseTotal;
    ApproximateCost bestCost = computeCost.apply(baseTotal);
    for (int start = 0; start < deltas.size(); start += BLOCK_SIZE) {
      int size = Math.min(BLOCK_SIZE, deltas.size() - start);
      long[] total = bestTotal.clone();
      int bestMask = 0;
      for (int step = 1; step < 1 << size; step++) {
        // In Gray code order, each subset differs from the previous one by one delta.
        int mask = step ^ (step >> 1);
        long[] delta = deltas.get(start + Integer.numberOfTrailingZeros(step));
        int sign = (mask & Integer.lowestOneBit(step)) == 0 ? -1 : 1;
        Arrays.setAll(total, word -> total[word] + sign * delta[word]);
        ApproximateCost value = computeCost.apply(total);
        int order = value.compareTo(bestCost);
        // Changes at equal cost lead off the plateaus of integer data.
        if (order < 0 || (order == 0 && Integer.bitCount(mask) > Integer.bitCount(bestMask))) {
          bestCost = value;
          bestTotal = total.clone();
          bestMask = mask;
        }
      }
      for (; bestMask != 0; bestMask &= bestMask - 1) {
        indexes.add(start + Integer.numberOfTrailingZeros(bestMask));
      }
    }
    return indexes.build().toArray();
  }
}
