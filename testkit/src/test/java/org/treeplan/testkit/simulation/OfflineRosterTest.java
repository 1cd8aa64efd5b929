package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.run.RunRequest;

class OfflineRosterTest {
  private static final int HOME_COUNT = 2000;
  private static final int ONLINE_COUNT = 100;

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
