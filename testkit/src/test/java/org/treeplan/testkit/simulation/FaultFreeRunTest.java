package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

class FaultFreeRunTest {
  @Test
  void allAgentsJoinAndThePeakFalls() {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(2_000, 8, 2, 3, 96, LinkModel.DATA_CENTER));
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(4, 256, 32, 1),
            SearchSettings.create(Objective.of("peak")),
            20 * SECOND,
            120 * SECOND,
            true);
    cluster.openRunWithPlans(request);
    cluster.getSimulation().startMachines();

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    RunTruth run = cluster.getLatestRun();
    assertThat(run.getLatestRound().standardProfileCount()).isZero();
    assertThat(Aggregate.getPeakWatts(run.getLatestRound().total()))
        .isLessThan(Aggregate.getPeakWatts(run.getRounds().get(0).round().total()) * 2 / 3);
    assertThat(cluster.getSimulation().getLog().getCommittedState().getRun(run.getId()).epoch())
        .isEqualTo(1);
    assertThat(cluster.getQueries().getAnswerCount()).isGreaterThan(run.getRounds().size());
  }
}
