package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/** One simulated run of 240 agents that starts after 20 s, with its cutoff after 120 s. */
final class TestRun {
  static final int AGENT_COUNT = 240;

  final CheckedCluster cluster;
  final Simulation simulation;
  final RunRequest request;
  private final int maxIterationCount;

  TestRun(long seed, int hostCount, boolean finalizeWhenConverged) {
    this(seed, hostCount, finalizeWhenConverged, 20);
  }

  TestRun(long seed, int hostCount, boolean finalizeWhenConverged, int maxIterationCount) {
    this.maxIterationCount = maxIterationCount;
    cluster =
        new CheckedCluster(
            seed,
            new ClusterShape(
                AGENT_COUNT,
                hostCount,
                hostCount == AGENT_COUNT ? hostCount : 0,
                3,
                96,
                LinkModel.HOME));
    simulation = cluster.getSimulation();
    request = createRequest(finalizeWhenConverged);
  }

  /** Returns a run in which every agent is an enrolled home. */
  static TestRun createForHomes(long seed) {
    return new TestRun(seed, AGENT_COUNT, false);
  }

  RunRequest createRequest(boolean finalizeWhenConverged) {
    return cluster
        .createRequest(
            TreeSettings.create(4, 128, 8, 1),
            new SearchSettings(Objective.of("peak"), maxIterationCount, false),
            20 * SECOND,
            120 * SECOND,
            finalizeWhenConverged)
        .withFixedStart();
  }

  TestRun openRun() {
    cluster.openRunWithPlans(request);
    simulation.startMachines();
    waitUntil(() -> !cluster.getRounds().getRuns().isEmpty());
    return this;
  }

  RunTruth getTruth() {
    return cluster.getLatestRun();
  }

  SimulatedHost getHost(int agent) {
    return simulation.getHost(agent);
  }

  int[] getCountedWatts(int agent) {
    return getTruth().getWatts(getTruth().getLatestRound().number(), agent);
  }

  /** Submits a single plan with constant power. */
  PlanSet submitConstantPlan(int agent, int watts) {
    int[] values = new int[request.getSlotCount()];
    Arrays.fill(values, watts);
    PlanSet plans = new PlanSet(new int[][] {values}, new long[1], 0);
    simulation.submitPlans(agent, request.date(), plans);
    return plans;
  }

  void runForSeconds(int seconds) {
    simulation.getEvents().runFor(seconds * SECOND);
  }

  void waitUntil(BooleanSupplier condition) {
    simulation.getEvents().runUntil(condition, simulation.getEvents().getNanos() + 120 * SECOND);
    assertThat(condition.getAsBoolean()).isTrue();
  }
}
