package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Like {@link PublicationGuard}, for the lookaheads of one run's rounds, which {@link
 * DifferenceCounts} do not compare with each other. Immutable.
 *
 * @param sketches the {@link DifferenceCounts#lookaheadSketch} of each zone in each round,
 *     concatenated from the latest round to the oldest
 */
public record LookaheadGuard(int zoneCount, long[] sketches) {
  /** A checkpoint then has about as many words per zone as the zone's total. */
  private static final int MAX_ROUND_COUNT = 16;

  /**
   * Returns whether the lookahead equals an earlier one, or provably differs from each in half of
   * {@code minMovers} homes. Proving all would allow only one change to barely that many long
   * plans.
   */
  public boolean permitsLookahead(OpeningPolicy policy, int zone, DifferenceCounts counts) {
    long[] sketch = counts.lookaheadSketch();
    int minDistance = Math.min(policy.minMovers() / 2, SelectionSketch.MAX_DISTANCE);
    List<long[]> earlier =
        IntStream.range(0, sketches.length / getRoundWidth())
            .mapToObj(round -> SelectionSketch.copySketch(sketches, round * zoneCount + zone))
            .toList();
    return earlier.stream().anyMatch(other -> Arrays.equals(other, sketch))
        || earlier.stream()
            .filter(other -> !Arrays.equals(other, counts.previousLookaheadSketch()))
            .allMatch(other -> SelectionSketch.computeMinDistance(sketch, other) >= minDistance);
  }

  /** Returns the guard after a round with the concatenated {@code zoneSketches}. */
  public LookaheadGuard addRound(long[] zoneSketches) {
    int latestEnd = Math.min(sketches.length, zoneSketches.length);
    if (Arrays.equals(zoneSketches, Arrays.copyOf(sketches, latestEnd))) {
      return this;
    }
    return new LookaheadGuard(
        zoneCount,
        LongStream.concat(Arrays.stream(zoneSketches), Arrays.stream(sketches))
            .limit((long) MAX_ROUND_COUNT * getRoundWidth())
            .toArray());
  }

  /** Returns the earlier rounds' sketches for a root that starts to count at the latest round. */
  public long[] subtractLatestRound() {
    return IntStream.range(getRoundWidth(), sketches.length)
        .mapToLong(index -> sketches[index] - sketches[index % getRoundWidth()])
        .toArray();
  }

  private int getRoundWidth() {
    return zoneCount * SelectionSketch.WIDTH;
  }
}
