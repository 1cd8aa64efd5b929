package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.attendance.AgentStatus;

class SlowHomeStatusTest {
  @Test
  void aHomeWhoseAnswerWaitsAtItsGatewayIsNotOffline() {
    SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(200), 0);
    date.startRun(SimulatedDate.PEAK, 120);
    IntStream.range(0, 36)
        .forEach(
            agent ->
                date.simulation
                    .getAgentFaults()
                    .setPermanentDelay(agent, (30 + agent) * SECOND / 10));

    while (!date.cluster.getLatestRun().isFinal()) {
      date.simulation.getEvents().runFor(SECOND / 2);
      assertThat(
              date.simulation
                  .getLog()
                  .getCommittedState()
                  .getAttendance(date.cluster.getLatestRun().getId())
                  .countAgents(AgentStatus.OFFLINE))
          .as("at %d ns", date.simulation.getEvents().getNanos())
          .isZero();
    }
  }
}
