package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class LateAdmissionTest {
  private static final int AGENT_COUNT = 600;
  private static final int LATE_COUNT = 150;

  private final CheckedCluster cluster =
      new CheckedCluster(1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 96, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();
  private final RunRequest request =
      cluster.createRequest(
          TreeSettings.create(4, 256, 32, 1),
          SearchSettings.create(Objective.of("peak")),
          20 * SECOND,
          120 * SECOND,
          false);

  @Test
  void admitsAllLateAgentsWhenASmallRemainderReturnsLast() {
    IntStream.range(0, 20)
        .forEach(agent -> simulation.getAgentFaults().crashAgent(agent, 45 * SECOND));
    startRun(() -> cluster.submitPlans(request, IntStream.range(0, LATE_COUNT), 0));

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    assertThat(getStatus().joinedCount()).isEqualTo(AGENT_COUNT);
  }

  @Test
  void reportsAndRetriesABatchThatRaisesTheCost() {
    startRun(this::submitExcessivePlans);

    Set<Long> joinIterations = recordJoinIterations();
    simulation.getEvents().runFor(65 * SECOND);
    RunStatus afterRejection = getStatus();
    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    assertThat(afterRejection.health().hasRejectedJoins()).isTrue();
    assertThat(joinIterations).as("round 0, the rejected join and a retry").hasSizeGreaterThan(2);
    assertThat(getStatus().waitingCount()).isEqualTo(LATE_COUNT);
  }

  @Test
  void admitsAHomeThatArrivesAfterARejectedBatch() {
    simulation.getAgentFaults().crashAgent(LATE_COUNT, 45 * SECOND);
    startRun(this::submitExcessivePlans);
    PlanSet withoutLoad = new PlanSet(new int[1][request.getSlotCount()], new long[1], 0);
    simulation
        .getEvents()
        .schedule(
            40 * SECOND, () -> simulation.submitPlans(LATE_COUNT, request.date(), withoutLoad));

    cluster.awaitFinalRuns();

    cluster.checkFinalState();
    assertThat(getStatus().joinedCount()).isEqualTo(AGENT_COUNT - LATE_COUNT);
  }

  @Test
  void admitsLateAgentsWhileAllJoinedAgentsAreOffline() {
    // Holders need three hosts, so the late agents are spread over all.
    IntPredicate isLate = agent -> agent % 5 < 2;
    PlanSet withoutLoad = new PlanSet(new int[1][request.getSlotCount()], new long[1], 0);
    startRun(
        isLate,
        () ->
            IntStream.range(0, AGENT_COUNT)
                .filter(isLate)
                .forEach(agent -> simulation.submitPlans(agent, request.date(), withoutLoad)));
    simulation
        .getEvents()
        .runUntil(
            () ->
                cluster.getRounds().getRuns().stream().anyMatch(run -> !run.getRounds().isEmpty()),
            30 * SECOND);
    IntStream.range(0, AGENT_COUNT)
        .filter(isLate.negate())
        .forEach(
            agent ->
                simulation.getAgentFaults().crashAgent(agent, AgentFaultTable.PERMANENT_NANOS));

    cluster.awaitFinalRuns();

    assertThat(cluster.getLatestRun().getLatestRound().standardProfileCount()).isZero();
  }

  /** Each opening exposes the joins once more. */
  @Test
  void lateAnswersDoNotReopenARejectedBatch() {
    IntStream.range(0, LATE_COUNT)
        .forEach(agent -> simulation.getAgentFaults().setPermanentDelay(agent, SECOND / 2));
    startRun(this::submitExcessivePlans);
    Set<Long> joinIterations = recordJoinIterations();

    simulation.getEvents().runFor(20 * SECOND);
    simulation.getEvents().runUntil(() -> getStatus().health().hasRejectedJoins(), 60 * SECOND);
    joinIterations.clear();
    simulation.getEvents().runFor(10 * SECOND);

    assertThat(joinIterations).isEmpty();
    assertThat(getStatus().health().hasRejectedJoins()).isTrue();
  }

  private Set<Long> recordJoinIterations() {
    Set<Long> joinIterations = new HashSet<>();
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.RelayPoll relay
                && relay.poll().kind() == IterationKind.JOIN) {
              joinIterations.add(relay.poll().iteration());
            }
          }
        });
    return joinIterations;
  }

  private void submitExcessivePlans() {
    int[] watts = new int[request.getSlotCount()];
    Arrays.fill(watts, 5000);
    PlanSet plans = new PlanSet(new int[][] {watts}, new long[1], 0);
    IntStream.range(0, LATE_COUNT)
        .forEach(agent -> simulation.submitPlans(agent, request.date(), plans));
  }

  private void startRun(Runnable submitLatePlans) {
    startRun(agent -> agent < LATE_COUNT, submitLatePlans);
  }

  private void startRun(IntPredicate isLate, Runnable submitLatePlans) {
    cluster.submitPlans(request, IntStream.range(0, AGENT_COUNT).filter(isLate.negate()), 0);
    simulation.getEvents().schedule(30 * SECOND, submitLatePlans);
    cluster.openRun(request, 0);
    simulation.startMachines();
  }

  private RunStatus getStatus() {
    return simulation
        .getReplicas()
        .get(0)
        .getLedger()
        .getLocalState()
        .getRun(cluster.getLatestRun().getId());
  }
}
