package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.optimize.SearchSettings.Method;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;

class ObjectiveSearchTest {
  private static final int SLOT_COUNT = 8;
  private static final Objective VARIANCE = Objective.of("variance");

  /** 360 homes of 1 kW can reach this total exactly. */
  private static final long[] RAMP =
      LongStream.rangeClosed(1, SLOT_COUNT).map(step -> 10_000 * step).toArray();

  private static final List<PlanSet> HOMES = Collections.nCopies(360, createHome(Optional.empty()));

  @ParameterizedTest
  @ValueSource(strings = {"target", "rss", "rss-unit-length", "rss-min-max", "xcorr"})
  void followsTheShapeOfTheTarget(String name) {
    for (Method method : List.of(Method.PRIVATE, Method.CLASSIC)) {
      long[] total = solvePlans(HOMES, Objective.of(name, RAMP), method).getCommittedTotal();
      assertThat(Objective.of("xcorr", RAMP).computeGlobalCost(Aggregate.getWatts(total)))
          .as("%s", method)
          .isLessThan(-0.99);
    }
  }

  @ParameterizedTest
  @EnumSource
  void fillsTheCheapestSlotsWithinTheLimits(Method method) {
    Objective objective =
        Objective.of("price", RAMP)
            .withLimits(new Limits(repeatWatts(10_000), repeatWatts(80_000)));
    long[] total = solvePlans(HOMES, objective, method).getCommittedTotal();
    long[] optimum = {80_000, 80_000, 80_000, 80_000, 10_000, 10_000, 10_000, 10_000};

    assertThat(objective.limits().findViolations(total)).isEmpty();
    assertThat(objective.computeGlobalCost(Aggregate.getWatts(total)))
        .isLessThan(1.1 * objective.computeGlobalCost(optimum));
  }

  @ParameterizedTest
  @EnumSource
  void minimizesTheViolationOfInfeasibleLimits(Method method) {
    Limits limits = new Limits(new long[0], repeatWatts(40_000));
    long[] total =
        solvePlans(HOMES, Objective.of("peak").withLimits(limits), method).getCommittedTotal();
    assertThat(limits.computeViolationWatts(total)).isEqualTo(360_000 - SLOT_COUNT * 40_000);
  }

  @ParameterizedTest
  @EnumSource
  void weightsImproveTheWeightedSumOfTheUnweightedResult(Method method) {
    long[] unweighted = solvePlans(HOMES, VARIANCE, method).getCommittedTotal();
    for (Weights weights :
        List.of(new Weights(0, 0.99, 1000, 360), new Weights(0.995, 0, 1000, 360))) {
      Objective objective = VARIANCE.withWeights(weights);
      assertThat(objective.computeCost(solvePlans(HOMES, objective, method).getCommittedTotal()))
          .as("%s", weights)
          .isLessThan(objective.computeCost(unweighted));
    }
  }

  @ParameterizedTest
  @EnumSource
  void homesWithABetaOfOneKeepTheirCheapestPlan(Method method) {
    List<PlanSet> homes = new ArrayList<>(Collections.nCopies(100, createHome(Optional.of(1.0))));
    homes.addAll(HOMES);
    SearchModel model = solvePlans(homes, VARIANCE, method);
    assertThat(Arrays.copyOf(model.getCommittedSelections(), 100)).containsOnly(0);
    assertThat(model.getCommittedTotal()[0]).isEqualTo(100_000);
  }

  @ParameterizedTest
  @EnumSource
  void homesWithABetaOfOneYieldNeitherToALargeCostNorToALimit(Method method) {
    List<PlanSet> homes = new ArrayList<>(Collections.nCopies(100, createHome(Optional.of(1.0))));
    homes.addAll(HOMES);
    Objective objective =
        Objective.of("target", RAMP)
            .withWeights(new Weights(0, 0, 0.01, homes.size()))
            .withLimits(new Limits(new long[0], repeatWatts(90_000)));

    SearchModel model = solvePlans(homes, objective, method);

    assertThat(Arrays.copyOf(model.getCommittedSelections(), 100)).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5})
  void aLimitPrecedesWeightsThatAddUpToOne(double alpha) {
    Limits limits = new Limits(new long[0], repeatWatts(200_000));
    Objective objective =
        Objective.of("peak")
            .withWeights(new Weights(alpha, 1 - alpha, 1000, HOMES.size()))
            .withLimits(limits);

    long[] total = solvePlans(HOMES, objective, Method.PRIVATE).getCommittedTotal();

    assertThat(limits.findViolations(total)).isEmpty();
    // The cheapest selection within the limit moves 160 homes at a local cost of 1 each.
    assertThat(Aggregate.getLocalCost(total)).isLessThan(2 * 160 * Aggregate.LOCAL_COST_SCALE);
  }

  @Test
  void reshufflingLeavesTheLocalMinimumOfClassic() {
    Random random = new Random(1);
    Supplier<int[]> gaussianPlans =
        () -> IntStream.generate(() -> (int) (1000 * random.nextGaussian())).limit(50).toArray();
    List<PlanSet> agents =
        Stream.generate(
                () ->
                    new PlanSet(
                        Stream.generate(gaussianPlans).limit(16).toArray(int[][]::new),
                        new long[16],
                        0))
            .limit(100)
            .toList();
    double[] costs =
        Stream.of(Method.CLASSIC, Method.CLASSIC_RESHUFFLED)
            .map(method -> solvePlans(agents, VARIANCE, method).getCommittedTotal())
            .mapToDouble(total -> VARIANCE.computeGlobalCost(Aggregate.getWatts(total)))
            .toArray();

    assertThat(costs[0]).as("random selections have a variance of 100").isLessThan(5);
    assertThat(costs[1]).isLessThan(0.9 * costs[0]);
  }

  @Test
  void movesEveryAgentToItsCheapestPlan() {
    List<PlanSet> plans = Collections.nCopies(200, createHome(Optional.empty()));
    for (int price = 0; price < 20; price++) {
      Objective objective = Objective.of("price", 20, 20, 20, price, 20, 20, 20, 20);
      var model =
          new SearchModel(
              plans,
              plans.size(),
              SearchSettings.create(objective),
              TreeSettings.create(12, 100, 32, 1));
      model.runUntilConverged();
      assertThat(model.getCommittedSelections()).as("price %s", price).containsOnly(3);
    }
  }

  private static SearchModel solvePlans(List<PlanSet> plans, Objective objective, Method method) {
    SearchSettings search = new SearchSettings(objective, 150, true, method);
    SearchModel model =
        new SearchModel(
            plans,
            plans.size(),
            search,
            search.isClassic()
                ? TreeSettings.createClassic(4, 1)
                : TreeSettings.create(12, 16, 2, 1));
    model.runUntilConverged();
    return model;
  }

  /** Plan {@code i} draws 1 kW in slot {@code i} at a local cost of {@code i}. */
  private static PlanSet createHome(Optional<Double> beta) {
    int[][] watts = new int[SLOT_COUNT][SLOT_COUNT];
    IntStream.range(0, SLOT_COUNT).forEach(plan -> watts[plan][plan] = 1000);
    return new PlanSet(
        watts,
        LongStream.range(0, SLOT_COUNT).map(plan -> plan * Aggregate.LOCAL_COST_SCALE).toArray(),
        0,
        beta);
  }

  private static long[] repeatWatts(long watts) {
    return LongStream.generate(() -> watts).limit(SLOT_COUNT).toArray();
  }
}
