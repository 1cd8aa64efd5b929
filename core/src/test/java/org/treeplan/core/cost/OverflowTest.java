package org.treeplan.core.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;

/** Costs at the limits of the roster size, the slot count, the power and the local cost. */
class OverflowTest {
  private static final long MAX_TOTAL_WATTS = 2_000_000L * PlanSet.MAX_WATTS;

  @ParameterizedTest
  @CsvSource({
    "40000,16000,16002",
    "40000,16000,-16000",
    "1000000,1482,1484",
    "1000000,1000000,0",
    "2000000,1482,-1482",
    "2000000,1483,-1483",
    "2000000,1000000,-1000000"
  })
  void computesTheUnfairnessOfLargeLocalCosts(int agentCount, long firstCost, long secondCost) {
    PlanSet plans = createPlans(firstCost, secondCost);
    long[] total = new long[Aggregate.getWidth(1)];
    for (int agent = 0; agent < agentCount; agent++) {
      plans.addTo(total, agent % 2, 1);
    }
    assertUnfairness(total, agentCount, Math.abs(firstCost - secondCost) / 2);
  }

  @ParameterizedTest
  @CsvSource({
    "40000,15184,0",
    "40000,16000,1000000",
    "1000000,3036,0",
    "1000000,3036,1000000",
    "1000000,1482,1484"
  })
  void continuesATotalThatWasStoredWithoutCoarseSquares(
      int agentCount, long firstCost, long secondCost) {
    PlanSet plans = createPlans(firstCost, secondCost);
    long[] total = {
      0, agentCount * plans.getLocalCost(0), agentCount * plans.getSquaredLocalCost(0), 0
    };
    assertUnfairness(total, agentCount, 0);

    for (int agent = 0; agent < agentCount / 2; agent++) {
      plans.addTo(total, 0, -1);
      plans.addTo(total, 1, 1);
    }
    assertUnfairness(total, agentCount, Math.abs(firstCost - secondCost) / 2);
    assertThat(Aggregate.getMovedCount(total)).isEqualTo(agentCount / 2);
  }

  @Test
  void readsANegativeDelta() {
    PlanSet plans = createPlans(0, 1_000_000);
    long[] delta = new long[Aggregate.getWidth(1)];
    for (int agent = 0; agent < 1_000_000; agent++) {
      plans.addTo(delta, 1, -1);
    }
    double squareSum = Aggregate.getSquaredLocalCost(delta);
    assertThat(squareSum).isEqualTo(-1e24);
    assertThat(Aggregate.getMovedCount(delta)).isEqualTo(-1_000_000);
  }

  /** The total alternates between 2e12 and -2e12 kW, and the curve between -1e12 and 1e12 kW. */
  @ParameterizedTest
  @CsvSource({
    "peak,2e12",
    "variance,4e24",
    "target,1.296e28",
    "price,-2.88e24",
    "rss,5760",
    "rss-unit-length,4",
    "rss-min-max,1440",
    "rmse,4e12",
    "xcorr,1"
  })
  void computesTheCostAndViolationOfTheLargestTotal(String name, double expected) {
    long[] curve = createAlternatingCurve(-Objective.MAX_CURVE_VALUE);
    long[] watts = createAlternatingCurve(MAX_TOTAL_WATTS);
    Objective objective =
        (name.matches("peak|variance") ? Objective.of(name) : Objective.of(name, curve))
            .withLimits(new Limits(curve, curve));

    assertThat(objective.computeGlobalCost(watts)).isCloseTo(expected, withinPercentage(1e-9));
    long[] total = Arrays.copyOf(watts, Aggregate.getWidth(watts.length));
    assertThat(objective.computeCost(total).terms().get(0)).isEqualTo(4_320_000_000_000_000_000L);
  }

  private static long[] createAlternatingCurve(long firstValue) {
    return IntStream.range(0, PlanSet.MAX_SLOT_COUNT)
        .mapToLong(slot -> slot % 2 == 0 ? firstValue : -firstValue)
        .toArray();
  }

  private static PlanSet createPlans(long... localCosts) {
    return new PlanSet(
        new int[localCosts.length][1],
        Arrays.stream(localCosts).map(cost -> cost * Aggregate.LOCAL_COST_SCALE).toArray(),
        0);
  }

  private static void assertUnfairness(long[] total, int agentCount, long expected) {
    Weights weights = new Weights(0.5, 0, 1000, agentCount);
    assertThat(Objective.of("peak").withWeights(weights).computeCost(total).terms().get(0))
        .isEqualTo(
            BigInteger.valueOf(expected)
                .multiply(BigInteger.valueOf(ExactMath.FIXED_POINT_SCALE / 2)));
    assertThat(
            weights.computeLocalTerms(
                Aggregate.getLocalCost(total), Aggregate.getSquaredLocalCost(total)))
        .isCloseTo((double) expected, withinPercentage(1e-4));
  }
}
