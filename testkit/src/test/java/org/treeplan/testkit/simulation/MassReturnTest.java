package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class MassReturnTest {
  private static final int AGENT_COUNT = 6_400;
  private static final long SEARCH_DELAY_NANOS = 33 * SECOND / 10;

  @Test
  void searchRecoversWhenAThirdOfTheHomesReturns() {
    assertThat((double) executeRun(AGENT_COUNT / 3)).isLessThan(1.01 * executeRun(0));
  }

  /**
   * Returns the final peak of a run in which some agents are down for the first 20 s of its search.
   */
  private static long executeRun(int absentCount) {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 24, LinkModel.DATA_CENTER));
    Simulation simulation = cluster.getSimulation();
    cluster.openRunWithPlans(
        cluster.createRequest(
            TreeSettings.create(4, 512, 32, 1),
            SearchSettings.create(Objective.of("peak")),
            20 * SECOND,
            60 * SECOND + SEARCH_DELAY_NANOS,
            false));
    simulation.addObserver(
        new Observer() {
          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.CommitJoins) {
              IntStream.range(0, absentCount)
                  .forEach(
                      agent ->
                          simulation
                              .getAgentFaults()
                              .crashAgent(agent, 20 * SECOND + SEARCH_DELAY_NANOS));
            }
          }
        });
    simulation.startMachines();
    cluster.awaitFinalRuns();
    cluster.checkFinalState();
    return Aggregate.getPeakWatts(cluster.getLatestRun().getLatestRound().total());
  }
}
