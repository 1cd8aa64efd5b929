package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.treeplan.protocol.run.RunRequest;

/** Sites that have accepted exposure revise in a window of 300 s. */
@Execution(ExecutionMode.CONCURRENT)
class ExposedRevisionTest {
  private static final int AGENT_COUNT = 200;
  private static final int SITE_COUNT = 30;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(AGENT_COUNT));

  @BeforeEach
  void exposeSites() {
    date.raisePlans(IntStream.range(0, SITE_COUNT), 40_000);
  }

  @Test
  void countsALowerLoadWithoutWaiting() {
    date.startRun(SimulatedDate.PEAK, 300);

    date.raisePlans(IntStream.range(0, SITE_COUNT), -2000);
    date.simulation.getEvents().runFor(10 * SECOND);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void countsARiseInBurstsBeforeTheGate() {
    RunRequest request = date.createRequest(SimulatedDate.PEAK, 300, false);
    date.cluster.openRun(request.withGateClosure(request.startAtMillis() + 150_000), 0);
    date.simulation.getEvents().runFor(12 * SECOND);

    for (int burst = 0; burst < 3; burst++) {
      date.raisePlans(IntStream.range(0, SITE_COUNT), 200);
      date.simulation.getEvents().runFor(47 * SECOND);
    }
    date.cluster.awaitFinalRuns();

    assertThat(date.streamWaitingAgents()).isEmpty();
  }
}
