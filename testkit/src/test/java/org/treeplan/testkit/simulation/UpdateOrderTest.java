package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;

/** When the replies of an update are collected, and from which total it starts. */
class UpdateOrderTest {
  private static final int HOME_COUNT = 400;
  private static final int GROUP_SIZE = 50;
  private static final int SLOW_AGENT = 0;

  private final SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(HOME_COUNT), 0);
  private final UpdateRecorder updates = UpdateRecorder.attachTo(date.simulation);

  @Test
  void aSlowHomeIsNotPolledAgainForTheUpdateAtTheGate() {
    date.simulation.getAgentFaults().setPermanentDelay(SLOW_AGENT, 5 * SECOND);
    RunRequest request = date.createRequest(PEAK, 200, false);
    long gateMillis = request.startAtMillis() + 60_000;
    date.cluster.openRun(request.withGateClosure(gateMillis), 0);
    date.simulation.getEvents().runFor(25 * SECOND);
    date.raisePlans(IntStream.range(0, GROUP_SIZE), 100);
    date.simulation.getEvents().runFor(15 * SECOND);
    List<IterationKind> kinds = recordPolls(SLOW_AGENT);

    date.waitUntil(() -> date.simulation.getWallClockMillis() >= gateMillis - 5_000);
    assertThat(kinds).containsOnly(IterationKind.UPDATE_ROLL_CALL);
    kinds.clear();
    date.waitUntil(() -> !updates.listUpdates().isEmpty());

    assertThat(kinds).isEmpty();
    assertThat(updates.listUpdates().get(0)).hasSize(GROUP_SIZE).contains(SLOW_AGENT);
  }

  @Test
  void anUpdateThatDoesNotFitKeepsNoLaterOneOut() {
    date.startRun(PEAK, 300);
    date.waitUntilStopped();
    date.raisePlans(IntStream.range(0, GROUP_SIZE), 1_000);
    date.waitUntil(() -> !updates.listUpdates().isEmpty());
    date.raisePlans(IntStream.range(GROUP_SIZE, 2 * GROUP_SIZE), -100);

    date.cluster.awaitFinalRuns();

    assertThat(date.streamWaitingAgents())
        .isEqualTo(IntStream.range(0, GROUP_SIZE).boxed().toList());
  }

  @Test
  void aRevisionJustBeforeTheCloseIsReported() {
    date.startRun(PEAK, 120);
    long closeMillis = date.cluster.getLatestRun().getSpec().getCloseAtMillis();
    date.waitUntil(() -> date.simulation.getWallClockMillis() >= closeMillis - 400);
    date.raisePlans(IntStream.range(0, 5), 100);

    date.cluster.awaitFinalRuns();

    assertThat(date.countWaitingAgents()).isEqualTo(5);
  }

  /** Returns a list that gets the kind of each later poll of {@code agent}. */
  private List<IterationKind> recordPolls(int agent) {
    List<IterationKind> kinds = new ArrayList<>();
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.HostPoll poll
                && poll.cohorts().stream()
                    .flatMapToInt(cohort -> Arrays.stream(cohort.agents()))
                    .anyMatch(polled -> polled == agent)) {
              kinds.add(poll.poll().kind());
            }
          }
        });
    return kinds;
  }
}
