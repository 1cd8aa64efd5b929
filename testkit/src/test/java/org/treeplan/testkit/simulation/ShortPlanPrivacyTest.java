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
import org.treeplan.core.plan.PlanSet;

/** Only the plans of home 0 end at midnight, so only its morning is repeated in the lookahead. */
class ShortPlanPrivacyTest {
  private static final int HOME_COUNT = 120;
  private static final int NIGHT_COUNT = 48;
  private static final int CHARGE_SLOT = 7;

  @Test
  void theLookaheadDoesNotGiveTheMorningOfTheOnlyShortPlan() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(ShortPlanPrivacyTest::createHome).toList());
    long[] initial = executeRun(date);
    date.submitPlans(
        IntStream.rangeClosed(0, 40),
        agent -> {
          int[] watts = date.getPlans(agent).getWatts(0);
          return createPlans(agent == 0 ? addCharge(watts) : addLoad(watts, agent, 9, 500 + agent));
        });

    long[] latest = executeRun(date);

    int[] difference = new int[NIGHT_COUNT];
    Arrays.setAll(
        difference, slot -> (int) (latest[SLOT_COUNT + slot] - initial[SLOT_COUNT + slot]));
    assertThat(difference).isNotEqualTo(addCharge(new int[NIGHT_COUNT]));
  }

  private static long[] executeRun(SimulatedDate date) {
    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(NIGHT_COUNT, PEAK));
    return date.getLatestRound().total();
  }

  private static int[] addCharge(int[] baseWatts) {
    return addLoad(baseWatts, CHARGE_SLOT, 9, 7360);
  }

  private static PlanSet createHome(int agent) {
    int slotCount = agent == 0 ? SLOT_COUNT : SLOT_COUNT + NIGHT_COUNT;
    return createPlans(new SplittableRandom(agent).ints(slotCount, 100, 400).toArray());
  }
}
