package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;

/** Nine homes in ten revise upward after round 0 of a window of 300 s. */
@Execution(ExecutionMode.CONCURRENT)
class RisingForecastTest {
  private static final int AGENT_COUNT = 2000;
  private static final int REVISING_COUNT = AGENT_COUNT * 9 / 10;

  private final SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(AGENT_COUNT), 0);

  @BeforeEach
  void startRun() {
    date.startRun(SimulatedDate.PEAK, 300);
  }

  @Test
  void countsASteadyStream() {
    scheduleRevisions(1, 99, 250);

    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  void countsHomesThatReviseAgainPastTheFirstThird() {
    IntStream.range(0, 4).forEach(pass -> scheduleRevisions(1 + 31 * pass, 31, 60));

    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  void countsBurstsWithPausesBetweenThem() {
    IntStream.of(1, 45, 95).forEach(seconds -> scheduleRevisions(seconds, 3, 80));

    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  void countsBurstsOfUnderATenthOfTheHomes() {
    IntStream.of(1, 25, 50, 75, 99)
        .forEach(
            seconds ->
                date.simulation
                    .getEvents()
                    .schedule(
                        seconds * SECOND,
                        () -> date.raisePlans(IntStream.range(0, AGENT_COUNT / 12), 400)));

    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  void countsARiseThatBeginsAfterASilence() {
    scheduleRevisions(30, 5, 250);

    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  @ExpectedToFail(
      value = "a rise that begins after the optimum is committed needs an amendment",
      withExceptions = AssertionError.class)
  void countsARiseThatBeginsAfterTheSearch() {
    date.waitUntilStopped();
    scheduleRevisions(1, 5, 250);

    assertLatestPlansAreCountedAndOptimal();
  }

  /** The stream keeps the reserve, so the total at which the search stops is committed. */
  @Test
  void theLastIterationsDoNotSpoilADeferredResult() {
    List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(20_000));
    Collections.shuffle(homes, new Random(6));
    SimulatedDate small = new SimulatedDate(6, homes.subList(0, 600), 0, LinkModel.DATA_CENTER);
    small.startRun(SimulatedDate.PEAK, 300);
    for (int burst = 0; burst < 5; burst++) {
      small.raisePlans(IntStream.range(0, 48), 400);
      small.simulation.getEvents().runFor(25 * SECOND);
    }
    small.cluster.awaitFinalRuns();

    assertThat(small.computeGap()).isBetween(0.0, 0.015);
  }

  private void scheduleRevisions(int startSeconds, int durationSeconds, int addedWatts) {
    IntStream.range(0, REVISING_COUNT)
        .forEach(
            agent ->
                date.simulation
                    .getEvents()
                    .schedule(
                        startSeconds * SECOND + durationSeconds * SECOND * agent / REVISING_COUNT,
                        () -> date.raisePlans(IntStream.of(agent), addedWatts)));
  }

  private void assertLatestPlansAreCountedAndOptimal() {
    date.cluster.awaitFinalRuns();

    assertThat(date.streamEstimatedAgents()).isEmpty();
    assertThat(date.computeGap()).isBetween(0.0, 0.01);
  }
}
