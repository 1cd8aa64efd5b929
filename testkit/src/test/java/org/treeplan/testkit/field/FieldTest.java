package org.treeplan.testkit.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.Population;

class FieldTest {
  /** Gives 600 homes the share of waiting homes that the default leaves 3,000. */
  private static final int MIN_MOVERS = 6;

  private static final int[] EARLY = {1000, 0};
  private static final int[] LATE = {0, 1000};
  private static final PlanSet HOME = new PlanSet(new int[][] {EARLY, LATE}, new long[2], 0);

  /** Homes revise until the cutoff in seed 3. */
  @ParameterizedTest
  @CsvSource({"3, 5", "4, 2"})
  void joinsSlowAndLateHomesAndNamesFaultyDevices(long seed, double maxGapPercent) {
    List<PlanSet> plans =
        IntStream.range(0, 600).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();
    Map<String, Number> figures =
        new SimulatedField(seed, plans, TreeSettings.create(12, 128, MIN_MOVERS, seed)).execute();
    assertThat(figures.get("slow").intValue()).isGreaterThan(30);
    assertThat(figures.get("not_counted_exactly").intValue()).isLessThan(3 * MIN_MOVERS);
    assertThat(figures.get("unreported").intValue()).isZero();
    assertThat(figures.get("unfired_faults").intValue()).isZero();
    assertThat(figures.get("polls_p95").intValue()).isPositive();
    assertThat(figures.get("named_faulty").intValue()).isPositive();
    assertThat(figures.get("gap_percent").doubleValue()).isLessThan(maxGapPercent);
  }

  @Test
  void seedFourEndsWithinTwoPercentUnderTheDefaultSettings() {
    assertThat(executeWithDefaults(4).get("gap_percent").doubleValue()).isLessThan(2);
  }

  /** Fewer than {@code min_movers} revisions cannot be opened, so no search can allow for them. */
  @Test
  void reportsTheHomesThatReviseUntilTheCutoffAndOptimizesTheOthers() {
    Map<String, Number> figures = executeWithDefaults(3);

    assertThat(figures.get("committed_gap_percent").doubleValue()).isLessThan(2);
    assertThat(figures.get("not_counted_exactly").intValue()).isBetween(1, 31);
    assertThat(figures.get("unreported").intValue()).isZero();
    assertThat(figures.get("gap_percent").doubleValue()).isLessThan(4);
  }

  @Test
  void countsEveryForecastThatRisesUntilTheGate() {
    Map<String, Number> figures = createWithDefaults(4).withRise(250).execute();

    assertThat(figures.get("max_zone_missed_gate").intValue()).isZero();
    assertThat(figures.get("gap_percent").doubleValue()).isLessThan(2);
  }

  /** Fewer than {@code min_movers} homes may be left, and each attempt awaits some for 8 s. */
  @Test
  void homesThatKeepFailingKeepNoOthersOut() {
    Map<String, Number> figures = executeWithRepeatedFailures();

    assertThat(figures.get("failing").intValue()).isGreaterThan(100);
    assertThat(figures.get("not_counted_exactly").intValue()).isLessThan(64);
    assertThat(figures.get("gap_percent").doubleValue()).isLessThan(4);
  }

  @Test
  void aRunWithHomesThatKeepFailingEndsWithinOnePercent() {
    assertThat(executeWithRepeatedFailures().get("gap_percent").doubleValue()).isLessThan(1);
  }

  /** The last update of this seed misses the last round's cost by 68 W in its first cycle. */
  @Test
  @Tag("slow")
  void anUpdateThatNearlyFitsIsCountedWhileHomesKeepReturning() {
    List<PlanSet> plans =
        IntStream.range(0, 3000).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();

    Map<String, Number> figures = new SimulatedField(5, plans).withRepeatedFailures().execute();

    assertThat(figures.get("gap_percent").doubleValue()).isLessThan(1);
  }

  private static Map<String, Number> executeWithRepeatedFailures() {
    List<PlanSet> plans =
        IntStream.range(0, 1000).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();
    return new SimulatedField(4, plans).withRepeatedFailures().execute();
  }

  private static SimulatedField createWithDefaults(long seed) {
    List<PlanSet> plans =
        IntStream.range(0, 600).mapToObj(agent -> HomeGenerator.generateHome(1, agent)).toList();
    return new SimulatedField(seed, plans, TreeSettings.create(12, 512, 32, seed));
  }

  private static Map<String, Number> executeWithDefaults(long seed) {
    Map<String, Number> figures = createWithDefaults(seed).execute();
    assertThat(figures.get("unfired_faults").intValue()).isZero();
    return figures;
  }

  @Test
  void scoresTheInstructionsInsteadOfTheCommittedTotal() {
    int[][] spread = {EARLY, LATE};
    int[][] withProfile = {EARLY, {0, 0}};
    assertThat(computeFigures(List.<int[][]>of(withProfile), new int[][] {EARLY, EARLY}))
        .containsEntry("gap_percent", 100f)
        .containsEntry("not_counted_exactly", 1)
        .doesNotContainKey("time_to_1_percent_s");
    assertThat(computeFigures(List.of(withProfile, withProfile, spread), spread))
        .containsEntry("time_to_1_percent_s", 20f);
  }

  @Test
  void creditsAHomeOnlyOnceItsPlanIsCounted() {
    List<int[][]> rounds =
        List.of(
            new int[][] {EARLY, {700, 200}},
            new int[][] {EARLY, {700, 200}},
            new int[][] {EARLY, LATE});

    assertThat(computeFigures(rounds, new int[][] {EARLY, LATE}))
        .containsEntry("time_to_1_percent_s", 20f);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void anOverloadedNodeIsInfeasibleOnlyIfItsFixedHomesExceedTheLimit(
      boolean areHomesFixed, long expectedCount) {
    int[][] loads = {EARLY, EARLY};
    var node =
        new GridDefinition.Entry(
            new Grid.Node("transformer", Grid.NO_NODE, 1500, 1500),
            List.of(Population.formatAgentId(0), Population.formatAgentId(1)));

    assertThat(
            new FieldScore(
                    List.of(HOME, HOME),
                    agent -> areHomesFixed,
                    new GridDefinition(List.of(node), 1))
                .computeFigures(
                    new FieldScore.Result(new double[1], number -> loads, loads),
                    OptionalDouble.empty()))
        .containsEntry("overloaded_nodes", 1)
        .containsEntry("infeasible_nodes", expectedCount);
  }

  @Test
  void refusesAnInstructionThatIsNoCandidate() {
    assertThatThrownBy(
            () ->
                computeFigures(
                    List.<int[][]>of(new int[][] {EARLY, LATE}), new int[][] {EARLY, {0, 999}}))
        .hasMessageContaining("1 homes (first: 1)");
  }

  @Test
  void aThirdOfTheSeedsRevisesUntilTheCutoff() {
    List<PlanSet> plans = Collections.nCopies(1000, HOME);
    List<FieldConditions> revising =
        LongStream.range(0, 300)
            .mapToObj(seed -> FieldConditions.draw(seed, plans))
            .filter(FieldConditions::revisesUntilCutoff)
            .toList();
    assertThat(revising)
        .hasSizeBetween(80, 120)
        .allMatch(conditions -> conditions.findLastArrivalSeconds(0).isEmpty());
    assertThat(revising)
        .flatExtracting(FieldConditions::homes)
        .anyMatch(home -> home.submitSeconds() > FieldConditions.WINDOW_SECONDS);
  }

  /** Scores two homes whose rounds are 15 s apart, and whose last plans arrive after 10 s. */
  private static Map<String, Number> computeFigures(List<int[][]> rounds, int[][] instructions) {
    return new FieldScore(List.of(HOME, HOME), agent -> false, GridDefinition.NONE)
        .computeFigures(
            new FieldScore.Result(
                IntStream.range(0, rounds.size()).mapToDouble(round -> 15 * round).toArray(),
                rounds::get,
                instructions),
            OptionalDouble.of(10));
  }
}
