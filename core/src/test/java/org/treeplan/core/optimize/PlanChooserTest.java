package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;

class PlanChooserTest {
  private static final SearchSettings PEAK = SearchSettings.create(Objective.of("peak"));

  private final long[] statistics = new long[PlanChooser.STATISTIC_COUNT];

  /** The ranges include plan sets on both sides of every limit of the cache. */
  @Property(tries = 500, seed = "1")
  void undampedChoiceIsTheCheapestPlanAndRegretIsRoundedUp(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 24) int planCount,
      @ForAll @IntRange(min = 1, max = 96) int slotCount,
      @ForAll @IntRange(max = 29) int bitCount) {
    Random random = new Random(seed);
    int[][] watts =
        Stream.generate(() -> random.ints(slotCount, -(1 << bitCount), 1 << bitCount).toArray())
            .limit(planCount)
            .toArray(int[][]::new);
    int[] prices = random.ints(slotCount, -(1 << 20), 1 << 20).toArray();
    int[] weights = random.ints(slotCount, 0, 10_000).toArray();
    int working = random.nextInt(planCount);

    int choice =
        new PlanChooser(new PlanSet(watts, new long[planCount], 0), PEAK)
            .choosePlan(
                new MemberSignal(prices, 0, 0, 0, weights, 0, new long[0], 0),
                working,
                seed,
                statistics);

    assertThat(computeMinPrice(prices, watts[choice])).isEqualTo(computeMinPrice(prices, watts));
    long regret = computeMinPrice(weights, watts[working]) - computeMinPrice(weights, watts);
    assertThat(statistics[0] * 1024).isBetween(regret, regret + 1023);
  }

  @Test
  void dampingAndLocalCostCanOutweighAPriceGain() {
    PlanChooser chooser =
        new PlanChooser(new PlanSet(new int[][] {{10, 0}, {0, 10}}, new long[] {0, 100}, 0), PEAK);
    int[] prices = {2, 1};
    assertThat(
            chooser.choosePlan(
                new MemberSignal(prices, 0.1f, 0, 0, new int[0], 0, new long[0], 0),
                0,
                1,
                statistics))
        .isOne();
    assertThat(
            chooser.choosePlan(
                new MemberSignal(prices, 10, 0, 0, new int[0], 0, new long[0], 0),
                0,
                1,
                statistics))
        .isZero();
    assertThat(
            chooser.choosePlan(
                new MemberSignal(prices, 0, 0, 1, new int[0], 0, new long[0], 0), 1, 1, statistics))
        .isZero();
    assertThat(statistics).containsOnly(0);
  }

  @Test
  void prefersTheDefaultAmongEqualPlansAndNeverMovesWithoutChangingWatts() {
    int[][] watts = {{0, 10}, {10, 0}, {0, 10}, {0, 10}};
    PlanChooser chooser = new PlanChooser(new PlanSet(watts, new long[] {0, 0, 0, 5}, 0), PEAK);
    MemberSignal signal =
        new MemberSignal(new int[] {2, 1}, 0.1f, 0, 1, new int[0], 0, new long[0], 0);
    assertThat(chooser.choosePlan(signal, 1, 1, statistics)).isZero();
    assertThat(chooser.choosePlan(signal, 3, 1, statistics)).isEqualTo(3);
  }

  @Test
  void choiceNoiseMovesIndifferentMembersOnlyByChangesBelowNoiseOverDamping() {
    int[][] watts = {{1000, 0}, {990, 10}, {0, 1000}};
    PlanChooser chooser = new PlanChooser(new PlanSet(watts, new long[3], 0), PEAK);
    MemberSignal signal =
        new MemberSignal(new int[] {1, 1}, 0, 1, 0, new int[0], 0, new long[0], 100);
    assertThat(IntStream.range(0, 100).map(seed -> chooser.choosePlan(signal, 0, seed, statistics)))
        .containsOnly(0, 1);
  }

  private static long computeMinPrice(int[] prices, int[]... plans) {
    return Arrays.stream(plans)
        .mapToLong(
            plan ->
                IntStream.range(0, plan.length)
                    .mapToLong(slot -> (long) prices[slot] * plan[slot])
                    .sum())
        .min()
        .orElseThrow();
  }
}
