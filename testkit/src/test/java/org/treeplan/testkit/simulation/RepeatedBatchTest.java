package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first run has subtracted a batch of 48 revisions. An amendment must count those homes. */
class RepeatedBatchTest {
  private static final int REVISING_COUNT = 48;

  private final SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(300), 0);

  @BeforeEach
  void subtractBatch() {
    date.startRun(PEAK, 100);
    date.waitUntilStopped();
    date.raisePlans(IntStream.range(0, REVISING_COUNT), 3000);
    date.cluster.awaitFinalRuns();
    date.waitUntil(() -> date.streamEstimatedAgents().count() == REVISING_COUNT);
  }

  @Test
  void countsHomesThatReviseAgain() {
    date.raisePlans(IntStream.range(0, REVISING_COUNT), 100);

    date.executeRun(PEAK);

    assertThat(date.streamEstimatedAgents()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "a group below twice min_movers cannot be split",
      withExceptions = AssertionError.class)
  void countsTheRestAfterOneHomeDisconnects() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);

    date.executeRun(PEAK);

    assertThat(date.streamEstimatedAgents()).isSubsetOf(0);
  }
}
