package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class AttendanceTest {
  private static final int AGENT_COUNT = 400;
  private static final int LAST_HOST = 7;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1, new ClusterShape(AGENT_COUNT, LAST_HOST + 1, 0, 3, 96, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();
  private final RunRequest request =
      cluster.createRequest(
          TreeSettings.create(4, 256, 32, 1),
          SearchSettings.create(Objective.of("peak")),
          10 * SECOND,
          90 * SECOND,
          false);

  @Test
  void reportsARevisionThatRaisesTheCostAsWaiting() {
    cluster.openRunWithPlans(request);
    simulation.startMachines();
    simulation.getEvents().runFor(20 * SECOND);
    int[] watts = new int[request.getSlotCount()];
    Arrays.fill(watts, 9000);
    IntStream.range(0, 40)
        .forEach(
            agent ->
                simulation.submitPlans(
                    agent, request.date(), new PlanSet(new int[][] {watts}, new long[1], 0)));
    simulation.getEvents().runFor(80 * SECOND);

    RunAttendance attendance =
        simulation.getLog().getCommittedState().getAttendance(cluster.getLatestRun().getId());
    assertThat(attendance.countAgents(AgentStatus.WAITING)).isEqualTo(40);
    assertThat(attendance.countAgents(AgentStatus.SELECTED)).isEqualTo(AGENT_COUNT - 40);
  }

  @Test
  void countsOnlyTheSilentAgentsOfAConnectedHostAsOffline() {
    cluster.openRunWithPlans(request);
    for (int agent = 0; agent < AGENT_COUNT; agent += 25) {
      simulation.getAgentFaults().crashAgent(agent, AgentFaultTable.PERMANENT_NANOS);
    }
    simulation.startMachines();
    simulation.getEvents().runFor(25 * SECOND);

    assertOfflineCountStays(AGENT_COUNT / 25, 70);
  }

  @Test
  void countsNoConnectedHomeAsOfflineWhileAnAmendmentAwaitsItsStart() {
    cluster.openRunWithPlans(request);
    simulation.startMachines();
    simulation.getEvents().runFor(200 * SECOND);
    cluster.openRun(
        cluster
            .createRequest(request.tree(), request.search(), 600 * SECOND, 700 * SECOND, false)
            .withFixedStart()
            .withAmendment(Amendment.REQUESTED),
        0);
    simulation.getEvents().runFor(5 * SECOND);

    assertOfflineCountStays(0, 200);
  }

  @Test
  void keepsDisconnectedHomesOfflineOrWaitingThroughAnAmendment() {
    cluster.openRunWithPlans(request);
    simulation.startMachines();
    simulation.getEvents().runFor(20 * SECOND);
    cluster.submitPlans(request, IntStream.of(AGENT_COUNT - 1), 1);
    simulation.getEvents().runFor(10 * SECOND);
    simulation.getMachine(LAST_HOST).crashFor(1000 * SECOND);
    simulation.getEvents().runFor(70 * SECOND);
    long finalSeconds = simulation.getWallClockMillis() / 1000;
    cluster.openRun(
        cluster
            .createRequest(request.tree(), request.search(), 10 * SECOND, 40 * SECOND, false)
            .withAmendment(Amendment.REQUESTED),
        0);
    simulation.getEvents().runFor(50 * SECOND);

    for (int number = 1; number <= 2; number++) {
      RunAttendance attendance =
          simulation.getLog().getCommittedState().getAttendance(request.date() + "-" + number);
      assertThat(attendance.countAgents(AgentStatus.OFFLINE)).as("run %s", number).isEqualTo(49);
      assertThat(attendance.countWaitingAgents(RunGrid.NONE)).containsExactly(1);
      assertThat(attendance.getLastSeenSeconds(AGENT_COUNT - 1, 0)).isLessThan(finalSeconds);
    }
  }

  private void assertOfflineCountStays(int expectedCount, int seconds) {
    for (int second = 0; second < seconds; second++) {
      simulation.getEvents().runFor(SECOND);
      RunAttendance attendance =
          simulation.getLog().getCommittedState().getAttendance(cluster.getLatestRun().getId());
      assertThat(attendance.countAgents(AgentStatus.OFFLINE))
          .as("after %s s", second)
          .isEqualTo(expectedCount);
    }
  }

  @Test
  void recordsEachStatusAcrossALeaderChange() {
    long originSeconds = simulation.getWallClockMillis() / 1000;
    cluster.submitPlans(request, IntStream.range(1, AGENT_COUNT), 0);
    simulation.getPopulation().setMinMoversFloor(1, 1000);
    simulation.getAgentFaults().crashAgent(2, AgentFaultTable.PERMANENT_NANOS);
    cluster.openRun(request, 0);
    simulation.startMachines();
    simulation.getEvents().runFor(40 * SECOND);
    int entryCount = simulation.getLog().getEntryCount();
    simulation.getEvents().runFor(10 * SECOND);
    assertThat(simulation.getLog().getEntryCount())
        .as("an idle run appends nothing")
        .isEqualTo(entryCount);
    simulation.getMachine(LAST_HOST).crashFor(100 * SECOND);
    simulation.getEvents().runFor(15 * SECOND);
    simulation.getLog().findLeader().orElseThrow().crashFor(5 * SECOND);
    simulation.getEvents().runFor(35 * SECOND);

    for (SimulatedReplica replica : simulation.getReplicas()) {
      RunAttendance attendance =
          replica.getLedger().getLocalState().getAttendance(cluster.getLatestRun().getId());
      assertThat(IntStream.range(0, 4).mapToObj(attendance::getStatus))
          .containsExactly(
              AgentStatus.NO_PLANS,
              AgentStatus.INCOMPATIBLE,
              AgentStatus.OFFLINE,
              AgentStatus.SELECTED);
      assertThat(attendance.countAgents(AgentCondition.UNREACHABLE, true)).isEqualTo(50);
      assertThat(attendance.countAgents(AgentStatus.SELECTED)).isEqualTo(347);
      assertThat(attendance.getLastSeenSeconds(2, 0)).isZero();
      assertThat(attendance.getLastSeenSeconds(AGENT_COUNT - 1, 0) - originSeconds)
          .isBetween(50L, 60L);
      assertThat(RunAttendance.countMissedRuns(List.of(attendance), 0)).isOne();
      assertThat(RunAttendance.countMissedRuns(List.of(attendance), AGENT_COUNT - 1)).isZero();
    }
  }
}
