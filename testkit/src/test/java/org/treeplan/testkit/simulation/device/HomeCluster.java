package org.treeplan.testkit.simulation.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Mutation;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.scenario.Scenario;

/**
 * One run of enrolled homes in seven cohorts on three levels, which lasts until its final entry is
 * due.
 */
final class HomeCluster {
  static final int HOME_COUNT = 112;

  final CheckedCluster cluster =
      new CheckedCluster(
          1, new ClusterShape(HOME_COUNT, HOME_COUNT, HOME_COUNT, 3, 24, LinkModel.DATA_CENTER));
  final Simulation simulation = cluster.getSimulation();

  HomeCluster() {
    cluster.openRunWithPlans(
        cluster.createRequest(
            TreeSettings.create(2, 16, 4, 1),
            SearchSettings.create(Objective.of("peak")),
            3 * SECOND,
            15 * SECOND,
            false));
  }

  /** Runs with every checker and the privacy audit, and requires that the healthy homes finish. */
  RunStatus executeRun() {
    new Scenario(cluster, 0).execute();
    RunTruth run = cluster.getLatestRun();
    short[] planIndexes = run.getRounds().get(run.getRounds().size() - 1).planIndexes();
    assertThat(IntStream.range(0, HOME_COUNT).filter(agent -> planIndexes[agent] < 0))
        .as("homes without a plan")
        .allMatch(simulation.getDeviceFaults()::isFaulty);
    assertThat(Aggregate.getPeakWatts(run.getLatestRound().total()))
        .isLessThan(Aggregate.getPeakWatts(run.getRounds().get(0).round().total()) * 3 / 4);
    return simulation.getReplicas().get(0).getLedger().getLocalState().getRun(run.getId());
  }

  void rewriteMessages(UnaryOperator<Message> rewrite) {
    simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            return rewrite.apply(message);
          }
        });
  }
}
