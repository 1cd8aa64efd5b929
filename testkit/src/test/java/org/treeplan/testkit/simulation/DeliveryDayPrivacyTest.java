package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;

/** All homes can move a charge within the lookahead, and one a load of the delivery day too. */
class DeliveryDayPrivacyTest {
  private static final int HOME_COUNT = 160;
  private static final int LOOKAHEAD_COUNT = 48;
  private static final int CHARGE_WATTS = 3700;
  private static final int DAY_WATTS = 1000;
  private static final int EVENING = 76;

  @Test
  @ExpectedToFail(
      value = "moves after midnight count toward min_movers, but hide no change of the day",
      withExceptions = AssertionError.class)
  void deliveryDaysDifferInMinMoversHomes() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT)
                .mapToObj(agent -> createHome(agent, agent == 0 ? DAY_WATTS : 0))
                .toList());

    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(LOOKAHEAD_COUNT, PEAK));

    assertThat(date.cluster.getLatestRun().getRounds())
        .allMatch(entry -> entry.round().total()[EVENING] == DAY_WATTS);
  }

  private static PlanSet createHome(int agent, int dayWatts) {
    SplittableRandom random = new SplittableRandom(agent);
    int[][] plans = new int[8][SLOT_COUNT + LOOKAHEAD_COUNT];
    for (int index = 0; index < plans.length; index++) {
      int chargeSlot = index == 0 ? SLOT_COUNT : random.nextInt(100, 136);
      plans[index] =
          addLoad(
              addLoad(plans[index], chargeSlot, 6, CHARGE_WATTS),
              index == 0 ? EVENING : 50,
              5,
              dayWatts);
    }
    return createPlans(plans);
  }
}
