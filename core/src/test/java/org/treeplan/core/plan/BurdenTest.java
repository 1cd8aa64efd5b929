package org.treeplan.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurdenTest {
  @Test
  void theBurdenIsTheShareOfTheHighestExtraCost() {
    assertThat(computeBurdens(10, 5, 15, 30)).containsExactly(0, 0, 0.25, 1);
    assertThat(computeBurdens(10, 5, 10, 10)).containsOnly(0);
  }

  @Test
  void withEqualCostsEveryChangeOfPowerIsAFullBurden() {
    assertThat(computeBurdens(0, 0, 0, 0)).containsExactly(0, 0, 1, 1);
  }

  @Test
  void aFullyBurdenedAgentRestsWithinAnyThirteenDaysAtAWeightOfOneTenth() {
    assertThat(new SplittableRandom(1).doubles(1000))
        .allMatch(
            phase ->
                IntStream.range(20_000, 20_013)
                    .anyMatch(day -> Burden.isRestDay(0.1, 1, phase, day)));
  }

  @Test
  void theShareOfRestingAgentsIsTheWeightTimesTheBurden() {
    assertThat(
            IntStream.range(0, 1000)
                .filter(agent -> Burden.isRestDay(0.2, 0.5, agent / 1000.0, 20_000)))
        .hasSize(100);
  }

  private static double[] computeBurdens(long... localCosts) {
    var plans = new PlanSet(new int[][] {{1}, {1}, {2}, {3}}, localCosts, 0);
    return IntStream.range(0, localCosts.length)
        .mapToDouble(index -> Burden.computeBurden(plans, index))
        .toArray();
  }
}
