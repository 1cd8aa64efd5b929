package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;

/** An update in which fewer than {@code min_movers} plans have load after midnight. */
class LateLongPlanTest {
  private static final int AGENT_COUNT = 180;
  private static final int LATE_COUNT = 60;
  private static final int LATE_LONG_COUNT = 5;
  private static final int LOOKAHEAD_COUNT = 48;
  private static final int EVENING = 72;
  private static final int LOAD_WATTS = 2000;

  @Test
  void aFewLongPlansWaitAndKeepNoShortPlanOut() {
    var date =
        new SimulatedDate(
            IntStream.range(0, AGENT_COUNT).mapToObj(LateLongPlanTest::createPlans).toList(),
            LATE_COUNT);
    executeRun(date);

    date.submitPlans(IntStream.range(0, LATE_COUNT), date::getPlans);
    executeRun(date);

    assertThat(
            IntStream.range(0, AGENT_COUNT)
                .filter(agent -> date.getCountedWatts(agent)[EVENING] != LOAD_WATTS))
        .containsExactly(0, 1, 2, 3, 4);
    assertThat(date.getStatus().waitingCount()).isEqualTo(LATE_LONG_COUNT);
  }

  private static void executeRun(SimulatedDate date) {
    date.executeRun(date.createRequest(PEAK, 300, true).withLookahead(LOOKAHEAD_COUNT, PEAK));
  }

  private static PlanSet createPlans(int agent) {
    int[] watts = addLoad(new int[SLOT_COUNT], EVENING, 4, LOAD_WATTS);
    return SimulatedDate.createPlans(
        agent < LATE_LONG_COUNT || agent >= LATE_COUNT
            ? addLoad(Arrays.copyOf(watts, SLOT_COUNT + LOOKAHEAD_COUNT), SLOT_COUNT + 4, 4, 1000)
            : watts);
  }
}
