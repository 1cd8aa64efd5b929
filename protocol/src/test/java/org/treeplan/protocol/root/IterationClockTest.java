package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IterationClockTest {
  private final IterationClock clock = new IterationClock(0);

  @Test
  void oneStalledMoveDoesNotEndTheSearch() {
    clock.recordDecision(100_000, false, false);
    clock.recordDecision(60_000, true, false);
    assertThat(clock.estimateRemainingCount(false)).isPositive();

    clock.recordDecision(59_900, true, false);

    assertThat(clock.estimateRemainingCount(false)).isEqualTo(599 - 5);
  }

  @Test
  void fastMovesLeaveTwoSecondsForTheLastBound() {
    IterationClock fastClock = new IterationClock(300_000);
    fastClock.recordDecision(2_030, false, false);
    fastClock.recordDecision(2_020, true, false);
    fastClock.recordDecision(2_010, true, false);

    assertThat(fastClock.estimateRemainingCount(false)).isOne();
  }

  @Test
  void movesThatAwaitEveryHomeHaveTheirOwnEstimate() {
    clock.recordDecision(100_000, false, false);
    clock.recordDecision(99_900, true, false);
    clock.recordDecision(99_800, true, false);
    clock.recordDecision(93_800, true, true);
    clock.recordDecision(87_800, true, true);

    assertThat(clock.estimateRemainingCount(false)).isEqualTo(878 - 5);
    assertThat(clock.estimateRemainingCount(true)).isEqualTo(14 - 2);
  }
}
