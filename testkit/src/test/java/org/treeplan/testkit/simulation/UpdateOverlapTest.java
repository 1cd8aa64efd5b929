package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;

/** Nearly all homes raise their plans before the gate, and one slow home just before it. */
class UpdateOverlapTest {
  private static final int HOME_COUNT = 600;
  private static final int SLOW_AGENT = 0;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT));
  private final List<Long> moveMillis = new ArrayList<>();
  private int slowHomeHolder;
  private int root;

  @Test
  void theSearchBeginsAtTheGateAndItsFirstRoundCountsTheSlowHome() {
    long gateMillis = runUntilFirstMove();

    assertThat(moveMillis.get(0) - gateMillis).isBetween(0L, 1_000L);
    date.waitUntil(() -> date.getLatestRound().number() > 0);
    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void theSlowHomeIsCountedAlthoughTheLossOfAHolderVoidsItsReply() {
    long gateMillis = runUntilFirstMove();
    date.waitUntil(() -> date.simulation.getWallClockMillis() >= gateMillis + 2_000);

    date.simulation.getHost(slowHomeHolder).killFor(SECOND);

    date.cluster.awaitFinalRuns();
    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void theFirstRoundOfANewRootAndLeaderCountsTheSlowHome() {
    runUntilFirstMove();
    int firstRoot = root;

    date.simulation.getHost(firstRoot).killFor(SECOND);
    date.simulation.getLog().findLeader().orElseThrow().killFor(5 * SECOND);

    date.waitUntil(() -> date.getLatestRound().number() > 0);
    assertThat(root).isNotEqualTo(firstRoot);
    assertThat(date.streamWaitingAgents()).doesNotContain(SLOW_AGENT);
  }

  /** Returns the time of gate closure. */
  private long runUntilFirstMove() {
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.HostPoll poll) {
              recordPoll(poll);
            }
          }
        });
    RunRequest request = date.createRequest(PEAK, 200, false);
    long gateMillis = request.startAtMillis() + 60_000;
    date.cluster.openRun(request.withGateClosure(gateMillis), 0);
    date.simulation.getEvents().runFor(25 * SECOND);
    date.raisePlans(IntStream.range(1, HOME_COUNT), 100);
    date.simulation
        .getEvents()
        .runFor(SECOND * (gateMillis - 200 - date.simulation.getWallClockMillis()) / 1_000);
    date.simulation.getAgentFaults().setPermanentDelay(SLOW_AGENT, 6 * SECOND);
    date.raisePlans(IntStream.of(SLOW_AGENT), 100);
    date.waitUntil(() -> !moveMillis.isEmpty());
    return gateMillis;
  }

  private void recordPoll(Message.HostPoll poll) {
    root = poll.poll().grant().grant().root();
    if (poll.poll().kind() == IterationKind.MOVE) {
      moveMillis.add(date.simulation.getWallClockMillis());
    }
    for (CohortPoll cohort : poll.cohorts()) {
      if (cohort.agents()[0] == SLOW_AGENT && !cohort.holders().isEmpty()) {
        slowHomeHolder = cohort.holders().get(0).agent();
      }
    }
  }
}
