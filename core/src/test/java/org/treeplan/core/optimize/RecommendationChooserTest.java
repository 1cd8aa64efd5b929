package org.treeplan.core.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.PlanSet;

class RecommendationChooserTest {
  private static final Objective PEAK =
      Objective.of("peak").withWeights(new Weights(0, 0, 1000, 1000));
  private static final int[][] WATTS = {{1000, 0}, {0, 1000}};
  private static final PlanSet PLANS = new PlanSet(WATTS, new long[] {0, 100_000}, 0);
  private static final long[] DEEP_VALLEY = {3_000_000, 0};

  @Test
  void allHomesMoveIntoAValleyThatHoldsThem() {
    assertThat(countMovers(PEAK, PLANS, DEEP_VALLEY)).isGreaterThan(990);
  }

  @Test
  void fewHomesMoveAtANearlyFlatPeak() {
    assertThat(countMovers(PEAK, PLANS, 3_000_000, 2_990_000)).isBetween(1L, 50L);
  }

  @Test
  void respectsTheOwnBetaAndTheLimits() {
    PlanSet fixed = new PlanSet(WATTS, new long[] {0, 100_000}, 0, Optional.of(1.0));

    assertThat(countMovers(PEAK, fixed, DEEP_VALLEY)).isZero();
    assertThat(
            countMovers(PEAK.withLimits(new Limits(new long[0], DEEP_VALLEY)), PLANS, DEEP_VALLEY))
        .isZero();
  }

  @Test
  void followsAPriceCurve() {
    assertThat(countMovers(Objective.of("price", 2, 1), PLANS, 0, 0)).isEqualTo(1000);
    assertThat(countMovers(Objective.of("price", 1, 2), PLANS, DEEP_VALLEY)).isZero();
  }

  private static long countMovers(Objective objective, PlanSet plans, long... totalWatts) {
    return new SplittableRandom(1)
        .longs(1000)
        .filter(seed -> RecommendationChooser.choosePlan(objective, plans, totalWatts, seed) == 1)
        .count();
  }
}
