package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;

class ExactSubsetSearchTest {
  private static final Objective DISTANCE_FROM_ZERO = Objective.of("target", 0);

  @Test
  void findsASubsetOfWhichNoSingleDeltaOrPairImproves() {
    assertThat(findSubset(1, LongStream.of(100, 7000, -40, -61))).containsExactly(0, 2, 3);
    assertThat(findSubset(1, LongStream.of(100, -40))).isEmpty();
  }

  @Test
  void decidesALargeFanoutInBlocks() {
    assertThat(findSubset(30, LongStream.generate(() -> -1).limit(70))).hasSize(30);
  }

  private static int[] findSubset(long totalWatts, LongStream deltaWatts) {
    return ExactSubsetSearch.findSubset(
        DISTANCE_FROM_ZERO,
        new long[] {totalWatts, 0, 0, 0},
        deltaWatts.mapToObj(watts -> new long[] {watts, 0, 0, 0}).toList());
  }
}
