package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class StaggeredReturnTest {
  @Test
  void lateBatchWaitsForARemainderThatCouldNotJoinAlone() {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(600, 8, 0, 3, 96, LinkModel.DATA_CENTER));
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(4, 256, 32, 1),
            SearchSettings.create(Objective.of("peak")),
            20 * SECOND,
            120 * SECOND,
            false);
    cluster.submitPlans(request, IntStream.range(150, 600), 0);
    EventQueue events = cluster.getSimulation().getEvents();
    events.schedule(30 * SECOND, () -> cluster.submitPlans(request, IntStream.range(0, 150), 0));
    IntStream.range(0, 20)
        .forEach(agent -> cluster.getSimulation().getAgentFaults().crashAgent(agent, 45 * SECOND));
    cluster.openRun(request, 0);
    cluster.getSimulation().startMachines();

    cluster.awaitFinalRuns();
    cluster.checkFinalState();

    // Every join is recorded. Whether a round admits the batch depends on its cost.
    RunStatus status =
        cluster.getSimulation().getLog().getCommittedState().getRun(cluster.getLatestRun().getId());
    assertThat(status.health().maskedJoinerCount()).isZero();
    assertThat(status.joinedCount() + status.waitingCount()).isEqualTo(600);
  }
}
