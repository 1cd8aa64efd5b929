package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A day of three slots (morning, noon, evening), and a lookahead of one. */
class CarriedLoadTest {
  private static final int[] DAY_SLOTS = {0, 1, 2, 0};

  @Test
  void countsTheWholeShiftOfLongPlans() {
    assertThat(CarriedLoad.computeWatts(new long[] {30, 0, -100, 70}, DAY_SLOTS, 3, true))
        .containsExactly(70);
  }

  @Test
  void omitsTheRepeatedMorningOfShortPlans() {
    // Short plans move 500 W to the morning, and long plans 70 W past midnight.
    assertThat(CarriedLoad.computeWatts(new long[] {500, 0, -570, 570}, DAY_SLOTS, 3, true))
        .containsExactly(70);
  }

  @Test
  void ignoresLossesIfNoMorningIsRepeated() {
    assertThat(CarriedLoad.computeWatts(new long[] {500, 0, -520, 70}, DAY_SLOTS, 3, false))
        .containsExactly(70);
  }
}
