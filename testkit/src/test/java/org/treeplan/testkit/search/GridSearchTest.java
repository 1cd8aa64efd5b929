package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.LimitProof;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;

/**
 * Each home runs one load in a slot of its choice, by default slot 0. Zone 0 is under a feeder and
 * can use all slots. Zone 1 is directly under the feeder's substation and can use the first half.
 */
class GridSearchTest {
  private static final int SLOT_COUNT = 8;
  private static final int LOAD_WATTS = 1000;
  private static final long UNLIMITED = Objective.MAX_CURVE_VALUE;
  private static final Objective PEAK = Objective.of("peak");

  /**
   * The feeder may put 0.1 of all load into each late slot, which leaves 0.15 for each early one.
   */
  @ParameterizedTest
  @CsvSource({"1000, 0.03", "4000, 0.01"})
  void reachesAndCertifiesOptimumThatLimitRaises(int agentCount, double gap) {
    long totalWatts = (long) agentCount * LOAD_WATTS;
    long optimumWatts = totalWatts * 15 / 100;
    long toleranceWatts = (long) (gap * (totalWatts - optimumWatts));
    Grid grid = createGrid(UNLIMITED, totalWatts / 10, UNLIMITED);

    SearchModel model = runModel(agentCount, LOAD_WATTS, PEAK, grid);

    assertThat(findViolations(model, grid)).isEmpty();
    assertThat(Aggregate.getPeakWatts(model.getCommittedTotal()))
        .isBetween(optimumWatts, optimumWatts + toleranceWatts);
    assertThat(model.getLoop().getCertificate().orElseThrow().lowerBoundWatts())
        .isBetween(optimumWatts - toleranceWatts, optimumWatts);
  }

  @ParameterizedTest
  @CsvSource({"1000, 260000, 90000, 0", "-1000, 0, 0, 90000"})
  void meetsNestedImportAndExportLimitsAgainstPrices(
      int watts, long substationWatts, long importWatts, long exportWatts) {
    long[] prices =
        IntStream.range(0, SLOT_COUNT).mapToLong(slot -> 20_000 + (long) watts * slot).toArray();
    Grid grid = createGrid(substationWatts, importWatts, exportWatts);

    SearchModel model = runModel(1000, watts, Objective.of("price", prices), grid);

    assertThat(findViolations(model, grid)).isEmpty();
    assertThat(Math.abs(model.getCommittedTotal()[0])).isGreaterThan(210_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 4000})
  void minimizesShortfallOfInfeasibleLimitAndStillLowersPeak(int agentCount) {
    long totalWatts = (long) agentCount * LOAD_WATTS;
    Grid grid = createGrid(totalWatts / 5, totalWatts / 20, UNLIMITED);

    SearchModel model = runModel(agentCount, LOAD_WATTS, PEAK, grid);

    assertThat(findViolations(model, grid)).map(Grid.Violation::nodeIndex).containsExactly(1);
    StopReport report = model.getLoop().getStopReport().orElseThrow();
    assertThat(report.reason()).isEqualTo(StopReason.LIMIT_INFEASIBLE);
    assertThat(report.proofs()).map(LimitProof::nodeIndex).containsExactly(1);
    assertThat(report.proofs().get(0).minShortfallWatts())
        .isBetween(1L, totalWatts / 10 / SLOT_COUNT);
    assertThat(grid.computeViolationWatts(model.getCommittedZoneTotals(), 0))
        .isEqualTo(totalWatts / 10);
    assertThat(Aggregate.getPeakWatts(model.getCommittedTotal()))
        .isBetween(totalWatts * 175 / 1000, totalWatts * 190 / 1000);
  }

  @Test
  void meetsLimitsWithLateRepliesAndRootFailovers() {
    Grid grid = createGrid(700_000, 400_000, UNLIMITED);
    SearchModel model = createModel(4000, LOAD_WATTS, SearchSettings.create(PEAK), grid);
    model.setReplyDelays(agent -> agent % 5 == 0 ? agent % 7 : 0);
    model.setDropRate(0.1);

    for (int iteration = 1; !model.getLoop().isStopped(); iteration++) {
      model.runIteration();
      if (iteration % 15 == 0) {
        model.restoreLoop();
      }
    }

    assertThat(findViolations(model, grid)).isEmpty();
  }

  @Test
  void comfortPhaseLowersLocalCostWithinLimits() {
    Grid grid = createGrid(UNLIMITED, 400_000, UNLIMITED);
    SearchModel without = createModel(4000, LOAD_WATTS, new SearchSettings(PEAK, 200, false), grid);
    without.runUntilConverged();

    SearchModel model = runModel(4000, LOAD_WATTS, PEAK, grid);

    assertThat(findViolations(model, grid)).isEmpty();
    assertThat(Aggregate.getLocalCost(model.getCommittedTotal()))
        .isLessThan(Aggregate.getLocalCost(without.getCommittedTotal()) * 9 / 10);
  }

  @Test
  void classicModeRefusesGrid() {
    SearchSettings classic = new SearchSettings(PEAK, 1, false, SearchSettings.Method.CLASSIC);

    assertThatThrownBy(() -> createModel(8, LOAD_WATTS, classic, createGrid(1, 1, 1)))
        .hasMessageContaining("classic mode cannot enforce");
  }

  private static Grid createGrid(long substationWatts, long importWatts, long exportWatts) {
    return new Grid(
        List.of(
            new Grid.Node("substation", Grid.NO_NODE, substationWatts, UNLIMITED),
            new Grid.Node("feeder", 0, importWatts, exportWatts)),
        List.of(1, 0));
  }

  private static SearchModel runModel(int agentCount, int watts, Objective objective, Grid grid) {
    SearchModel model = createModel(agentCount, watts, SearchSettings.create(objective), grid);
    model.runUntilConverged();
    return model;
  }

  private static SearchModel createModel(
      int agentCount, int watts, SearchSettings search, Grid grid) {
    return new SearchModel(
        IntStream.range(0, agentCount).mapToObj(agent -> createHome(agent, watts)).toList(),
        agentCount,
        search,
        search.isClassic()
            ? TreeSettings.createClassic(4, 1)
            : TreeSettings.create(4, agentCount / 16, 8, 1),
        grid,
        agent -> agent % 2);
  }

  private static PlanSet createHome(int agent, int watts) {
    int[][] plans = new int[SLOT_COUNT / (1 + agent % 2)][SLOT_COUNT];
    IntStream.range(0, plans.length).forEach(slot -> plans[slot][slot] = watts);
    return new PlanSet(
        plans,
        new SplittableRandom(agent).longs(plans.length, 0, Aggregate.LOCAL_COST_SCALE).toArray(),
        0);
  }

  private static List<Grid.Violation> findViolations(SearchModel model, Grid grid) {
    return grid.findViolations(model.getCommittedZoneTotals(), 0);
  }
}
