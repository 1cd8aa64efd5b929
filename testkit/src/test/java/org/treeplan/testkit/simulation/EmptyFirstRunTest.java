package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EnrolledCluster.HOME_COUNT;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.run.RunStatus;

/** The date's first run ends before any home has plans. */
class EmptyFirstRunTest {
  private final EnrolledCluster cluster = new EnrolledCluster();

  @Test
  void anAmendmentCountsAllHomesAndAFreshRunHidesItsRepeatedPlans() {
    assertThat(cluster.completeRun(cluster.createRequest(1)).joinedCount()).isZero();
    cluster.submitPlans(1, 0, HOME_COUNT, 0);
    assertThat(cluster.completeRun(cluster.createRequest(1)).joinedCount()).isEqualTo(HOME_COUNT);
    RunStatus fresh = cluster.completeRun(cluster.createFreshRequest(1));

    assertThat(fresh.request().findBase()).isEmpty();
    assertThat(fresh.joinedCount() + fresh.waitingCount()).isEqualTo(HOME_COUNT);
    assertThat(fresh.waitingCount()).isBetween(EnrolledCluster.MIN_MOVERS, HOME_COUNT / 2);
    Map<String, Integer> devices =
        IntStream.range(0, HOME_COUNT)
            .boxed()
            .collect(Collectors.toMap(Population::formatAgentId, home -> home));
    new HouseholdChecker(cluster.simulation).checkResult(fresh.id(), devices);
  }
}
