package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EnrolledCluster.HOME_COUNT;
import static org.treeplan.testkit.simulation.EnrolledCluster.MIN_MOVERS;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;

/** A home that is missing from a date's second round 0 is hidden among homes that are like it. */
class RepeatedFirstRunTest {
  private static final int DAY_SLOT_COUNT = 24;
  private static final int LOOKAHEAD_SLOT_COUNT = 12;

  private final EnrolledCluster cluster = new EnrolledCluster();
  private final Simulation simulation = cluster.simulation;

  @Test
  void theHomesThatARestoreLeavesOutHideTheLookaheadOfAnAbsentHome() {
    int longPlanCount = HOME_COUNT / 2;
    IntStream.range(0, HOME_COUNT)
        .forEach(
            home ->
                submitPlans(
                    home, DAY_SLOT_COUNT + (home < longPlanCount ? LOOKAHEAD_SLOT_COUNT : 0)));
    SimulatedLog.Backup backup = simulation.getLog().createBackup();
    assertThat(completeRunWithLookahead().waitingCount()).isZero();
    simulation.getHost(0).killFor(AgentFaultTable.PERMANENT_NANOS);
    simulation.getLog().restoreBackup(backup, 5 * SECOND);
    simulation.getEvents().runFor(30 * SECOND);

    RunStatus repeated = completeRunWithLookahead();

    assertThat(countWaitingHomes(repeated, 1, longPlanCount)).isGreaterThanOrEqualTo(MIN_MOVERS);
  }

  @Test
  void aFreshRunBelowTheFloorOfTwoHomesKeepsTheEarlierMinMovers() {
    int floor = 2 * MIN_MOVERS;
    for (int home = 0; home < 2; home++) {
      simulation.getPopulation().setMinMoversFloor(home, floor);
      simulation.getHost(home).killFor(SECOND);
    }
    simulation.getEvents().runFor(5 * SECOND);
    IntStream.range(0, HOME_COUNT).forEach(home -> submitPlans(home, DAY_SLOT_COUNT));
    RunStatus first = cluster.completeRun(createPricedRequest(floor));
    assertThat(first.latestRound().orElseThrow().standardProfileCount()).isZero();

    RunStatus fresh = cluster.completeRun(createPricedRequest(MIN_MOVERS));

    assertThat(cluster.state.getAttendance(fresh.id()).countAgents(AgentStatus.INCOMPATIBLE))
        .isZero();
    assertThat(countWaitingHomes(fresh, 0, HOME_COUNT)).isGreaterThanOrEqualTo(floor);
  }

  /** The home can move its evening load to midnight, and has another in its last slot. */
  private void submitPlans(int home, int slotCount) {
    int[][] watts = new int[2][slotCount];
    watts[0][18] = 3000 + 100 * home;
    watts[1][0] = 3000 + 100 * home;
    for (int[] plan : watts) {
      plan[slotCount - 1] = 500 + 100 * home;
    }
    simulation.submitPlans(
        home, cluster.createRequest(1).date(), new PlanSet(watts, new long[2], 0));
  }

  private RunStatus completeRunWithLookahead() {
    return cluster.completeRun(
        cluster.createRequest(1).withLookahead(LOOKAHEAD_SLOT_COUNT, Objective.of("variance")));
  }

  private RunRequest createPricedRequest(int minMovers) {
    RunRequest request = cluster.createFreshRequest(1);
    Objective prices = Objective.of("price", LongStream.range(0, DAY_SLOT_COUNT).toArray());
    return request
        .withTree(TreeSettings.create(4, 16, minMovers, 1))
        .withSearch(SearchSettings.create(prices), request.startAtMillis());
  }

  private long countWaitingHomes(RunStatus run, int fromHome, int toHome) {
    return IntStream.range(fromHome, toHome)
        .mapToObj(cluster.state.getAttendance(run.id())::getStatus)
        .filter(AgentStatus.WAITING::equals)
        .count();
  }
}
