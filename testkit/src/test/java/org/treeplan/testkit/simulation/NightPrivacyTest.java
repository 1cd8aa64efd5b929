package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** All plans go past midnight. Only home 0 can change its night, and the others their morning. */
class NightPrivacyTest {
  private static final int HOME_COUNT = 120;
  private static final int HORIZON_COUNT = SLOT_COUNT + 48;
  private static final int CAR_WATTS = 7360;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(
          IntStream.range(0, HOME_COUNT).mapToObj(NightPrivacyTest::createHome).toList());
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  @Test
  void theMorningsMoveWithoutTheOneNight() {
    executeRun();

    long[] initial = date.cluster.getLatestRun().getRounds().get(0).round().total();
    assertThat(selectNight(date.getLatestRound().total())).isEqualTo(selectNight(initial));
    assertThat(date.getPeakWatts()).isLessThan(Aggregate.getPeakWatts(initial) * 2 / 3);
    audit.verifyOpenableSums();
  }

  @Test
  void revisedMorningsAreCountedWithoutTheOneNight() {
    executeRun();
    long[] night = selectNight(date.getLatestRound().total());
    date.submitPlans(
        IntStream.rangeClosed(0, 40),
        agent -> {
          PlanSet plans = date.getPlans(agent);
          return plans.withWatts(
              index -> addLoad(plans.getWatts(index), agent == 0 ? 103 : agent, 9, 500 + agent));
        });

    executeRun();

    assertThat(selectNight(date.getLatestRound().total())).isEqualTo(night);
    assertThat(date.getStatus().waitingCount()).isOne();
    audit.verifyOpenableSums();
  }

  private void executeRun() {
    date.executeRun(
        date.createRequest(PEAK, 120, true).withLookahead(HORIZON_COUNT - SLOT_COUNT, PEAK));
  }

  private static long[] selectNight(long[] total) {
    return Arrays.copyOfRange(total, SLOT_COUNT, HORIZON_COUNT);
  }

  private static PlanSet createHome(int agent) {
    int[] base = new SplittableRandom(agent).ints(HORIZON_COUNT, 100, 400).toArray();
    int watts = 1200 + 7 * agent;
    return agent == 0
        ? createPlans(addLoad(base, 71, 9, CAR_WATTS), addLoad(base, 103, 9, CAR_WATTS))
        : createPlans(
            addLoad(base, 70 + agent % 8, 6, watts),
            addLoad(base, agent % 12, 6, watts),
            addLoad(base, 14 + agent % 11, 6, watts));
  }
}
