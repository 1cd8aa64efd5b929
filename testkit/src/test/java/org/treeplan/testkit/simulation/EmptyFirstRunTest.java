package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EnrolledCluster.HOME_COUNT;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunStatus;

/** The date's first run ends before any home has plans. */
class EmptyFirstRunTest {
  private final EnrolledCluster cluster = new EnrolledCluster();

  @Test
  void aFreshRunStartsFromTheDefaultPlansOfHomesThatAnAmendmentHasCounted() {
    assertThat(cluster.completeRun(cluster.createRequest(1)).joinedCount()).isZero();
    cluster.submitPlans(1, 0, HOME_COUNT, 0);
    assertThat(cluster.completeRun(cluster.createRequest(1)).joinedCount()).isEqualTo(HOME_COUNT);
    long[] expectedWatts = new long[24];
    for (int home = 0; home < HOME_COUNT; home++) {
      PlanSet plans = cluster.simulation.getPopulation().generatePlans(home, 0);
      Arrays.setAll(
          expectedWatts,
          slot -> expectedWatts[slot] + plans.getWatts(plans.getDefaultIndex())[slot]);
    }

    RunStatus fresh = cluster.completeRun(cluster.createFreshRequest(1));

    assertThat(fresh.request().findBase()).isEmpty();
    assertThat(fresh.joinedCount()).isEqualTo(HOME_COUNT);
    assertThat(Aggregate.getWatts(cluster.state.getRounds(fresh.id()).get(0).total()))
        .isEqualTo(expectedWatts);
  }
}
