package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EnrolledCluster.HOME_COUNT;

import java.util.Arrays;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.RunStatus;

/** The date's first run ends before any home has plans. */
class EmptyFirstRunTest {
  private static final int SPLIT_SIZE = 8;
  private static final long SECOND = 1_000_000_000;

  private final EnrolledCluster cluster = new EnrolledCluster();

  @Test
  void aFreshRunStartsFromTheDefaultPlansOfHomesThatAnAmendmentHasCounted() {
    assertThat(cluster.completeRun(cluster.createRequest(1)).joinedCount()).isZero();
    cluster.submitPlans(1, 0, HOME_COUNT, 0);
    assertThat(cluster.completeRun(cluster.createRequest(1)).joinedCount()).isEqualTo(HOME_COUNT);

    RunStatus fresh = cluster.completeRun(cluster.createFreshRequest(1));

    assertThat(fresh.request().findBase()).isEmpty();
    // Each home has a candidate with a seen energy, so the disclosure rule needs a split.
    assertThat(fresh.joinedCount()).isEqualTo(HOME_COUNT - SPLIT_SIZE);
    long[] expectedWatts = new long[24];
    int defaultCount = 0;
    for (int home = 0; home < HOME_COUNT; home++) {
      var answer =
          cluster
              .simulation
              .getHosts()
              .get(home)
              .getNode()
              .getSelections(fresh.id(), OptionalInt.of(0));
      cluster.simulation.getEvents().runFor(SECOND);
      Selection selection = answer.getNow(null).findSelection(home).orElseThrow();
      PlanSet plans = cluster.simulation.getPopulation().generatePlans(home, 0);
      boolean isLeftOut = selection.kind() == Selection.Kind.STANDARD_PROFILE;
      int[] watts = isLeftOut ? selection.watts() : plans.getWatts(plans.getDefaultIndex());
      defaultCount += isLeftOut ? 0 : 1;
      Arrays.setAll(expectedWatts, slot -> expectedWatts[slot] + watts[slot]);
    }
    assertThat(defaultCount).isEqualTo(HOME_COUNT - SPLIT_SIZE);
    assertThat(Aggregate.getWatts(cluster.state.getRounds(fresh.id()).get(0).total()))
        .isEqualTo(expectedWatts);
  }
}
