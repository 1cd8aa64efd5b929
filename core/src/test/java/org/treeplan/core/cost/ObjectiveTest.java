package org.treeplan.core.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectiveTest {
  @Test
  void peakIsComparedBeforeLocalCost() {
    Objective peak = Objective.of("peak");
    assertThat(peak.computeCost(new long[] {-5, -9, 100, 0, 0}))
        .isLessThan(peak.computeCost(new long[] {-4, -9, 0, 0, 0}))
        .isGreaterThan(peak.computeCost(new long[] {-5, -5, 99, 0, 0}));
  }

  @Test
  void varianceIsExactBeyondTheRangeOfLong() {
    assertThat(
            Objective.of("variance")
                .computeCost(new long[] {1_000_000_000_001L, 0, 7, 0, 0})
                .terms())
        .containsExactly(new BigInteger("1000000000002000000000001"), BigInteger.valueOf(7));
  }

  @Test
  void refusesAnUnknownCost() {
    assertThatThrownBy(() -> Objective.of("mean"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("mean", "peak", "variance");
  }

  @Test
  void pricesAreTheGradientOfTheSurrogate() {
    for (String name : List.of("peak", "variance")) {
      CostFunction function = Objective.of(name).getCostFunction();
      double[] watts = {3, -20, 7, 6.5};
      double[] prices = new double[watts.length];
      double value = function.computeSurrogate(watts, 2, prices);
      for (int slot = 0; slot < watts.length; slot++) {
        double[] shifted = watts.clone();
        shifted[slot] += 1e-6;
        double slope =
            (function.computeSurrogate(shifted, 2, new double[watts.length]) - value) / 1e-6;
        assertThat(prices[slot]).as("%s, slot %d", name, slot).isCloseTo(slope, within(1e-4));
      }
    }
  }
}
