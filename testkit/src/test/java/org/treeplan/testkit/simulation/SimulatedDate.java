package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.check.CheckedCluster;

/** The runs of one simulated date with the default settings, and each home's latest plans. */
final class SimulatedDate {
  static final int SLOT_COUNT = 96;
  static final Objective PEAK = Objective.of("peak");
  private static final long START_NANOS = 10 * SECOND;

  final CheckedCluster cluster;
  final Simulation simulation;
  private final List<PlanSet> plans;
  private String date;
  private int dayOffset = 1;
  private int minMovers = TreeSettings.DEFAULT_MIN_MOVERS;

  /** Submits the plans of all {@code homes} but the first {@code lateCount}. */
  SimulatedDate(long seed, List<PlanSet> homes, int lateCount, LinkModel link) {
    this(seed, homes, lateCount, createShape(homes, link));
  }

  private SimulatedDate(long seed, List<PlanSet> homes, int lateCount, ClusterShape shape) {
    plans = new ArrayList<>(homes);
    cluster = new CheckedCluster(seed, shape);
    simulation = cluster.getSimulation();
    date = createRequest(PEAK, 60, true).date();
    submitPlans(IntStream.range(lateCount, homes.size()), homes::get);
    simulation.startMachines();
  }

  SimulatedDate(List<PlanSet> homes, int lateCount) {
    this(1, homes, lateCount, LinkModel.DATA_CENTER);
  }

  static SimulatedDate createEnrolled(List<PlanSet> homes) {
    return createEnrolled(homes, 0);
  }

  static SimulatedDate createEnrolled(List<PlanSet> homes, int lateCount) {
    return new SimulatedDate(
        1,
        homes,
        lateCount,
        createShape(homes, LinkModel.DATA_CENTER).withEnrolledHomes(homes.size()));
  }

  private static ClusterShape createShape(List<PlanSet> homes, LinkModel link) {
    return new ClusterShape(homes.size(), 8, 0, 3, SLOT_COUNT, link);
  }

  SimulatedDate withMinMovers(int count) {
    minMovers = count;
    return this;
  }

  void restartWithPowerLimit(int watts) {
    IntStream.range(0, plans.size())
        .forEach(agent -> simulation.getPopulation().setPowerLimitWatts(agent, watts));
    simulation.getHosts().forEach(host -> host.killFor(SECOND));
    simulation.getEvents().runFor(5 * SECOND);
  }

  /** Continues with the next date, for which each home submits the same plans. */
  void advanceDate() {
    dayOffset++;
    date = createRequest(PEAK, 60, true).date();
    submitPlans(IntStream.range(0, plans.size()), plans::get);
  }

  /** Returns plans without local costs, of which the first is the default. */
  static PlanSet createPlans(int[]... watts) {
    return new PlanSet(watts, new long[watts.length], 0);
  }

  static int[] addLoad(int[] baseWatts, int firstSlot, int slotCount, int watts) {
    int[] sum = baseWatts.clone();
    IntStream.range(firstSlot, firstSlot + slotCount)
        .forEach(slot -> sum[slot % sum.length] += watts);
    return sum;
  }

  static Objective createPeakWithLimit(long upperWatts) {
    long[] watts = new long[SLOT_COUNT];
    Arrays.fill(watts, upperWatts);
    return PEAK.withLimits(new Limits(new long[0], watts));
  }

  static Objective createPeakWithCap(int slot, long upperWatts) {
    long[] watts = new long[SLOT_COUNT];
    Arrays.fill(watts, Objective.MAX_CURVE_VALUE);
    watts[slot] = upperWatts;
    return PEAK.withLimits(new Limits(new long[0], watts));
  }

  PlanSet getPlans(int agent) {
    return plans.get(agent);
  }

  void submitPlans(IntStream agents, IntFunction<PlanSet> plansByAgent) {
    agents.forEach(
        agent -> {
          plans.set(agent, plansByAgent.apply(agent));
          simulation.submitPlans(agent, date, plans.get(agent));
        });
  }

  /** Submits the latest plans of {@code agents} again, with {@code watts} more in each slot. */
  void raisePlans(IntStream agents, int watts) {
    submitPlans(
        agents,
        agent ->
            WorkloadRun.replaceWatts(
                plans.get(agent),
                index -> addLoad(plans.get(agent).getWatts(index), 0, SLOT_COUNT, watts),
                plans.get(agent).getBeta()));
  }

  void setOptedOut(IntStream agents, boolean isOptedOut) {
    agents.forEach(agent -> simulation.setOptedOut(agent, date, isOptedOut));
  }

  /** The request amends the date's result, if there is one. */
  RunRequest createRequest(Objective objective, int windowSeconds, boolean finalizeWhenConverged) {
    return createFreshRequest(objective, windowSeconds, finalizeWhenConverged)
        .withAmendment(Amendment.REQUESTED);
  }

  RunRequest createFreshRequest(
      Objective objective, int windowSeconds, boolean finalizeWhenConverged) {
    return cluster
        .createRequest(
            dayOffset,
            TreeSettings.create(
                TreeSettings.DEFAULT_FANOUT, TreeSettings.DEFAULT_COHORT_SIZE, minMovers, 1),
            SearchSettings.create(objective),
            START_NANOS,
            START_NANOS + windowSeconds * SECOND,
            finalizeWhenConverged)
        .withFixedStart();
  }

  void executeRun(RunRequest request) {
    cluster.openRun(request, 0);
    cluster.awaitFinalRuns();
  }

  /** Executes a run that is final at convergence. */
  void executeRun(Objective objective) {
    executeRun(createRequest(objective, 300, true));
  }

  /** Opens the date's first run, which lasts until its cutoff, and returns after round 0. */
  void startRun(Objective objective, int windowSeconds) {
    cluster.openRun(createRequest(objective, windowSeconds, false), 0);
    waitUntil(
        () ->
            !cluster.getRounds().getRuns().isEmpty()
                && !cluster.getLatestRun().getRounds().isEmpty());
  }

  void waitUntilStopped() {
    waitUntil(() -> getLatestRound().stopReport().isPresent());
  }

  /** Throws no {@link AssertionError}, so that a timeout cannot pass as an expected failure. */
  void waitUntil(BooleanSupplier condition) {
    simulation.getEvents().runUntil(condition, simulation.getEvents().getNanos() + 400 * SECOND);
    if (!condition.getAsBoolean()) {
      throw new IllegalStateException("condition is false after 400 s");
    }
  }

  Round getLatestRound() {
    return cluster.getLatestRun().getLatestRound();
  }

  long getPeakWatts() {
    return Aggregate.getPeakWatts(getLatestRound().total());
  }

  RunStatus getStatus() {
    return simulation.getLog().getCommittedState().getRun(cluster.getLatestRun().getId());
  }

  /** Returns the assessment of the latest discarded run. */
  Assessment getLastAssessment() {
    var runs = cluster.getRounds().getAbandonedRuns();
    String id = runs.get(runs.size() - 1).getId();
    return simulation.getLog().getCommittedState().findAssessment(id).orElseThrow();
  }

  StopReport getStopReport() {
    return getStatus().findStopReport().orElseThrow();
  }

  int[] getCountedWatts(int agent) {
    return cluster.getLatestRun().getWatts(getLatestRound().number(), agent);
  }

  int[] getInstructedWatts(int agent) {
    return simulation.getHost(agent).getFollowedWatts(agent, date);
  }

  /** Returns the agents that the latest round counts at none of their latest plans. */
  IntStream streamWaitingAgents() {
    return IntStream.range(0, plans.size())
        .filter(
            agent ->
                Arrays.stream(Workload.listWatts(plans.get(agent)))
                    .noneMatch(watts -> cluster.getLatestRun().isCounted(agent, watts)));
  }

  /** Returns the number of {@link #streamWaitingAgents}, which the run must report. */
  int countWaitingAgents() {
    int count = (int) streamWaitingAgents().count();
    assertThat(getStatus().waitingCount()).as("waitingCount").isEqualTo(count);
    return count;
  }

  double computeBoundWatts() {
    return PeakBound.computeBound(plans.stream().map(Workload::listWatts).toList());
  }

  /** Returns the latest round's peak, between the bound (0) and the peak of round 0 (1). */
  double computeGap() {
    double boundWatts = computeBoundWatts();
    long[] initial = cluster.getLatestRun().getRounds().get(0).round().total();
    return (getPeakWatts() - boundWatts) / (Aggregate.getPeakWatts(initial) - boundWatts);
  }
}
