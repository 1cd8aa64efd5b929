package org.treeplan.core.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectiveTest {
  /** The total (1, 2, 3) and the target (2, 6, 4) have a correlation of 0.5. */
  @ParameterizedTest
  @CsvSource({
    "peak,3",
    "variance,0.6666666667",
    "target,18",
    "price,0.026",
    "rss,3",
    "rss-unit-length,0.1428571429",
    "rss-min-max,0.5",
    "rmse,0.8164965809",
    "xcorr,-0.5"
  })
  void matchesTheDefinition(String name, double expected) {
    assertThat(
            createObjective(name, 2000, 6000, 4000)
                .computeGlobalCost(new long[] {1000, 2000, 3000}))
        .isCloseTo(expected, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "variance",
        "target",
        "price",
        "rss",
        "rss-unit-length",
        "rss-min-max",
        "rmse",
        "xcorr"
      })
  void surrogateAndGradientMatchTheExactCostOfLargeTotals(String name) {
    Random random = new Random(1);
    long bound = 100_000_000_000_000L;
    long step = bound / 100_000;
    CostFunction function =
        createObjective(name, random.longs(9, -bound, bound).toArray()).getCostFunction();
    long[] watts = random.longs(9, -bound, bound).toArray();
    double[] gradient = new double[watts.length];

    double value =
        function.computeSurrogate(Arrays.stream(watts).asDoubleStream().toArray(), 1, gradient);

    assertThat(function.computeExact(watts).doubleValue() / value).isCloseTo(1, within(1e-9));
    for (int slot = 0; slot < watts.length; slot++) {
      long[] shifted = watts.clone();
      shifted[slot] += step;
      double slope =
          function.computeExact(shifted).subtract(function.computeExact(watts)).doubleValue()
              / step;
      assertThat(slope / gradient[slot]).isCloseTo(1, within(0.01));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rss", "rss-unit-length", "rss-min-max", "rmse", "xcorr"})
  void zeroCurvesHaveZeroCostAndGradient(String name) {
    CostFunction function = Objective.of(name, 0, 0).getCostFunction();
    double[] gradient = new double[2];
    assertThat(function.computeExact(new long[2])).isZero();
    assertThat(function.computeSurrogate(new double[2], 1, gradient)).isZero();
    assertThat(Arrays.stream(gradient).map(Math::abs).sum()).isZero();
  }

  @Test
  void publishesTheViolationThenTheWeightedSumThenTheLocalCost() {
    Objective objective =
        Objective.of("peak")
            .withWeights(new Weights(0.25, 0.5, 1000, 2))
            .withLimits(new Limits(new long[] {0, 1500}, new long[] {7000, 7000}));
    // The local costs 1 and 5 have a mean of 3 and a standard deviation of 2.
    long[] total = {8000, 1000, 6_000_000, 26_000_000, 2};

    assertThat(objective.computeCost(total).terms())
        .map(BigInteger::longValueExact)
        .containsExactly(1500L, 4_000_000_000_000_000L, 6_000_000L);
    assertThat(objective.limits().findViolations(total))
        .containsExactly(new Limits.Violation(0, 8000, 7000), new Limits.Violation(1, 1000, 1500));
  }

  @Test
  void refusesInvalidParameters() {
    assertThatThrownBy(() -> Objective.of("rss")).hasMessageContaining("requires one target value");
    assertThatThrownBy(() -> Objective.of("peak", 1)).hasMessageContaining("takes no target");
    assertThatThrownBy(() -> Objective.of("target", 1).validate(2))
        .hasMessageContaining("1 values, expected 2");
    assertThatThrownBy(() -> Objective.of("price", Long.MIN_VALUE).validate(1))
        .hasMessageContaining("magnitude");
    assertThatThrownBy(() -> new Weights(0.6, 0.6, 1, 1)).hasMessageContaining("at most 1");
    assertThatThrownBy(() -> new Weights(0, Double.NaN, 1, 1)).hasMessageContaining("beta is NaN");
    assertThatThrownBy(() -> new Limits(new long[] {2}, new long[] {1}))
        .hasMessageContaining("slot 0");
  }

  private static Objective createObjective(String name, long... curve) {
    return name.matches("peak|variance") ? Objective.of(name) : Objective.of(name, curve);
  }
}
