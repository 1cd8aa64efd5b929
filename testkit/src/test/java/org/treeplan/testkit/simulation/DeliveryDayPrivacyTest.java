package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;

/** All homes can move a charge within the lookahead, and some a load of the delivery day too. */
class DeliveryDayPrivacyTest {
  private static final int HOME_COUNT = 160;
  private static final int LOOKAHEAD_COUNT = 48;
  private static final int CHARGE_WATTS = 3700;
  private static final int DAY_WATTS = 1000;
  private static final int EVENING = 76;

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void aPeakRunMovesTheChargesButNotAFewLoadsOfTheDay(int dayHomeCount) {
    SimulatedDate date = createDate(dayHomeCount);

    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(LOOKAHEAD_COUNT, PEAK));

    assertThat(date.cluster.getLatestRun().getRounds())
        .allMatch(entry -> entry.round().total()[EVENING] == (long) DAY_WATTS * dayHomeCount);
    assertThat(date.getPeakWatts()).isLessThan(HOME_COUNT * CHARGE_WATTS / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 80})
  void aPriceRunMovesTheChargesAndNoneOrManyLoadsOfTheDay(int dayHomeCount) {
    long[] total = executePriceRun(dayHomeCount);

    int keptCount = dayHomeCount < 32 ? dayHomeCount : 0;
    assertThat(total[EVENING]).isEqualTo((long) DAY_WATTS * keptCount);
    assertThat(total[SLOT_COUNT]).isEqualTo((long) CHARGE_WATTS * keptCount);
  }

  @Test
  @ExpectedToFail(
      value = "the root proves only half of min_movers for the delivery day",
      withExceptions = AssertionError.class)
  void deliveryDaysDifferInMinMoversHomes() {
    assertThat(executePriceRun(24)[EVENING]).isEqualTo(24L * DAY_WATTS);
  }

  /** Only the slots of the default plans' loads have a higher price. */
  private static long[] executePriceRun(int dayHomeCount) {
    long[] prices =
        LongStream.range(0, SLOT_COUNT + LOOKAHEAD_COUNT)
            .map(slot -> slot == EVENING || slot == SLOT_COUNT ? 30 : 20)
            .toArray();
    SimulatedDate date = createDate(dayHomeCount);
    date.executeRun(
        date.createRequest(Objective.of("price", Arrays.copyOf(prices, SLOT_COUNT)), 120, true)
            .withLookahead(LOOKAHEAD_COUNT, Objective.of("price", prices)));
    return date.getLatestRound().total();
  }

  private static SimulatedDate createDate(int dayHomeCount) {
    return SimulatedDate.createEnrolled(
        IntStream.range(0, HOME_COUNT)
            .mapToObj(agent -> createHome(agent, agent < dayHomeCount ? DAY_WATTS : 0))
            .toList());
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
