package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;

class PartialBatchTest {
  private static final int AGENT_COUNT = 600;
  private static final int REVISIONS_PER_SECOND = 8;
  private static final long LAST_BATCH_MILLIS = 15_000;

  private final SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(AGENT_COUNT), 0);
  private final List<Integer> crashedHolders = new ArrayList<>();

  @Test
  void opensTheCohortThatTheLastBatchHasLost() {
    date.startRun(SimulatedDate.PEAK, 120);
    long batchAtMillis =
        date.cluster.getLatestRun().getSpec().getCloseAtMillis() - LAST_BATCH_MILLIS;
    long untilBatchNanos =
        (batchAtMillis - date.simulation.getWallClockMillis()) * EventQueue.MILLISECOND;
    // Half of the homes revise up to 2 s before the last batch, and the stream goes on.
    IntStream.range(0, AGENT_COUNT / 2 + 15 * REVISIONS_PER_SECOND)
        .forEach(
            agent ->
                date.simulation
                    .getEvents()
                    .schedule(
                        untilBatchNanos
                            - 2 * SECOND
                            + (agent - AGENT_COUNT / 2) * SECOND / REVISIONS_PER_SECOND,
                        () -> date.raisePlans(IntStream.of(agent), -1 - agent % 50)));
    crashHolderOfBatchAt(batchAtMillis);

    date.cluster.awaitFinalRuns();

    assertThat(crashedHolders).hasSize(1);
    assertThat(date.streamEstimatedAgents()).allMatch(agent -> agent >= AGENT_COUNT / 2);
  }

  private void crashHolderOfBatchAt(long batchAtMillis) {
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.RelayPoll relay
                && relay.poll().kind() == IterationKind.JOIN
                && !relay.cohorts().isEmpty()
                && date.simulation.getWallClockMillis() >= batchAtMillis
                && crashedHolders.isEmpty()) {
              int holder = relay.cohorts().get(0).holders().get(0).agent();
              crashedHolders.add(holder);
              date.simulation.getAgentFaults().crashAgent(holder, 4 * SECOND);
            }
          }
        });
  }
}
