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

  private static final int NO_PLAN = PlanChooser.NO_PLAN;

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
        new PlanChooser(new PlanSet(watts, new long[planCount], 0), PEAK, 1)
            .choosePlan(
                new MemberSignal(
                    prices,
                    weights,
                    ChoiceRule.NONE,
                    LocalCostPrices.NONE,
                    new long[0],
                    Curvature.NONE),
                working,
                NO_PLAN,
                seed,
                statistics);

    assertThat(computeMinPrice(prices, watts[choice])).isEqualTo(computeMinPrice(prices, watts));
    long regret = computeMinPrice(weights, watts[working]) - computeMinPrice(weights, watts);
    assertThat(statistics[0] * 1024).isBetween(regret, regret + 1023);
  }

  @Test
  void thresholdDampingAndLocalCostCanOutweighAPriceGain() {
    PlanChooser chooser =
        new PlanChooser(
            new PlanSet(new int[][] {{10, 0}, {0, 10}}, new long[] {0, 100}, 0), PEAK, 1);

    assertThat(choosePlan(chooser, new ChoiceRule(0, 0.1f, 0.01f, 0), 0, 0, NO_PLAN)).isOne();
    assertThat(choosePlan(chooser, new ChoiceRule(0, 10, 0, 0), 0, 0, NO_PLAN)).isZero();
    assertThat(choosePlan(chooser, new ChoiceRule(0, 0, 1, 0), 0, 0, NO_PLAN)).isZero();
    assertThat(choosePlan(chooser, ChoiceRule.NONE, 1, 1, NO_PLAN)).isZero();
  }

  @Test
  void prefersTheDefaultAmongEqualPlansAndNeverMovesWithoutChangingWatts() {
    int[][] watts = {{0, 10}, {10, 0}, {0, 10}, {0, 10}};
    PlanChooser chooser = new PlanChooser(new PlanSet(watts, new long[] {0, 0, 0, 5}, 0), PEAK, 1);
    ChoiceRule rule = new ChoiceRule(0, 0, 0.01f, 0);

    assertThat(choosePlan(chooser, rule, 1, 1, NO_PLAN)).isZero();
    assertThat(choosePlan(chooser, rule, 1, 3, NO_PLAN)).isEqualTo(3);
  }

  @Test
  void leavesTheInheritedPlanOnlyForItsPriceAndReturnsAtNoPrice() {
    int[][] watts = {{10, 0}, {0, 10}, {5, 5}, {0, 10}};
    PlanChooser chooser = new PlanChooser(new PlanSet(watts, new long[4], 0), PEAK, 1);

    assertThat(choosePlan(chooser, new ChoiceRule(0, 0, 0, 9), 0, 0, 0)).isOne();
    assertThat(choosePlan(chooser, new ChoiceRule(0, 0, 0, 11), 0, 0, 0)).isZero();
    assertThat(choosePlan(chooser, new ChoiceRule(0, 0, 0, 11), 0, 0, 1)).isOne();
    assertThat(statistics).as("the regret covers the inherited plan").containsOnly(10);
  }

  @Test
  void choiceNoiseMovesIndifferentMembersOnlyByChangesBelowNoiseOverDamping() {
    int[][] watts = {{1000, 0}, {990, 10}, {0, 1000}};
    PlanChooser chooser = new PlanChooser(new PlanSet(watts, new long[3], 0), PEAK, 1);
    MemberSignal signal =
        new MemberSignal(
            new int[] {1, 1},
            new int[2],
            new ChoiceRule(100, 0, 1, 0),
            LocalCostPrices.NONE,
            new long[0],
            Curvature.NONE);

    assertThat(
            IntStream.range(0, 100)
                .map(seed -> chooser.choosePlan(signal, 0, NO_PLAN, seed, statistics)))
        .containsOnly(0, 1);
  }

  @Test
  void aLogitChoiceFollowsThePricesAndKeepsItsNoiseUntilTheClockAdvances() {
    PlanSet plans = new PlanSet(new int[][] {{30, 0}, {0, 40}}, new long[2], 0);
    // The second plan is cheaper by 20, which is the temperature times the size of 50 W.
    ChoiceRule rule = new ChoiceRule(0, 0, 0, 0, new LogitRule(0.4f, 3, 0), RateRule.NONE);
    ChoiceRule later = new ChoiceRule(0, 0, 0, 0, new LogitRule(0.4f, 3.5f, 0), RateRule.NONE);
    int cheaperCount = 0;
    int changedCount = 0;

    for (int seed = 0; seed < 4000; seed++) {
      PlanChooser chooser = new PlanChooser(plans, PEAK, seed);
      int choice = choosePlan(chooser, rule, 0, 0, NO_PLAN);
      cheaperCount += choice;
      assertThat(choosePlan(chooser, rule, 0, choice, NO_PLAN)).isEqualTo(choice);
      changedCount += choosePlan(chooser, later, 0, choice, NO_PLAN) == choice ? 0 : 1;
    }

    double share = 1 / (1 + Math.exp(-1));
    assertThat(cheaperCount / 4000.0).isBetween(share - 0.02, share + 0.02);
    assertThat(changedCount / 4000.0 / (share * (1 - share))).isBetween(0.9, 1.1);
  }

  /** The first slot costs 2 and the second 1. */
  private int choosePlan(
      PlanChooser chooser,
      ChoiceRule rule,
      float comfortPrice,
      int workingIndex,
      int inheritedIndex) {
    int[] weights = {2 * PlanChooser.REGRET_UNIT, PlanChooser.REGRET_UNIT};
    MemberSignal signal =
        new MemberSignal(
            new int[] {2, 1},
            weights,
            rule,
            new LocalCostPrices(comfortPrice, 0, 0, 0),
            new long[0],
            Curvature.NONE);
    return chooser.choosePlan(signal, workingIndex, inheritedIndex, 1, statistics);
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
