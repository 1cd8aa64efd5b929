package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

class OfflineRosterTest {
  private static final int HOME_COUNT = 2000;
  private static final int ONLINE_COUNT = 100;

  /** Even 6,144 candidates have only two connected homes on average. */
  @Test
  void countsSixOfTwentyThousandHomes() {
    int homeCount = 20_000;
    int onlineCount = 6;
    List<PlanSet> homes = WorkloadRun.generateHomes(onlineCount);
    SimulatedDate date =
        SimulatedDate.createEnrolled(
                IntStream.range(0, homeCount)
                    .mapToObj(agent -> homes.get(agent % onlineCount))
                    .toList(),
                homeCount - onlineCount)
            .withMinMovers(onlineCount);
    date.simulation
        .getHosts()
        .subList(0, homeCount - onlineCount)
        .forEach(host -> host.crashFor(1000 * SECOND));

    date.cluster.openRun(date.createRequest(SimulatedDate.PEAK, 60, false), 0);
    date.simulation.getEvents().runFor(75 * SECOND);

    assertThat(IntStream.range(homeCount - onlineCount, homeCount))
        .allMatch(agent -> date.cluster.getLatestRun().getToken(agent).isJoined());
  }

  /** A cohort's first 24 candidates have about one connected home, and it needs three holders. */
  @Test
  void countsTheFewHomesThatAreOnline() {
    SimulatedDate date = SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT));
    date.simulation
        .getHosts()
        .subList(ONLINE_COUNT, HOME_COUNT)
        .forEach(host -> host.killFor(1000 * SECOND));
    RunRequest request = date.createRequest(SimulatedDate.PEAK, 60, false);

    date.cluster.openRun(request, 0);
    date.simulation.getEvents().runFor(75 * SECOND);

    assertThat(IntStream.range(0, ONLINE_COUNT))
        .allMatch(agent -> date.cluster.getLatestRun().getToken(agent).isJoined());
    assertThat(date.getPeakWatts())
        .isLessThan(
            Aggregate.getPeakWatts(date.cluster.getLatestRun().getRounds().get(0).round().total()));
  }
}
