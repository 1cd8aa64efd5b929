package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each home is a list of its plans in the totals, and each plan has three slots. */
class CombinationSearchTest {
  private record Home(int agent, List<long[]> plans) implements CombinationSearch.Home {
    @Override
    public int getAgent() {
      return agent;
    }

    @Override
    public long[] projectTerms(int index) {
      long[] weights = new SplittableRandom(index).longs(3, 1, 1 << 20).toArray();
      return plans.stream()
          .mapToLong(
              plan -> IntStream.range(0, 3).mapToLong(slot -> weights[slot] * plan[slot]).sum())
          .map(sum -> Math.floorMod(sum, CombinationSearch.PRIME))
          .toArray();
    }
  }

  /** A total has each home at its default plan plus the given multiple of its own change. */
  private static Optional<int[]> findRemainder(int limit, IntFunction<int[]> multiplesByAgent) {
    List<Home> homes =
        IntStream.range(0, 90)
            .mapToObj(
                agent ->
                    new Home(
                        agent,
                        Arrays.stream(multiplesByAgent.apply(agent))
                            .mapToObj(
                                multiple ->
                                    new long[] {
                                      500 + agent,
                                      300 + multiple * (7L + agent),
                                      100 - multiple * 50L
                                    })
                            .toList()))
            .toList();
    return CombinationSearch.findMinRemainder(homes, limit);
  }

  @Test
  void findsTheHomeThatMissesARevert() {
    assertThat(findRemainder(8, agent -> new int[] {0, 1, agent == 5 ? 1 : 0}).orElseThrow())
        .containsExactly(5);
  }

  /** The last total is half the sum of three earlier ones, less half of the first. */
  @Test
  void findsACombinationOfFiveTotalsWithFractions() {
    IntFunction<int[]> multiples =
        agent ->
            new int[] {
              0,
              agent % 3 == 0 ? 0 : 1,
              agent % 3 == 1 ? 0 : 1,
              agent % 3 == 2 ? 0 : 1,
              agent == 7 ? 0 : 1
            };
    assertThat(findRemainder(8, multiples).orElseThrow()).containsExactly(7);
  }

  @Test
  void findsProportionalChanges() {
    assertThat(findRemainder(8, agent -> new int[] {0, 3, agent < 2 ? 1 : 10}).orElseThrow())
        .containsExactly(0, 1);
  }

  @Test
  void reportsOnlyRemaindersBelowTheLimit() {
    IntFunction<int[]> multiples = agent -> new int[] {0, 1, agent < 8 ? 1 : 0};
    assertThat(findRemainder(8, multiples)).isEmpty();
    assertThat(findRemainder(9, multiples).orElseThrow()).hasSize(8);
  }

  @Test
  void ignoresATotalThatFollowsFromEarlierOnes() {
    assertThat(findRemainder(8, agent -> new int[] {0, agent == 5 ? 1 : 0, 0})).isEmpty();
  }
}
