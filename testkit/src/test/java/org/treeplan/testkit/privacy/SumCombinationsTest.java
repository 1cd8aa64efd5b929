package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SumCombinationsTest {
  private static final int MIN_MOVERS = 32;

  @Test
  void acceptsRepeatedSumsAndSumsWithEnoughNewHomes() {
    assertThat(findIsolatedHomes(List.of(createSum(0, 40), createSum(0, 40), createSum(5, 72))))
        .isEmpty();
  }

  @Test
  void combinesSumsThatDifferPairwiseInEnoughHomes() {
    assertThat(findIsolatedHomes(List.of(createSum(0, 40), createSum(40, 80), createSum(0, 81))))
        .contains(Set.of(80));
  }

  @Test
  void isolatesAHomeWhoseTermHasChanged() {
    Map<Integer, Long> revised = createSum(0, 40);
    revised.put(7, -1L);

    assertThat(findIsolatedHomes(List.of(createSum(0, 40), revised))).contains(Set.of(7));
  }

  private static Optional<Set<Integer>> findIsolatedHomes(List<Map<Integer, Long>> sums) {
    return SumCombinations.findIsolatedHomes(sums, MIN_MOVERS, home -> true);
  }

  private static Map<Integer, Long> createSum(int firstHome, int endHome) {
    return IntStream.range(firstHome, endHome)
        .boxed()
        .collect(Collectors.toMap(home -> home, home -> 100L + home));
  }
}
