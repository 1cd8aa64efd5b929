package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** All homes can move a charge within the lookahead, and one a load of the delivery day too. */
class DeliveryDayPrivacyTest {
  private static final int HOME_COUNT = 160;
  private static final int LOOKAHEAD_COUNT = 48;
  private static final int CHARGE_WATTS = 3700;
  private static final int DAY_WATTS = 1000;
  private static final int BASE_WATTS = 100;
  private static final int EVENING = 76;

  @Test
  void deliveryDaysDifferInMinMoversHomes() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT)
                .mapToObj(agent -> createHome(agent, agent == 0 ? DAY_WATTS : 0))
                .toList());

    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(LOOKAHEAD_COUNT, PEAK));

    assertThat(date.cluster.getLatestRun().getRounds())
        .allMatch(entry -> entry.round().total()[EVENING] == HOME_COUNT * BASE_WATTS + DAY_WATTS);
    assertThat(Aggregate.getPeakWatts(date.getLatestRound().total()))
        .isLessThan(HOME_COUNT * CHARGE_WATTS / 3L);
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  private static PlanSet createHome(int agent, int dayWatts) {
    SplittableRandom random = new SplittableRandom(agent);
    int[][] plans = new int[8][SLOT_COUNT + LOOKAHEAD_COUNT];
    for (int index = 0; index < plans.length; index++) {
      int chargeSlot = index == 0 ? SLOT_COUNT : random.nextInt(100, 136);
      plans[index] =
          addLoad(
              addLoad(
                  addLoad(plans[index], 0, SLOT_COUNT + LOOKAHEAD_COUNT, BASE_WATTS),
                  chargeSlot,
                  6,
                  CHARGE_WATTS),
              index == 0 ? EVENING : 50,
              5,
              dayWatts);
    }
    return createPlans(plans);
  }
}
