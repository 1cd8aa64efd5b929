package org.treeplan.protocol.token;

import java.util.stream.LongStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.crypto.SplitMix;

/**
 * A dot product modulo 2^64 with fixed odd coefficients, so the checksum of a sum is the sum of the
 * checksums. It detects every error in one word, but no deliberate forgery. Stored tokens depend on
 * the coefficients.
 */
public final class LinearChecksum {
  private static final long[] COEFFICIENTS =
      LongStream.range(0, Aggregate.getWidth(PlanSet.MAX_SLOT_COUNT))
          .map(index -> SplitMix.mix(0, index) | 1)
          .toArray();

  private LinearChecksum() {}

  public static long compute(long[] words) {
    return compute(words, 0, words.length);
  }

  /**
   * Returns the checksum of the words from {@code start} (inclusive) to {@code end} (exclusive).
   */
  public static long compute(long[] words, int start, int end) {
    long checksum = 0;
    for (int index = start; index < end; index++) {
      checksum += COEFFICIENTS[index - start] * words[index];
    }
    return checksum;
  }
}
