package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;

class PartialUpdateTest {
  private static final int AGENT_COUNT = 600;
  private static final int REVISIONS_PER_SECOND = 8;
  private static final long LAST_UPDATE_MILLIS = 15_000;

  private SimulatedDate date;
  private final List<Integer> crashedHolders = new ArrayList<>();

  @Test
  void opensTheCohortThatTheLastUpdateHasLost() {
    date = new SimulatedDate(WorkloadRun.generateHomes(AGENT_COUNT), 0);
    date.startRun(SimulatedDate.PEAK, 120);
    long updateAtMillis =
        date.cluster.getLatestRun().getSpec().getCloseAtMillis() - LAST_UPDATE_MILLIS;
    long untilUpdateNanos =
        (updateAtMillis - date.simulation.getWallClockMillis()) * EventQueue.MILLISECOND;
    // Half of the homes revise up to 2 s before the last update, and the stream goes on.
    IntStream.range(0, AGENT_COUNT / 2 + 15 * REVISIONS_PER_SECOND)
        .forEach(
            agent ->
                date.simulation
                    .getEvents()
                    .schedule(
                        untilUpdateNanos
                            - 2 * SECOND
                            + (agent - AGENT_COUNT / 2) * SECOND / REVISIONS_PER_SECOND,
                        () -> date.raisePlans(IntStream.of(agent), -1 - agent % 50)));
    crashHolderOfUpdateAt(updateAtMillis);

    date.cluster.awaitFinalRuns();

    assertThat(crashedHolders).hasSize(1);
    assertThat(date.streamWaitingAgents()).allMatch(agent -> agent >= AGENT_COUNT / 2);
  }

  /** Each of the four cohorts has too few of the revisions for an update of its own. */
  @Test
  void repeatsTheGatesUpdateForACohortThatHasFailed() {
    date = new SimulatedDate(WorkloadRun.generateHomes(2048), 0);
    RunRequest request = date.createRequest(SimulatedDate.PEAK, 60, false);
    long gateMillis = request.startAtMillis() + 20_000;
    date.cluster.openRun(request.withGateClosure(gateMillis), 0);
    date.simulation.getEvents().runFor(15 * SECOND);
    date.raisePlans(IntStream.range(0, 80), 500);
    crashHolderOfUpdateAt(gateMillis);

    date.cluster.awaitFinalRuns();

    assertThat(crashedHolders).hasSize(1);
    assertThat(date.streamWaitingAgents()).isSubsetOf(crashedHolders);
  }

  private void crashHolderOfUpdateAt(long updateAtMillis) {
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.RelayPoll relay
                && relay.poll().kind() == IterationKind.UPDATE
                && !relay.cohorts().isEmpty()
                && date.simulation.getWallClockMillis() >= updateAtMillis
                && crashedHolders.isEmpty()) {
              int holder = relay.cohorts().get(0).holders().get(0).agent();
              crashedHolders.add(holder);
              date.simulation.getAgentFaults().crashAgent(holder, 4 * SECOND);
            }
          }
        });
  }
}
