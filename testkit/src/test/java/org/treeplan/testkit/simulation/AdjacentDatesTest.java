package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;

/** What the operator computes from one date's lookahead and the next date's morning. */
class AdjacentDatesTest {
  private static final int HOME_COUNT = 80;
  private static final int NIGHT_COUNT = 48;

  @Test
  @ExpectedToFail(value = "the rule covers one date", withExceptions = AssertionError.class)
  void doNotGiveTheNightOfAnOfflineHome() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(agent -> createPlans(agent, 0)).toList());
    long[] first = executeRun(date);
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    date.advanceDate();
    date.submitPlans(IntStream.range(0, HOME_COUNT), agent -> createPlans(agent, 1));
    long[] second = executeRun(date);
    int[] profile = date.getCountedWatts(0);

    int[] estimate = new int[NIGHT_COUNT];
    Arrays.setAll(
        estimate, slot -> (int) (first[SLOT_COUNT + slot] - second[slot] + profile[slot]));

    assertThat(estimate).isNotEqualTo(Arrays.copyOf(createPlans(0, 1).getWatts(0), NIGHT_COUNT));
  }

  private static long[] executeRun(SimulatedDate date) {
    date.executeRun(date.createRequest(PEAK, 60, true).withLookahead(NIGHT_COUNT, PEAK));
    return date.getLatestRound().total();
  }

  /** Returns the horizon of day {@code dayIndex} in one forecast for three days. */
  private static PlanSet createPlans(int agent, int dayIndex) {
    int[] watts = new SplittableRandom(agent).ints(3 * SLOT_COUNT, 100, 900).toArray();
    int firstSlot = dayIndex * SLOT_COUNT;
    return SimulatedDate.createPlans(
        Arrays.copyOfRange(watts, firstSlot, firstSlot + SLOT_COUNT + NIGHT_COUNT));
  }
}
