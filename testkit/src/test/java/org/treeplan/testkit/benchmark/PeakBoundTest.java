package org.treeplan.testkit.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeakBoundTest {
  @Test
  void reachesTheOptimumOfTheLinearRelaxation() {
    int[][] fixedLoad = {{300, 100, 0}};
    int[][] shiftableLoad = {{1000, 0, 0}, {0, 1000, 0}};

    assertThat(PeakBound.computeBound(List.of(fixedLoad, shiftableLoad)))
        .isCloseTo(700, within(0.01));
  }

  @Test
  void neverExceedsTheExhaustiveOptimum() {
    Random random = new Random(1);
    for (int trial = 0; trial < 50; trial++) {
      List<int[][]> watts = new ArrayList<>();
      for (int agent = 0; agent < 5; agent++) {
        watts.add(
            Stream.generate(() -> random.ints(4, -500, 1000).toArray())
                .limit(3)
                .toArray(int[][]::new));
      }

      assertThat(PeakBound.computeBound(watts))
          .isLessThanOrEqualTo(findMinPeak(watts, new int[4]) + 1e-6);
    }
  }

  @Test
  void countsEveryAgentOfAWorkloadWhosePricesComeFromASample() {
    List<int[][]> watts = new ArrayList<>();
    watts.addAll(Collections.nCopies(30_000, new int[][] {{300, 100, 0}}));
    watts.addAll(Collections.nCopies(30_000, new int[][] {{1000, 0, 0}, {0, 1000, 0}}));

    assertThat(PeakBound.computeBound(watts)).isBetween(30_000 * 699.9, 30_000 * 700.0001);
  }

  private static int findMinPeak(List<int[][]> watts, int[] total) {
    if (watts.isEmpty()) {
      return Arrays.stream(total).max().orElseThrow();
    }
    return Arrays.stream(watts.get(0))
        .map(
            plan ->
                IntStream.range(0, total.length).map(slot -> total[slot] + plan[slot]).toArray())
        .mapToInt(sum -> findMinPeak(watts.subList(1, watts.size()), sum))
        .min()
        .orElseThrow();
  }
}
