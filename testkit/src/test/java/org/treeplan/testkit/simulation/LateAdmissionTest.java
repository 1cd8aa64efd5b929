package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class LateAdmissionTest {
  private static final int AGENT_COUNT = 600;
  private static final int LATE_COUNT = 150;

  /** Late plans must follow the search, which waits for an eighth of the window. */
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

  @Test
  void countsASmallRemainderThatReturnsLastByItsShifts() {
    assertRemainderIsCountedByItsShifts(40, 55);
  }

  @Test
  @ExpectedToFail(
      value = "the resumed search does not undercut the committed round, so no round has them",
      withExceptions = AssertionError.class)
  void countsASmallRemainderWhateverTheResumedSearchFinds() {
    assertRemainderIsCountedByItsShifts(30, 45);
  }

  private void assertRemainderIsCountedByItsShifts(int plansSeconds, int returnSeconds) {
    IntStream.range(0, 20)
        .forEach(agent -> simulation.getAgentFaults().crashAgent(agent, returnSeconds * SECOND));
    startRun(
        agent -> agent < LATE_COUNT,
        plansSeconds * SECOND,
        () -> cluster.submitPlans(request, IntStream.range(0, LATE_COUNT), 0));

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    assertThat(listWaitingAgents()).isEqualTo(IntStream.range(0, 20).toArray());
    assertThat(
            IntStream.range(0, 20)
                .mapToObj(agent -> cluster.getLatestRun().getLatestSelection(agent).kind()))
        .contains(Selection.Kind.ESTIMATE)
        .doesNotContain(Selection.Kind.PLAN);
  }

  /** The offsets are opened, but no round counts them. */
  @Test
  void reportsABatchThatRaisesTheCostAsWaiting() {
    List<int[]> batches = BatchRecorder.attachTo(simulation);
    startRun(this::submitExcessivePlans);

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    int[] lateAgents = IntStream.range(0, LATE_COUNT).toArray();
    assertThat(batches).isNotEmpty().containsOnly(lateAgents);
    assertThat(listWaitingAgents()).isEqualTo(lateAgents);
    assertThat(getAttendance().countOffsets(getStatus().runGrid())).containsExactly(LATE_COUNT);
    assertThat(getStatus().waitingCount()).isEqualTo(LATE_COUNT);
  }

  @Test
  void opensOffsetsThatArriveAfterABatchThatRaisesTheCost() {
    List<int[]> batches = BatchRecorder.attachTo(simulation);
    int endAgent = LATE_COUNT + 40;
    startRun(agent -> agent < endAgent, this::submitExcessivePlans);
    PlanSet withoutLoad = new PlanSet(new int[1][request.getSlotCount()], new long[1], 0);
    simulation
        .getEvents()
        .schedule(
            SEARCH_DELAY_NANOS + 45 * SECOND,
            () ->
                IntStream.range(LATE_COUNT, endAgent)
                    .forEach(agent -> simulation.submitPlans(agent, request.date(), withoutLoad)));

    cluster.awaitFinalRuns();

    cluster.checkFinalState();
    assertThat(batches.stream().flatMapToInt(Arrays::stream).distinct()).hasSize(endAgent);
    assertThat(listWaitingAgents()).isEqualTo(IntStream.range(0, LATE_COUNT).toArray());
  }

  @Test
  void admitsLateAgentsWhileAllJoinedAgentsAreOffline() {
    // Holders need three hosts, so the late agents are spread over all.
    IntPredicate isLate = agent -> agent % 5 < 2;
    PlanSet withoutLoad = new PlanSet(new int[1][request.getSlotCount()], new long[1], 0);
    startRun(
        isLate,
        () ->
            IntStream.range(0, AGENT_COUNT)
                .filter(isLate)
                .forEach(agent -> simulation.submitPlans(agent, request.date(), withoutLoad)));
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
  void opensOtherCostsOfDefaultPlansInABatch(int revisingCount, int expectedWaitingCount) {
    List<int[]> batches = BatchRecorder.attachTo(simulation);
    startRun(
        agent -> false, () -> IntStream.range(0, revisingCount).forEach(this::lowerDefaultCost));

    cluster.awaitFinalRuns();

    assertThat(listWaitingAgents()).hasSize(expectedWaitingCount);
    assertThat(batches.stream().flatMapToInt(Arrays::stream).distinct())
        .hasSize(revisingCount - expectedWaitingCount);
  }

  /** Each batch with other members is another equation about their offsets. */
  @Test
  void slowAgentsAreOpenedInOneBatch() {
    IntStream.range(0, LATE_COUNT)
        .forEach(agent -> simulation.getAgentFaults().setPermanentDelay(agent, SECOND / 2));
    List<int[]> batches = BatchRecorder.attachTo(simulation);
    startRun(this::submitExcessivePlans);

    cluster.awaitFinalRuns();

    assertThat(batches).isNotEmpty().containsOnly(IntStream.range(0, LATE_COUNT).toArray());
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
    localCosts[plans.getDefaultIndex()] = -600_000;
    simulation.submitPlans(
        agent,
        request.date(),
        new PlanSet(Workload.listWatts(plans), localCosts, plans.getDefaultIndex()));
  }

  private void submitExcessivePlans() {
    int[] watts = new int[request.getSlotCount()];
    Arrays.fill(watts, 5000);
    PlanSet plans = new PlanSet(new int[][] {watts}, new long[1], 0);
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
