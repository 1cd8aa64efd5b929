package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.check.CheckedCluster;

class SeparableCostTest {
  private static final int AGENT_COUNT = 400;
  private static final int MIN_MOVERS = 32;
  private static final int SLOW_COUNT = 5;
  private static final int SLOT_COUNT = 48;
  private static final int WATTS = 3000;

  @Test
  void fewerSlowHomesThanMinMoversMoveToTheirCheapestPlans() {
    var cluster =
        new CheckedCluster(
            1, new ClusterShape(AGENT_COUNT, 8, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
    Simulation simulation = cluster.getSimulation();
    Objective prices = Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray());
    RunRequest request =
        cluster.createRequest(
            TreeSettings.create(4, 128, MIN_MOVERS, 1),
            new SearchSettings(prices, 20, false),
            20 * SECOND,
            120 * SECOND,
            true);
    int[][] watts = new int[2][SLOT_COUNT];
    watts[0][SLOT_COUNT - 1] = WATTS;
    watts[1][0] = WATTS;
    for (int agent = 0; agent < AGENT_COUNT; agent++) {
      simulation.submitPlans(agent, request.date(), new PlanSet(watts, new long[2], 0));
    }
    IntStream.range(0, SLOW_COUNT)
        .forEach(agent -> simulation.getAgentFaults().setPermanentDelay(agent, SECOND));

    cluster.openRun(request, 0);
    simulation.startMachines();
    cluster.awaitFinalRuns();

    assertThat(cluster.getLatestRun().getLatestRound().total()[0]).isEqualTo(AGENT_COUNT * WATTS);
    cluster.checkFinalState();
  }
}
