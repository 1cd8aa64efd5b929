package org.treeplan.testkit.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.timing.AdaptiveTimeout;
import org.treeplan.testkit.simulation.AgentFaultTable;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Mutation;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.device.RecordField;

/** Runs 13 cohorts at fanout 3, so cohort 1 is the parent of cohorts 2 to 4. */
class TreeTrafficTest {
  private static final int AGENT_COUNT = 13 * 32;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1,
          new ClusterShape(
              AGENT_COUNT, AGENT_COUNT, 0, 3, 96, new LinkModel(SECOND / 100, 1_000_000_000, 0)));
  private final Simulation simulation = cluster.getSimulation();
  private final Set<Integer> approvedPools = new HashSet<>();

  /** The simulated time from poll to decision of each move that does not await every member. */
  private final List<Long> moveDurationsNanos = new ArrayList<>();

  private OptionalLong moveStartNanos = OptionalLong.empty();

  @Test
  void silentMembersDoNotDelayAMoveUntilItsTimeout() {
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.MemberAnswer answer
                    && answer.member().agent() % 10 == 0
                    && moveStartNanos.isPresent(),
            AgentFaultTable.PERMANENT_NANOS);
    executeRun();

    assertThat(moveDurationsNanos)
        .hasSizeGreaterThan(2)
        .allSatisfy(nanos -> assertThat(nanos).isLessThan(new AdaptiveTimeout().getNanos()));
  }

  @Test
  void silentSiblingsDoNotKeepACohortOut() {
    silenceHolders(Set.of(3, 4));
    executeRun();

    assertThat(approvedPools).contains(2).doesNotContain(3, 4);
  }

  @Test
  void reportsAFailedMajorityOfASubtree() {
    silenceHolders(Set.of(2, 3, 4));
    executeRun();

    assertThat(
            simulation
                .getReplicas()
                .get(0)
                .getLedger()
                .getLocalState()
                .listRuns()
                .get(0)
                .health()
                .failedCohortCount())
        .isEqualTo(3);
  }

  @Test
  void aMoveDoesNotPollTheCohortsThatTheRootSkips() {
    BitSet skipped = BitSet.valueOf(new long[] {0b11000});
    Set<Integer> polledCohorts = new HashSet<>();
    simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            if (message instanceof Message.RelayPoll relay
                && relay.poll().kind() == IterationKind.MOVE
                && relay.rules().waitNanos() == 0) {
              relay.cohorts().forEach(cohort -> polledCohorts.add(cohort.cohort()));
            }
            return message instanceof Message.Forwarded forwarded
                    && forwarded.call() instanceof Call.RoleResponse response
                    && response.result() instanceof RoleResult.Decision decision
                    && decision
                        .order()
                        .filter(
                            order -> order.kind() == IterationKind.MOVE && order.waitNanos() == 0)
                        .isPresent()
                ? (Message)
                    RecordField.replaceField(message, ".call.result.order.skippedCohorts", skipped)
                : message;
          }
        });

    executeRun();

    assertThat(polledCohorts).hasSize(11).doesNotContain(3, 4);
  }

  private void silenceHolders(Set<Integer> cohorts) {
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.Forwarded forwarded
                    && forwarded.call() instanceof Call.RoleRequest request
                    && request.task() instanceof RoleTask.CheckList list
                    && cohorts.contains(list.scope().cohort())
                    && !cluster.getLatestRun().getRounds().isEmpty(),
            AgentFaultTable.PERMANENT_NANOS);
  }

  private void executeRun() {
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(3, 32, 2, 1),
            new SearchSettings(Objective.of("peak"), 8, false),
            20 * SECOND,
            60 * SECOND,
            true);
    cluster.openRunWithPlans(request);
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.RelayPoll request
                && request.poll().kind() == IterationKind.MOVE
                && request.rules().waitNanos() == 0
                && moveStartNanos.isEmpty()) {
              moveStartNanos = OptionalLong.of(simulation.getEvents().getNanos());
            }
            if (message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleResponse response
                && response.result() instanceof RoleResult.Decision decision) {
              Arrays.stream(decision.approvedPools()).forEach(approvedPools::add);
              moveStartNanos.ifPresent(
                  nanos -> moveDurationsNanos.add(simulation.getEvents().getNanos() - nanos));
              moveStartNanos = OptionalLong.empty();
            }
          }
        });
    new Scenario(cluster, 0).execute();
  }
}
