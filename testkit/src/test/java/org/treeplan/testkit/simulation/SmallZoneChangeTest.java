package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.grid.GridDefinition.MIN_NODE_MOVERS;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.NodeInputs;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.testkit.privacy.PrivacyAudit;

/**
 * The stated limit of small zones (journal/2061-a-small-zone-in-the-total.md): the total of all
 * homes, which every reader and every home gets, can change by only one such zone's sum.
 */
class SmallZoneChangeTest {
  private static final int HOME_COUNT = 150;
  private static final int STREET_HOME_COUNT = 20;
  private static final long LIMIT_WATTS = 100_000_000;
  private static final int RISE_SLOT_COUNT = 8;
  private static final int RISE_WATTS = 700;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT));

  @Test
  void twoTotalsCanDifferByFiveChangesOfOneZoneButNotByFewer() {
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.cluster.setGrid(
        new GridDefinition(
            List.of(
                createEntry("feeder", Grid.NO_NODE, STREET_HOME_COUNT, HOME_COUNT),
                createEntry("street", 0, 0, STREET_HOME_COUNT)),
            HOME_COUNT / 2,
            MIN_NODE_MOVERS,
            NodeInputs.NONE));
    date.executeRun(PEAK);
    long[] expectedWatts = Aggregate.getWatts(date.getLatestRound().total());
    List<int[]> earlierWatts =
        IntStream.range(0, MIN_NODE_MOVERS).mapToObj(date::getCountedWatts).toList();

    assertThat(amendAfterRevisions(IntStream.range(0, MIN_NODE_MOVERS - 1)))
        .isEqualTo(expectedWatts);
    assertThat(date.countWaitingAgents()).isEqualTo(MIN_NODE_MOVERS - 1);

    long[] amendedWatts = amendAfterRevisions(IntStream.of(MIN_NODE_MOVERS - 1));

    for (int agent = 0; agent < MIN_NODE_MOVERS; agent++) {
      for (int slot = 0; slot < expectedWatts.length; slot++) {
        expectedWatts[slot] += date.getCountedWatts(agent)[slot] - earlierWatts.get(agent)[slot];
      }
    }
    assertThat(date.countWaitingAgents()).isZero();
    assertThat(amendedWatts).isEqualTo(expectedWatts);
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  /** Returns the total of all homes. */
  private long[] amendAfterRevisions(IntStream agents) {
    date.submitPlans(
        agents,
        agent ->
            date.getPlans(agent)
                .withWatts(
                    index ->
                        SimulatedDate.addLoad(
                            date.getPlans(agent).getWatts(index),
                            agent,
                            RISE_SLOT_COUNT,
                            RISE_WATTS)));
    date.executeRun(date.createRequest(PEAK, 120, true).withTerms(RunTerms.createRolling()));
    return Aggregate.getWatts(date.getLatestRound().total());
  }

  private static GridDefinition.Entry createEntry(
      String id, int parentIndex, int firstAgent, int endAgent) {
    return new GridDefinition.Entry(
        new Grid.Node(id, parentIndex, LIMIT_WATTS, LIMIT_WATTS),
        IntStream.range(firstAgent, endAgent).mapToObj(Population::formatAgentId).toList());
  }
}
