package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;
import org.treeplan.testkit.simulation.scenario.NamedScenarios.Name;
import org.treeplan.testkit.simulation.scenario.Scenario;

/** The quick, fixed set of simulations. {@link Scenario#execute} throws on any violation. */
class ScenarioTest {
  static LongStream streamSeeds() {
    return LongStream.rangeClosed(1, 80);
  }

  @ParameterizedTest(name = "simulate --seed {0}")
  @MethodSource("streamSeeds")
  void invariantsHoldUnderRandomFaults(long seed) {
    assertThat(executeRandomScenario(seed).getLatestRun().isFinal()).isTrue();
  }

  @ParameterizedTest(name = "simulate --scenario RANDOM_ENROLLED --seed {0}")
  @MethodSource("streamSeeds")
  void invariantsHoldForEnrolledHomesUnderRandomFaults(long seed) {
    assertFinalRun(Name.RANDOM_ENROLLED, seed);
  }

  @ParameterizedTest(name = "simulate --scenario RANDOM_GRID --seed {0}")
  @MethodSource("streamSeeds")
  void invariantsHoldPerZoneUnderRandomFaults(long seed) {
    assertFinalRun(Name.RANDOM_GRID, seed);
  }

  @ParameterizedTest(name = "simulate --scenario RANDOM_DATE --seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void invariantsHoldOverTheRunsOfADate(long seed) {
    assertFinalRun(Name.RANDOM_DATE, seed);
  }

  @ParameterizedTest(name = "simulate --scenario {0} --seed {1}")
  @CsvSource({"RANDOM, 500153", "RANDOM, 500464", "RANDOM_ENROLLED, 500728", "RANDOM_GRID, 500402"})
  void plansThatDifferOnlyAfterMidnightResolveToTheCountedIndex(Name name, long seed) {
    assertFinalRun(name, seed);
  }

  @ParameterizedTest(name = "simulate --scenario {0} --seed {1}")
  @CsvSource({
    "RANDOM_ENROLLED, 500742",
    "RANDOM_GRID, 500813",
    "RANDOM_GRID, 500670",
    "RANDOM_DATE, 500103",
    "RANDOM_ENROLLED, 610090",
    "RANDOM_ENROLLED, 810106",
    "RANDOM_DATE, 4200",
    "RANDOM_GRID, 720327",
    "RANDOM_GRID, 1102101",
    "RANDOM_GRID, 1115409"
  })
  void invariantsHoldInSeedsThatOnceFailed(Name name, long seed) {
    assertFinalRun(name, seed);
  }

  @Test
  void aRestoredDateWithManyTotalsStillCountsItsReadings() {
    NamedScenarios.createScenario(Name.RANDOM_DATE, 7000012, 46).execute();
  }

  @Test
  void aDeliveryRunIsolatesNoHome() {
    assertFinalRun(Name.RANDOM_GRID, 930452);
  }

  @Test
  void theClosingAttendanceSurvivesAnUpdateInFlight() {
    assertFinalRun(Name.RANDOM_ENROLLED, 3402703);
  }

  @Test
  void aPoolHasThePadOfAFaultyHolder() {
    assertFinalRun(Name.RANDOM_ENROLLED, 3402473);
  }

  @Test
  void aSelectionNamesTheCountedPlan() {
    assertFinalRun(Name.RANDOM_DATE, 3603597);
  }

  @Test
  void everyAvailableHomeGetsToMove() {
    assertFinalRun(Name.RANDOM_ENROLLED, 3602136);
  }

  private static void assertFinalRun(Name name, long seed) {
    Scenario scenario = NamedScenarios.createScenario(name, seed, 0);
    scenario.execute();
    assertThat(scenario.cluster().getLatestRun().isFinal()).isTrue();
  }

  @Test
  void seedDeterminesEveryMessage() {
    long[] hashes =
        streamSeeds().limit(2).map(seed -> executeRandomScenario(seed).getTraceHash()).toArray();

    assertThat(
            streamSeeds()
                .limit(2)
                .map(seed -> executeRandomScenario(seed).getTraceHash())
                .toArray())
        .isEqualTo(hashes)
        .doesNotHaveDuplicates();
  }

  // 342 agents make 6 levels at fanout 4. Eight levels take minutes, so they run by command.
  @ParameterizedTest(name = "simulate --scenario {0} --agents {1} --seeds {2}")
  @CsvSource({
    "STRAGGLERS, 200, 1, 0",
    "SUBTREE_LOSS, 200, 7, 2",
    "OUTAGE, 450, 1, 2",
    "ROOT_AND_LEDGER, 450, 1, 3",
    "STANDARD, 450, 1, 2",
    "GRID, 450, 1, 2",
    "HOME_LINKS, 450, 1, 0",
    "DEVICE_FAULTS, 450, 2, 1",
    "SMALL_MACHINES, 450, 1, 2",
    "DEEP_TREE, 342, 1, 2"
  })
  void namedScenarioLowersThePeak(
      Name name, int agentCount, int seedCount, int expectedFaultCount) {
    for (int seed = 1; seed <= seedCount; seed++) {
      Scenario scenario = NamedScenarios.createScenario(name, seed, agentCount);
      List<String> faults = new ArrayList<>();
      scenario
          .cluster()
          .getSimulation()
          .addObserver(
              new Observer() {
                @Override
                public void onFault(String description) {
                  faults.add(description);
                }
              });

      scenario.execute();

      RunTruth run = scenario.cluster().getLatestRun();
      assertThat(faults).as("faults of seed %s", seed).hasSize(expectedFaultCount);
      assertThat(Aggregate.getPeakWatts(run.getLatestRound().total()))
          .isLessThan(Aggregate.getPeakWatts(run.getRounds().get(0).round().total()) * 2 / 3);
    }
  }

  private static CheckedCluster executeRandomScenario(long seed) {
    Scenario scenario = NamedScenarios.createScenario(Name.RANDOM, seed, 0);
    scenario.execute();
    return scenario.cluster();
  }
}
