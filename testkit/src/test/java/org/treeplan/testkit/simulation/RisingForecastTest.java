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
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.run.RunRequest;

/** Nine homes in ten revise upward between round 0 and gate closure, 120 s later. */
@Execution(ExecutionMode.CONCURRENT)
class RisingForecastTest {
  private static final int AGENT_COUNT = Integer.getInteger("treeplan.agentCount", 2000);
  private static final int REVISING_COUNT = AGENT_COUNT * 9 / 10;

  private final SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(AGENT_COUNT), 0);

  @BeforeEach
  void startRun() {
    startRunWithGate(date);
  }

  @Test
  void countsASteadyStream() {
    scheduleRevisions(1, 118, 250);

    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  void countsHomesThatReviseAgainUntilTheGate() {
    IntStream.range(0, 4).forEach(pass -> scheduleRevisions(1 + 29 * pass, 29, 60));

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
  void reportsARiseAfterTheSearchAndCountsItInAnAmendment() {
    date.waitUntilStopped();
    long peakWatts = date.getPeakWatts();
    scheduleRevisions(1, 5, 250);
    date.cluster.awaitFinalRuns();

    assertThat(date.getPeakWatts()).isLessThanOrEqualTo(peakWatts);
    assertThat(date.streamWaitingAgents()).hasSize(REVISING_COUNT);
    assertThat(date.getStatus().waitingCount()).isEqualTo(REVISING_COUNT);
    assertThat(date.getStopReport().reason()).isNotEqualTo(StopReason.OPTIMAL);
    assertThat(date.getLatestRound().certificate().map(Certificate::waitingCount))
        .contains(REVISING_COUNT);

    date.executeRun(SimulatedDate.PEAK);

    assertThat(date.streamWaitingAgents()).isEmpty();
    assertThat((double) date.getPeakWatts()).isLessThan(1.01 * date.computeBoundWatts());
  }

  @Test
  void aNewRootCommitsNothingBeforeTheGate() {
    scheduleRevisions(60, 50, 250);
    date.simulation.getEvents().runFor(30 * SECOND);
    date.simulation.getLog().findLeader().orElseThrow().killFor(5 * SECOND);
    date.simulation.getEvents().runFor(85 * SECOND);

    assertThat(date.cluster.getLatestRun().getRounds()).hasSize(1);
    assertLatestPlansAreCountedAndOptimal();
  }

  @Test
  void countsBurstsInASmallRoster() {
    List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(20_000));
    Collections.shuffle(homes, new Random(6));
    SimulatedDate small = new SimulatedDate(6, homes.subList(0, 600), 0, LinkModel.DATA_CENTER);
    startRunWithGate(small);
    for (int burst = 0; burst < 5; burst++) {
      small.raisePlans(IntStream.range(0, 48), 400);
      small.simulation.getEvents().runFor(25 * SECOND);
    }
    small.cluster.awaitFinalRuns();

    assertThat(small.computeGap()).isBetween(0.0, 0.015);
  }

  private static void startRunWithGate(SimulatedDate date) {
    RunRequest request = date.createRequest(SimulatedDate.PEAK, 300, false);
    date.cluster.openRun(request.withGateClosure(request.startAtMillis() + 120_000), 0);
    date.waitUntil(
        () ->
            !date.cluster.getRounds().getRuns().isEmpty()
                && !date.cluster.getLatestRun().getRounds().isEmpty());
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

    assertThat(date.streamWaitingAgents()).isEmpty();
    assertThat(date.computeGap()).isBetween(0.0, 0.01);
  }
}
