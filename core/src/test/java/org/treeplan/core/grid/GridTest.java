package org.treeplan.core.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;

class GridTest {
  private static final Objective PEAK = Objective.of("peak");
  private static final Grid GRID =
      new Grid(
          List.of(new Grid.Node("substation", -1, 100, 20), new Grid.Node("feeder", 0, 50, 10)),
          List.of(1, 0, Grid.NO_NODE));

  @Test
  void reportsNestedImportAndExportViolations() {
    List<long[]> totals = createTotals(new long[][] {{60, -15}, {45, 0}, {999, -999}});

    assertThat(GRID.findViolations(totals, 0))
        .containsExactly(
            new Grid.Violation(0, List.of(0), List.of(5L)),
            new Grid.Violation(1, List.of(0, 1), List.of(10L, -5L)));
    assertThat(GRID.computeViolationWatts(totals, 0)).isEqualTo(20);
  }

  @Test
  void violationOutsideFrozenSlotsRanksBeforePeak() {
    List<long[]> violating = createTotals(new long[][] {{51, 0}, {0, 0}, {0, 0}});
    List<long[]> higher = createTotals(new long[][] {{50, 0}, {0, 0}, {0, 900}});
    Objective frozen = PEAK.withFrozenSlotCount(1);

    assertThat(computeCost(PEAK, higher)).isLessThan(computeCost(PEAK, violating));
    assertThat(computeCost(frozen, higher)).isGreaterThan(computeCost(frozen, violating));
  }

  @Test
  void emptyGridHasOneZoneAndObjectiveCost() {
    long[] total = {7, 9, 0, 0, 0};

    assertThat(Grid.NONE.getZoneCount()).isEqualTo(1);
    assertThat(Grid.NONE.computeCost(PEAK, total, List.of())).isEqualTo(PEAK.computeCost(total));
  }

  @Test
  void rejectsParentThatDoesNotPrecedeChild() {
    assertThatThrownBy(() -> new Grid(List.of(new Grid.Node("a", 0, 1, 1)), List.of(0)))
        .hasMessageContaining("parent index of node a is 0");
  }

  private static Cost computeCost(Objective objective, List<long[]> zoneTotals) {
    return GRID.computeCost(objective, Aggregate.sum(zoneTotals), zoneTotals);
  }

  private static List<long[]> createTotals(long[][] watts) {
    return Arrays.stream(watts).map(row -> Arrays.copyOf(row, Aggregate.getWidth(2))).toList();
  }

  @Test
  void theSummedShortfallOfTheLargestOtherLoadsDoesNotOverflow() {
    long[] otherWatts = new long[96];
    Arrays.fill(otherWatts, Objective.MAX_CURVE_VALUE);
    var node =
        new Grid.Node("node", Grid.NO_NODE, 0, 0)
            .withSlots(new SlotLimits(new long[0], new long[0], otherWatts));
    Grid overloaded = new Grid(Collections.nCopies(100, node), List.of(0));

    assertThat(overloaded.computeViolationWatts(List.of(new long[Aggregate.getWidth(96)]), 0))
        .isPositive();
  }
}
