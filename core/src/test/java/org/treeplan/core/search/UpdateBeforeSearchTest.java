package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

class UpdateBeforeSearchTest {
  /** As a saving, it would make the tiny local cost worth so much that no home moves. */
  @ParameterizedTest
  @ValueSource(ints = {40, 400})
  void aPeakThatTheFirstUpdateHasLoweredGivesTheLocalCostNoPrice(int cohortCount) {
    SearchSettings settings = SearchSettings.create(Objective.of("peak"));
    SearchProblem problem =
        new SearchProblem(
            settings.withAgentCount(512 * cohortCount),
            Grid.NONE,
            new int[] {512 * cohortCount},
            new int[] {cohortCount},
            new int[] {32},
            false,
            0);
    SearchLoop loop = new SearchLoop(problem, createTotals(40_000_000, 0), Optional.empty());

    loop.replaceTotals(createTotals(39_000_000, 1000));

    assertThat(loop.getSignal().localCostPrices().comfortPrice()).isZero();
  }

  private static List<long[]> createTotals(int peakWatts, long localCost) {
    long[] total = new long[Aggregate.getWidth(2)];
    Aggregate.addPlan(total, new int[] {peakWatts, 0}, localCost, false, 1);
    return List.of(total);
  }
}
