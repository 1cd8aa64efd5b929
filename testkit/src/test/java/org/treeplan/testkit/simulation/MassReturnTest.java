package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class MassReturnTest {
  private static final int AGENT_COUNT = 6_400;

  @Test
  void restartsTheSearchWhenAThirdOfTheHomesReturns() {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 8, LinkModel.DATA_CENTER));
    Simulation simulation = cluster.getSimulation();
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(4, 512, 32, 1),
            new SearchSettings(Objective.of("peak"), 10, true),
            20 * SECOND,
            60 * SECOND,
            true);
    cluster.openRunWithPlans(request);
    List<Double> smoothings = new ArrayList<>();
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.Envelope envelope
                && envelope.scope().kind() == IterationKind.MOVE
                && envelope.scope().cohort() == 1
                && envelope.body() instanceof AgentMessage.Down down) {
              smoothings.add(down.signal().orElseThrow().smoothing());
            }
          }
        });
    simulation
        .getNetwork()
        .addFilter(
            (from, to, message) ->
                message instanceof Message.Envelope envelope
                    && envelope.scope().kind() == IterationKind.MOVE
                    && envelope.body() instanceof AgentMessage.MemberPoll
                    && to < 3
                    && smoothings.size() <= 8,
            AgentFaultTable.PERMANENT_NANOS);
    simulation.startMachines();
    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    assertThat(smoothings.get(8)).isLessThan(smoothings.get(0));
    assertThat(smoothings.get(9)).isEqualTo(smoothings.get(0));
  }
}
