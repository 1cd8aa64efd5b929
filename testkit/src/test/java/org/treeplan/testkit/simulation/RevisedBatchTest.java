package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Homes whose batch was subtracted revise again, and keep the energy of that revision. */
@Execution(ExecutionMode.CONCURRENT)
class RevisedBatchTest {
  private static final int AGENT_COUNT = 120;
  private static final int REVISING_COUNT = 80;
  private static final int MIN_MOVERS = TreeSettings.DEFAULT_MIN_MOVERS;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(
          IntStream.range(0, AGENT_COUNT).mapToObj(agent -> createPlans(agent, 0, 72)).toList());
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  @ParameterizedTest
  @CsvSource({"0, 0", "1, " + MIN_MOVERS})
  void anAmendmentCountsTheSecondRevision(int firstAgent, int estimateCount) {
    subtractFirstRevision(60);
    date.cluster.awaitFinalRuns();
    submitPlans(firstAgent, 500, 60);
    date.executeRun(PEAK);

    assertThat(date.streamEstimatedAgents()).hasSize(estimateCount);
    audit.verifyOpenableSums();
  }

  @Test
  void anAmendmentCountsASecondRevisionThatWasSubtractedToo() {
    subtractFirstRevision(120);
    submitPlans(0, 500, 60);
    date.cluster.awaitFinalRuns();
    assertThat(date.streamEstimatedAgents()).hasSize(REVISING_COUNT);
    date.executeRun(PEAK);

    assertThat(date.streamEstimatedAgents()).isEmpty();
    audit.verifyOpenableSums();
  }

  private void subtractFirstRevision(int windowSeconds) {
    date.startRun(PEAK, windowSeconds);
    date.waitUntilStopped();
    submitPlans(0, 500, 72);
    date.waitUntil(
        () ->
            !date.simulation
                .getLog()
                .getCommittedState()
                .getReleasedOffers(date.cluster.getLatestRun().getSpec().key())
                .groups()
                .isEmpty());
    date.simulation.getEvents().runFor(5_000_000_000L);
  }

  private void submitPlans(int firstAgent, int baseWatts, int slot) {
    date.submitPlans(
        IntStream.range(firstAgent, REVISING_COUNT), agent -> createPlans(agent, baseWatts, slot));
  }

  private static PlanSet createPlans(int agent, int baseWatts, int slot) {
    return SimulatedDate.createPlans(
        addLoad(addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, baseWatts), slot, 16, 100 + agent));
  }
}
