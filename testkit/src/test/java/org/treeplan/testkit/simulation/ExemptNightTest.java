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
import org.treeplan.testkit.privacy.PrivacyAudit;

/**
 * One round has two sums. In the first, homes with short plans revise, and only home 0 its morning.
 * In the second, homes with long plans move into the morning, and keep their nights.
 */
class ExemptNightTest {
  private static final int SHORT_COUNT = 40;
  private static final int HOME_COUNT = 120;
  private static final int NIGHT_COUNT = 48;

  @Test
  @ExpectedToFail(
      value = "the night of a sum without a change of the lookahead is exempt",
      withExceptions = Violation.class)
  void twoSumsOfARoundDoNotGiveTheMorningOfOneShortPlan() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(ExemptNightTest::createHome).toList());
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.setOptedOut(IntStream.range(SHORT_COUNT, HOME_COUNT), true);
    executeRun(date);
    date.setOptedOut(IntStream.range(SHORT_COUNT, HOME_COUNT), false);
    date.submitPlans(
        IntStream.range(0, SHORT_COUNT),
        agent ->
            createPlans(
                addLoad(date.getPlans(agent).getWatts(0), agent == 0 ? 7 : 50, 9, 500 + agent)));

    executeRun(date);

    assertThat(date.countWaitingAgents()).isLessThanOrEqualTo(1);
    audit.verifyOpenableSums();
  }

  private static void executeRun(SimulatedDate date) {
    date.executeRun(date.createRequest(PEAK, 120, true).withLookahead(NIGHT_COUNT, PEAK));
  }

  private static PlanSet createHome(int agent) {
    int slotCount = agent < SHORT_COUNT ? SLOT_COUNT : SLOT_COUNT + NIGHT_COUNT;
    int[] base = new SplittableRandom(agent).ints(slotCount, 100, 400).toArray();
    int watts = 1200 + 7 * agent;
    return agent < SHORT_COUNT
        ? createPlans(base)
        : createPlans(addLoad(base, 70, 6, watts), addLoad(base, agent % 40, 6, watts));
  }
}
