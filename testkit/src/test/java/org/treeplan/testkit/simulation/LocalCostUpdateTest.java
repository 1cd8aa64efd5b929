package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.privacy.PrivacyAudit;

class LocalCostUpdateTest {
  /** The 40 homes are in two cohorts, so one of them forwards a list of about 20. */
  @Test
  void aSmallListThatChangesOnlyLocalCostsIsPadded() {
    List<PlanSet> homes = WorkloadRun.generateHomes(100);
    var date = SimulatedDate.createEnrolled(homes);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(PEAK);

    date.submitPlans(
        IntStream.range(0, 40),
        agent ->
            new PlanSet(new int[][] {date.getCountedWatts(agent)}, new long[] {12_345 + agent}, 0));
    date.executeRun(PEAK);

    assertThat(date.countWaitingAgents()).isZero();
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }
}
