package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A day of three slots (morning, noon, evening), and a lookahead of one. */
class CarriedLoadTest {
  private static final int[] DAY_SLOTS = {0, 1, 2, 0};

  @Test
  void countsTheWholeShiftOfLongPlans() {
    long[] shift = {30, 0, -100, 70};
    assertThat(CarriedLoad.computeWatts(shift, DAY_SLOTS, 3, Optional.of(shift)))
        .containsExactly(70);
  }

  @Test
  void omitsTheRepeatedMorningOfShortPlans() {
    // Short plans move 500 W to the morning, and long plans 70 W past midnight.
    long[] shift = {500, 0, -570, 570};
    assertThat(CarriedLoad.computeWatts(shift, DAY_SLOTS, 3, Optional.of(shift)))
        .containsExactly(70);
  }

  @Test
  void omitsTheMorningThatAnEarlierResultHasRepeated() {
    // Short plans had moved 200 W to the morning before a run with prices moved 300 W more.
    Optional<long[]> earlier = Optional.of(new long[] {200, 0, -200, 200});
    assertThat(CarriedLoad.computeWatts(new long[] {500, 0, -570, 270}, DAY_SLOTS, 3, earlier))
        .containsExactly(70);
  }

  @Test
  void ignoresLossesIfNoMorningIsRepeated() {
    assertThat(
            CarriedLoad.computeWatts(new long[] {500, 0, -520, 70}, DAY_SLOTS, 3, Optional.empty()))
        .containsExactly(70);
  }
}
