package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;

/** An amendment caps two slots at 100 kW. The first has about 225 kW, and the second 25 kW. */
class CappedUpdateTest {
  private static final int HOME_COUNT = 100;
  private static final int REVISED_COUNT = 50;
  private static final int FIRST_SLOT = 70;

  /** Both updates lower the summed shortfall, but one exceeds the cap in the second slot. */
  @ParameterizedTest
  @CsvSource({"1000, 0", "1700, 50"})
  void aLateUpdateIsCountedUnlessItWorsensASlot(int addedWatts, int expectedWaitingCount) {
    SimulatedDate date =
        new SimulatedDate(
            IntStream.range(0, HOME_COUNT).mapToObj(agent -> createHome(agent, 2000, 0)).toList(),
            0);
    date.executeRun(PEAK);
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    Arrays.fill(upperWatts, FIRST_SLOT, FIRST_SLOT + 2, 100_000);
    date.cluster.openRun(
        date.createRequest(PEAK.withLimits(new Limits(new long[0], upperWatts)), 90, false), 0);
    date.waitUntil(
        () ->
            date.cluster.getLatestRun().findBase().isPresent()
                && !date.cluster.getLatestRun().getRounds().isEmpty());
    date.waitUntilStopped();

    date.submitPlans(IntStream.range(0, REVISED_COUNT), agent -> createHome(agent, 0, addedWatts));
    date.cluster.awaitFinalRuns();

    assertThat(date.countWaitingAgents()).isEqualTo(expectedWaitingCount);
    date.cluster.checkFinalState();
  }

  private static PlanSet createHome(int agent, int firstWatts, int secondWatts) {
    int[] base = new SplittableRandom(agent).ints(SLOT_COUNT, 100, 400).toArray();
    return SimulatedDate.createPlans(
        addLoad(addLoad(base, FIRST_SLOT, 1, firstWatts), FIRST_SLOT + 1, 1, secondWatts));
  }
}
