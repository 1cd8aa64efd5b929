package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class MassReturnTest {
  private static final int AGENT_COUNT = 6_400;

  /** The longer delay is the time for which the search waits after round 0. */
  @ParameterizedTest
  @ValueSource(longs = {0, 33 * SECOND / 10})
  void searchRecoversWhenAThirdOfTheHomesReturns(long delayNanos) {
    assertThat((double) executeRun(AGENT_COUNT / 3, delayNanos))
        .isLessThan(1.01 * executeRun(0, delayNanos));
  }

  /**
   * Returns the final peak of a run in which some agents are down for 20 s plus {@code delayNanos}.
   */
  private static long executeRun(int absentCount, long delayNanos) {
    CheckedCluster cluster =
        new CheckedCluster(1, new ClusterShape(AGENT_COUNT, 8, 0, 3, 24, LinkModel.DATA_CENTER));
    Simulation simulation = cluster.getSimulation();
    cluster.openRunWithPlans(
        cluster.createRequest(
            TreeSettings.create(4, 512, 32, 1),
            SearchSettings.create(Objective.of("peak")),
            20 * SECOND,
            60 * SECOND + delayNanos,
            false));
    simulation.addObserver(
        new Observer() {
          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.CommitJoins) {
              IntStream.range(0, absentCount)
                  .forEach(
                      agent ->
                          simulation.getAgentFaults().crashAgent(agent, 20 * SECOND + delayNanos));
            }
          }
        });
    simulation.startMachines();
    cluster.awaitFinalRuns();
    cluster.checkFinalState();
    return Aggregate.getPeakWatts(cluster.getLatestRun().getLatestRound().total());
  }
}
