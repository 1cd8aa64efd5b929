package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;

class PricedTotalsTest {
  private final PricedTotals totals = new PricedTotals(/* minMovers= */ 5, /* zoneCount= */ 1);

  @BeforeEach
  void recordFirstSum() {
    totals.selectTotal(createWatts());
    totals.recordProposals(
        List.of(new IterationOutcome.Proposal(0, createSum(1, 2, 3, 4, 5), 5, new BitSet())));
  }

  @Test
  void aSumOfMinMoversIsPriced() {
    assertThat(totals.selectTotal(createWatts(1, 2, 3, 4, 5)))
        .isEqualTo(createWatts(1, 2, 3, 4, 5));
  }

  @Test
  void theLargestHomeAloneIsNotPriced() {
    totals.selectTotal(createWatts(1, 2, 3, 4, 5));

    assertThat(totals.selectTotal(createWatts(11))).isEqualTo(createWatts());
    assertThat(totals.selectTotal(createWatts(1, 2, 3, 4, 5, 10)))
        .isEqualTo(createWatts(1, 2, 3, 4, 5));
  }

  @Test
  void aTotalNearAReplacedOneHasTheSameReplacement() {
    totals.selectTotal(createWatts(6, 7, 8));

    assertThat(totals.selectTotal(createWatts(6, 7, 8, 9))).isEqualTo(createWatts());
  }

  private static double[] createWatts(int... homes) {
    return Vectors.convertWatts(createSum(homes));
  }

  /** Home {@code n} has a load of {@code n} kW in four slots of its own. */
  private static long[] createSum(int... homes) {
    long[] sum = new long[Aggregate.getWidth(96)];
    Arrays.stream(homes).forEach(home -> Arrays.fill(sum, 8 * home, 8 * home + 4, 1000L * home));
    return sum;
  }
}
