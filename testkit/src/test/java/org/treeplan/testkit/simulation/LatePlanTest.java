package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.GroupLimit;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** Late and revised plans stall no search, under the default settings and a 100 ms round trip. */
@Execution(ExecutionMode.CONCURRENT)
class LatePlanTest {
  private static final int SLOT_COUNT = 96;
  private static final long START_NANOS = 10 * SECOND;
  private static final Objective PEAK = Objective.of("peak");

  private final List<PlanSet> plans = new ArrayList<>();
  private CheckedCluster cluster;
  private Simulation simulation;
  private String date;

  /** The time from the start until gate closure. */
  private long gateMillis;

  @Test
  void amendmentMeetsItsCapAndCountsLargeRevisionsDuringAStreamOfSmallOnes() {
    createCluster(WorkloadRun.generateHomes(1000), 0);
    Objective capped = createCap(executeRun(PEAK, 120, true), 98);
    IntStream.range(0, 10).forEach(agent -> revisePlans(agent, 5000));
    scheduleRevisions(10, 700, SECOND / 5, 1);
    // Ten homes are too few for an update, so the stream precedes the amendment.
    simulation.getEvents().runFor(5 * SECOND);

    RunTruth amendment = executeRun(capped, 120, true);

    assertThat(capped.limits().findViolations(amendment.getLatestRound().total())).isEmpty();
    assertThat(IntStream.range(0, 10)).allMatch(this::isCountedExactly);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void instructionsFollowTheCommittedRoundWhileHomesReviseUntilTheCutoff(boolean followsFirstMove) {
    createCluster(WorkloadRun.generateHomes(1000), 0);
    Runnable revisions = () -> scheduleRevisions(0, 480, SECOND / 2, -50);
    if (followsFirstMove) {
      StepObserver.scheduleAfterMove(simulation, 34 * SECOND / 10, revisions);
    } else {
      simulation.getEvents().schedule(START_NANOS, revisions);
      gateMillis = 120_000;
    }
    int windowSeconds = followsFirstMove ? 267 : 240;

    RunTruth run = executeRun(PEAK, windowSeconds, false);
    simulation.getEvents().runUntil(() -> false, START_NANOS + windowSeconds * SECOND);

    assertThat(computeInstructedPeakWatts())
        .isLessThanOrEqualTo(Aggregate.getPeakWatts(run.getLatestRound().total()));
    assertThat(computeGap()).isLessThan(0.02);
    // The last round precedes the cutoff by 31 s.
    assertThat(IntStream.range(0, 2 * (240 - 55))).allMatch(this::isCountedExactly);
  }

  /** A rise after the gate may not fit, and is then reported and counted by an amendment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsLateHomesAndRevisionsIfFewHomesHaveAChoice(boolean followsFirstMove) {
    List<PlanSet> homes = new ArrayList<>(WorkloadRun.generateHomes(3000));
    for (int agent = 0; agent < homes.size(); agent++) {
      int[][] watts = new int[agent % 33 == 0 ? 12 : 1][];
      int[] baseWatts = homes.get(agent).getWatts(0);
      Arrays.setAll(
          watts,
          index ->
              addLoad(baseWatts, (72 + 8 * index) % SLOT_COUNT, watts.length > 1 ? 11_000 : 0));
      homes.set(agent, new PlanSet(watts, new long[watts.length], 0));
    }
    createCluster(homes, 177);
    Runnable submissions =
        () -> {
          IntStream.range(0, 177).forEach(agent -> revisePlans(agent, 0));
          scheduleRevisions(177, 60, SECOND / 4, 20);
        };
    if (followsFirstMove) {
      StepObserver.scheduleAfterMove(simulation, 106 * SECOND / 10, submissions);
    } else {
      simulation.getEvents().schedule(START_NANOS + 15 * SECOND, submissions);
      gateMillis = 120_000;
    }

    RunTruth run = executeRun(PEAK, 300, false);
    if (followsFirstMove) {
      assertThat(IntStream.range(0, 177)).allMatch(this::isCountedExactly);
      assertThat(
              simulation.getLog().getCommittedState().getRun(run.getId()).health().revertedCount())
          .isEqualTo(IntStream.range(0, homes.size()).filter(run::isWaiting).count());
      executeRun(PEAK, 300, true);
    }

    assertThat(IntStream.range(0, homes.size())).allMatch(this::isCountedExactly);
    assertThat(computeGap()).isLessThan(0.05);
  }

  @Test
  void oneRevisionDoesNotDisturbAResultThatMeetsItsCap() {
    createCluster(WorkloadRun.generateHomes(3000), 0);
    Objective capped = createCap(executeRun(PEAK, 120, true), 99);
    long[] before = executeRun(capped, 120, true).getLatestRound().total();
    assertThat(capped.limits().findViolations(before)).isEmpty();
    revisePlans(0, 1);

    RunTruth amendment = executeRun(capped, 120, true);

    long[] after = amendment.getLatestRound().total();
    double peakGain = 1 - (double) Aggregate.getPeakWatts(after) / Aggregate.getPeakWatts(before);
    assertThat(amendment.isWaiting(0)).isTrue();
    assertThat(capped.limits().findViolations(after)).isEmpty();
    // Each 1% of the homes that move must lower the peak by 0.1%.
    assertThat(amendment.streamChangedAgents().count() / 3000.0).isLessThanOrEqualTo(10 * peakGain);
  }

  /** Submits the plans of all homes but the first {@code lateCount}. */
  private void createCluster(List<PlanSet> homes, int lateCount) {
    plans.addAll(homes);
    cluster =
        new CheckedCluster(
            1,
            new ClusterShape(
                homes.size(), 8, 0, 3, SLOT_COUNT, new LinkModel(SECOND / 10, 100_000_000, 0)));
    simulation = cluster.getSimulation();
    date = createRequest(PEAK, 60, true).date();
    IntStream.range(lateCount, homes.size())
        .forEach(agent -> simulation.submitPlans(agent, date, homes.get(agent)));
    simulation.startMachines();
  }

  private RunTruth executeRun(
      Objective objective, int windowSeconds, boolean finalizeWhenConverged) {
    RunRequest request = createRequest(objective, windowSeconds, finalizeWhenConverged);

    cluster.openRun(request.withGateClosure(request.startAtMillis() + gateMillis), 0);
    cluster.awaitFinalRuns();
    return cluster.getLatestRun();
  }

  private RunRequest createRequest(
      Objective objective, int windowSeconds, boolean finalizeWhenConverged) {
    return cluster
        .createRequest(
            TreeSettings.create(
                TreeSettings.DEFAULT_FANOUT,
                TreeSettings.DEFAULT_COHORT_SIZE,
                TreeSettings.DEFAULT_MIN_MOVERS,
                1),
            SearchSettings.create(objective),
            START_NANOS,
            START_NANOS + windowSeconds * SECOND,
            finalizeWhenConverged)
        .withAmendment(Amendment.REQUESTED);
  }

  /** Returns a limit of {@code percent} of the highest slot of {@code run} from 19:00 to 21:00. */
  private static Objective createCap(RunTruth run, int percent) {
    long watts =
        Arrays.stream(run.getLatestRound().total(), 76, 84).max().orElseThrow() * percent / 100;
    return PEAK.withLimits(
        new Limits(
            new long[0],
            GroupLimit.createCap(agent -> true, SLOT_COUNT, 76, 84, watts).upperWatts()));
  }

  private void scheduleRevisions(int firstAgent, int count, long intervalNanos, int addedWatts) {
    IntStream.range(0, count)
        .forEach(
            index ->
                simulation
                    .getEvents()
                    .schedule(
                        index * intervalNanos, () -> revisePlans(firstAgent + index, addedWatts)));
  }

  private void revisePlans(int agent, int addedWatts) {
    PlanSet earlier = plans.get(agent);
    plans.set(
        agent,
        WorkloadRun.replaceWatts(
            earlier,
            index ->
                Arrays.stream(earlier.getWatts(index)).map(watts -> watts + addedWatts).toArray(),
            earlier.getBeta()));
    simulation.submitPlans(agent, date, plans.get(agent));
  }

  /** Adds {@code watts} for two hours. */
  private static int[] addLoad(int[] baseWatts, int firstSlot, int watts) {
    return IntStream.range(0, SLOT_COUNT)
        .map(slot -> baseWatts[slot] + (slot >= firstSlot && slot < firstSlot + 8 ? watts : 0))
        .toArray();
  }

  private boolean isCountedExactly(int agent) {
    RunTruth run = cluster.getLatestRun();
    int[] counted = run.getWatts(run.getLatestRound().number(), agent);
    return Arrays.stream(Workload.listWatts(plans.get(agent)))
        .anyMatch(watts -> Arrays.equals(watts, counted));
  }

  private double computeGap() {
    double bound = PeakBound.computeBound(plans.stream().map(Workload::listWatts).toList());
    return (computeInstructedPeakWatts() - bound)
        / (computePeakWatts(agent -> plans.get(agent).getWatts(0)) - bound);
  }

  private long computeInstructedPeakWatts() {
    return computePeakWatts(agent -> simulation.getHost(agent).getFollowedWatts(agent, date));
  }

  private long computePeakWatts(IntFunction<int[]> wattsByAgent) {
    long[] total = new long[SLOT_COUNT];
    IntStream.range(0, plans.size())
        .mapToObj(wattsByAgent)
        .forEach(watts -> Arrays.setAll(total, slot -> total[slot] + watts[slot]));
    return Arrays.stream(total).max().orElseThrow();
  }
}
