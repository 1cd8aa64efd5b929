package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Amendments in a row, under the privacy audit. */
class RollingAmendmentTest {
  private static final int AMENDMENT_COUNT = 6;
  private static final int HOME_COUNT = 150;
  private static final int REVISED_COUNT = 40;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT));
  private final Random random = new Random(1);

  @Test
  void eachCountsItsRevisionsWithOneSeenTotalAndNoMove() {
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(PEAK);
    for (int slot = 1; slot <= AMENDMENT_COUNT; slot++) {
      int firstSlot = slot;
      int seenCount = date.cluster.getRounds().getRecordedTotals().size();
      date.submitPlans(
          IntStream.of(random.ints(0, HOME_COUNT).distinct().limit(REVISED_COUNT).toArray()),
          agent -> addLoad(date.getPlans(agent), firstSlot));

      date.executeRun(
          date.createRequest(PEAK, 120, true)
              .withFrozenSlotCount(slot)
              .withTerms(RunTerms.createRolling()));

      assertThat(date.countWaitingAgents()).as("waiting at slot %d", slot).isZero();
      assertThat(date.cluster.getRounds().getRecordedTotals()).hasSize(seenCount + 1);
      assertThat(date.getLatestRound().iteration()).isZero();
      assertThat(date.getStopReport().reason()).isEqualTo(StopReason.LIMITS_MET);
    }
    audit.verifyOpenableSums();
    date.cluster.checkFinalState();
  }

  private PlanSet addLoad(PlanSet plans, int firstSlot) {
    int startSlot = random.nextInt(firstSlot, SLOT_COUNT);
    int slotCount = Math.min(8, SLOT_COUNT - startSlot);
    int watts = random.nextInt(500, 2000);
    return plans.withWatts(
        index -> SimulatedDate.addLoad(plans.getWatts(index), startSlot, slotCount, watts));
  }
}
