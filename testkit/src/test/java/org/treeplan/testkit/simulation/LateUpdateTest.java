package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class LateUpdateTest {
  private static final int AGENT_COUNT = 600;
  private static final int LATE_COUNT = 150;

  /** Late plans must follow the search, which begins at the start. */
  private static final long SEARCH_DELAY_NANOS = 10 * SECOND;

  private final CheckedCluster cluster =
      new CheckedCluster(1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 96, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();
  private final RunRequest request =
      cluster.createRequest(
          TreeSettings.create(4, 256, 32, 1),
          SearchSettings.create(Objective.of("peak")),
          20 * SECOND,
          120 * SECOND,
          false);

  @ParameterizedTest
  @CsvSource({"40, 55", "30, 45"})
  void reportsASmallRemainderThatReturnsLastAsWaiting(int plansSeconds, int returnSeconds) {
    IntStream.range(0, 20)
        .forEach(agent -> simulation.getAgentFaults().crashAgent(agent, returnSeconds * SECOND));
    startRun(
        agent -> agent < LATE_COUNT,
        plansSeconds * SECOND,
        () -> cluster.submitPlans(request, IntStream.range(0, LATE_COUNT), 0));

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    assertThat(listWaitingAgents()).isEqualTo(IntStream.range(0, 20).toArray());
    assertThat(cluster.getLatestRun().getLatestRound().standardProfileCount()).isEqualTo(20);
  }

  /** The root opens the update once, but no round counts it. */
  @Test
  void reportsAnUpdateThatRaisesTheCostAsWaiting() {
    UpdateRecorder updates = UpdateRecorder.attachTo(simulation);
    startRun(this::submitExcessivePlans);

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    int[] lateAgents = IntStream.range(0, LATE_COUNT).toArray();
    assertThat(updates.listUpdates()).containsExactly(lateAgents);
    assertThat(listWaitingAgents()).isEqualTo(lateAgents);
    assertThat(getAttendance().countWaitingAgents(getStatus().runGrid()))
        .containsExactly(LATE_COUNT);
    assertThat(getStatus().waitingCount()).isEqualTo(LATE_COUNT);
    assertThat(getStatus().health().revertedCount()).isEqualTo(LATE_COUNT);
  }

  @Test
  void countsPlansThatArriveAfterAnUpdateThatRaisesTheCost() {
    UpdateRecorder updates = UpdateRecorder.attachTo(simulation);
    int endAgent = LATE_COUNT + 40;
    startRun(agent -> agent < endAgent, this::submitExcessivePlans);
    PlanSet smallLoad = createConstantPlan(100);
    simulation
        .getEvents()
        .schedule(
            SEARCH_DELAY_NANOS + 45 * SECOND,
            () ->
                IntStream.range(LATE_COUNT, endAgent)
                    .forEach(agent -> simulation.submitPlans(agent, request.date(), smallLoad)));

    cluster.awaitFinalRuns();

    cluster.checkFinalState();
    assertThat(updates.listUpdates().stream().flatMapToInt(Arrays::stream).distinct())
        .hasSize(endAgent);
    assertThat(listWaitingAgents()).isEqualTo(IntStream.range(0, LATE_COUNT).toArray());
  }

  @Test
  void admitsLateAgentsWhileAllJoinedAgentsAreOffline() {
    // Holders need three hosts, so the late agents are spread over all.
    IntPredicate isLate = agent -> agent % 5 < 2;
    PlanSet smallLoad = createConstantPlan(100);
    startRun(
        isLate,
        () ->
            IntStream.range(0, AGENT_COUNT)
                .filter(isLate)
                .forEach(agent -> simulation.submitPlans(agent, request.date(), smallLoad)));
    simulation
        .getEvents()
        .runUntil(
            () ->
                cluster.getRounds().getRuns().stream().anyMatch(run -> !run.getRounds().isEmpty()),
            30 * SECOND);
    IntStream.range(0, AGENT_COUNT)
        .filter(isLate.negate())
        .forEach(
            agent ->
                simulation.getAgentFaults().crashAgent(agent, AgentFaultTable.PERMANENT_NANOS));

    cluster.awaitFinalRuns();

    assertThat(cluster.getLatestRun().getLatestRound().standardProfileCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"31, 31", "32, 0"})
  void countsOtherLocalCostsInAnUpdate(int revisingCount, int expectedWaitingCount) {
    startRun(
        agent -> false, () -> IntStream.range(0, revisingCount).forEach(this::lowerDefaultCost));

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    assertThat(listWaitingAgents()).hasSize(expectedWaitingCount);
  }

  /** Each update with other members is another equation about their changes. */
  @Test
  void slowAgentsAreOpenedInOneUpdate() {
    IntStream.range(0, LATE_COUNT)
        .forEach(agent -> simulation.getAgentFaults().setPermanentDelay(agent, SECOND / 2));
    UpdateRecorder updates = UpdateRecorder.attachTo(simulation);
    startRun(this::submitExcessivePlans);

    cluster.awaitFinalRuns();

    assertThat(updates.listUpdates()).containsExactly(IntStream.range(0, LATE_COUNT).toArray());
  }

  private int[] listWaitingAgents() {
    return IntStream.range(0, AGENT_COUNT)
        .filter(agent -> getAttendance().getStatus(agent) == AgentStatus.WAITING)
        .toArray();
  }

  private RunAttendance getAttendance() {
    return simulation.getLog().getCommittedState().getAttendance(cluster.getLatestRun().getId());
  }

  private void lowerDefaultCost(int agent) {
    PlanSet plans = simulation.getPopulation().generatePlans(agent, 0);
    long[] localCosts = new long[plans.getPlanCount()];
    Arrays.fill(localCosts, -1000);
    localCosts[plans.getDefaultIndex()] = -600_000;
    simulation.submitPlans(
        agent,
        request.date(),
        new PlanSet(Workload.listWatts(plans), localCosts, plans.getDefaultIndex()));
  }

  private PlanSet createConstantPlan(int watts) {
    int[] values = new int[request.getSlotCount()];
    Arrays.fill(values, watts);
    return SimulatedDate.createPlans(values);
  }

  private void submitExcessivePlans() {
    PlanSet plans = createConstantPlan(5000);
    IntStream.range(0, LATE_COUNT)
        .forEach(agent -> simulation.submitPlans(agent, request.date(), plans));
  }

  private void startRun(Runnable submitLatePlans) {
    startRun(agent -> agent < LATE_COUNT, submitLatePlans);
  }

  private void startRun(IntPredicate isLate, Runnable submitLatePlans) {
    startRun(isLate, SEARCH_DELAY_NANOS + 30 * SECOND, submitLatePlans);
  }

  private void startRun(IntPredicate isLate, long plansNanos, Runnable submitLatePlans) {
    cluster.submitPlans(request, IntStream.range(0, AGENT_COUNT).filter(isLate.negate()), 0);
    simulation.getEvents().schedule(plansNanos, submitLatePlans);
    cluster.openRun(request, 0);
    simulation.startMachines();
  }

  private RunStatus getStatus() {
    return simulation
        .getReplicas()
        .get(0)
        .getLedger()
        .getLocalState()
        .getRun(cluster.getLatestRun().getId());
  }
}
