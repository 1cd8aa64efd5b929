package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;

/** Homes that return after the search has stopped are polled before the run closes. */
class ReturningHomesTest {
  private static final int HOME_COUNT = 320;
  private static final List<PlanSet> HOMES = WorkloadRun.generateHomes(HOME_COUNT);

  @Test
  void homesResumeTheSearchIfTheLeaderHasChangedWhileTheyWereAway() {
    var date = new SimulatedDate(HOMES, 0);
    date.startRun(PEAK, 150);
    List<SimulatedHost> absentHosts = date.simulation.getHosts().subList(0, 3);
    absentHosts.forEach(host -> host.killFor(90 * SECOND));
    date.waitUntilStopped();
    date.simulation.getLog().findLeader().orElseThrow().killFor(5 * SECOND);
    date.simulation.getEvents().runFor(20 * SECOND);
    assertThat(absentHosts).noneMatch(SimulatedHost::isRunning);
    assertThat(date.computeGap()).isGreaterThan(0.05);

    date.cluster.awaitFinalRuns();

    assertThat(date.computeGap()).isLessThan(0.03);
    assertThat(date.getLatestRound().certificate().orElseThrow().coveredAgentCount())
        .isEqualTo(HOME_COUNT);
  }

  @Test
  void firstPlansThatArriveDuringAnOutageAreReportedAfterTheReconnection() {
    int lateCount = HOME_COUNT / 8;
    var date = new SimulatedDate(HOMES, lateCount);
    date.startRun(PEAK, 150);
    date.waitUntilStopped();
    assertThat(countHomesWithoutPlans(date)).isEqualTo(lateCount);
    SimulatedHost host = date.simulation.getHost(0);
    long remainingMillis =
        date.cluster.getLatestRun().getSpec().getCloseAtMillis()
            - date.simulation.getWallClockMillis();
    date.simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> from == host.getPeer() || to == host.getPeer(),
            remainingMillis * MILLISECOND - 17 * SECOND);

    date.submitPlans(host.streamAgents(), HOMES::get);
    date.cluster.awaitFinalRuns();

    assertThat(countHomesWithoutPlans(date)).isZero();
    assertThat(date.countWaitingAgents()).isIn(0, lateCount);
  }

  private static int countHomesWithoutPlans(SimulatedDate date) {
    return date.simulation
        .getLog()
        .getCommittedState()
        .getAttendance(date.cluster.getLatestRun().getId())
        .countAgents(AgentStatus.NO_PLANS);
  }
}
