package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.privacy.AuditedCluster.MIN_MOVERS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes single homes in a copy of a real round, and subtracts the two. */
class TotalPairTest {
  private final TotalTruth round = executeRun();
  private final HomeLoad[] loads = round.loads().clone();

  @Test
  void isolatesALoneChange() {
    changeLoad(0, 500, -500, false);

    assertThat(describeIsolations()).singleElement().asString().endsWith("the load of 1 homes");
  }

  @Test
  void movesOfOthersDoNotHideADefaultPlan() {
    IntStream.rangeClosed(1, MIN_MOVERS).forEach(agent -> changeLoad(agent, 500, -500, false));
    changeLoad(0, 500, -500, true);

    assertThat(describeIsolations()).singleElement().asString().endsWith("default load of 1 homes");
  }

  @Test
  void revisionsThatKeepTheirEnergyDoNotHideAnotherHomesEnergy() {
    IntStream.rangeClosed(1, MIN_MOVERS).forEach(agent -> changeLoad(agent, 500, -500, true));
    changeLoad(0, 500, 0, true);

    assertThat(describeIsolations()).singleElement().asString().endsWith("energy of 1 homes");
  }

  @Test
  void acceptsMinMoversRevisions() {
    IntStream.range(0, MIN_MOVERS).forEach(agent -> changeLoad(agent, 500, 0, true));

    assertThat(describeIsolations()).isEmpty();
  }

  private static TotalTruth executeRun() {
    AuditedCluster audited = new AuditedCluster(AuditedCluster.RosterKind.STAND_INS, 100);
    audited.submitPlansExcept(0);
    audited.executeRuns();
    return audited.audit.getObserver().listTotals().get(0);
  }

  /** Adds to the first two slots of the home's load, and with {@code revises} of its anchor. */
  private void changeLoad(int agent, int firstWatts, int secondWatts, boolean revises) {
    int[] counted = loads[agent].counted().clone();
    counted[0] += firstWatts;
    counted[1] += secondWatts;
    loads[agent] = new HomeLoad(counted, revises ? counted : loads[agent].anchor(), false);
  }

  private List<String> describeIsolations() {
    return new TotalPair(round, TotalTruth.create(round.run(), "a copy", 0, loads), MIN_MOVERS)
        .findIsolations(agent -> true).stream().map(TotalPair.Isolation::describe).toList();
  }
}
