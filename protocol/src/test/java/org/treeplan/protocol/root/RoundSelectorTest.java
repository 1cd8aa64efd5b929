package org.treeplan.protocol.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.TestSpecs;
import org.treeplan.protocol.run.ZoneTotals;

class RoundSelectorTest {
  private final RoundSelector selector = new RoundSelector(createTotals(1000), 1);

  @Test
  void aWorseRefinementDoesNotReplaceTheBestTotal() {
    assertThat(List.of(610L, 600L, 630L))
        .map(peakWatts -> advanceTo(peakWatts, false))
        .containsExactly(true, true, false);

    assertThat(selector.publishBest()).contains(RoundNotice.Source.KEPT);
    assertThat(selector.getLast().computeUnfrozenPeakWatts()).isEqualTo(600);
    assertThat(selector.isAtLastRound()).isTrue();
  }

  @Test
  void publishesAnEqualCostOnlyForAnUpdate() {
    advanceTo(1000, false);
    assertThat(selector.publishBest()).isEmpty();

    recordUpdate();
    advanceTo(1000, false);

    assertThat(selector.publishBest()).contains(RoundNotice.Source.WORKING);
    assertThat(selector.hasUpdate()).isFalse();
  }

  @Test
  void anUpdateForgetsTheBestTotalThatLacksIt() {
    advanceTo(600, false);
    recordUpdate();
    advanceTo(1100, false);

    assertThat(selector.publishBest()).isEmpty();
    selector.revertUnfitZones();
    assertThat(selector.takeRevertedZones()).containsExactly(0);
    assertThat(selector.isAtLastRound()).isTrue();
  }

  @Test
  void anAmendmentRaisesTheCostOnlyWithAnUpdate() {
    assertThat(advanceTo(1100, true)).isFalse();

    recordUpdate();
    assertThat(List.of(1300L, 1200L, 1250L))
        .map(peakWatts -> advanceTo(peakWatts, true))
        .containsExactly(true, true, false);

    selector.publishBest();
    assertThat(selector.getLast().computeUnfrozenPeakWatts()).isEqualTo(1200);
  }

  /** Returns whether the coordinator must keep the working tokens. */
  private boolean advanceTo(long peakWatts, boolean mayRaiseCost) {
    selector.advanceTo(createTotals(peakWatts), mayRaiseCost, totals -> true);
    return selector.takeNewBest();
  }

  private void recordUpdate() {
    selector.recordUpdate(BitSet.valueOf(new long[] {1}));
  }

  private static WorkingTotals createTotals(long peakWatts) {
    long[] total = new long[Aggregate.getWidth(TestSpecs.SLOT_COUNT)];
    total[0] = peakWatts;
    return WorkingTotals.createFromRound(
        TestSpecs.createSpec(false),
        new RoundProposal(
            total,
            0,
            0,
            Optional.empty(),
            new byte[0],
            ZoneTotals.NONE,
            new long[0],
            Optional.empty()));
  }
}
