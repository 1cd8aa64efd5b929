package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.RunTerms.Condition;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Conditional runs of a date on which 40 of 100 inflexible homes have revised their plans. */
class WaitingVerdictTest {
  private static final int HOME_COUNT = 100;
  private static final int SLOT = 76;
  private static final int COOPERATING_HOME = 99;

  private SimulatedDate date;
  private PrivacyAudit audit;
  private long committedWatts;

  @BeforeEach
  void reviseAfterTheResult() {
    var random = new Random(1);
    date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT)
                .mapToObj(agent -> random.ints(SimulatedDate.SLOT_COUNT, 200, 900).toArray())
                .map(watts -> SimulatedDate.createPlans(watts))
                .toList());
    audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(SimulatedDate.PEAK);
    committedWatts = date.getLatestRound().total()[SLOT];
    IntStream.range(0, 40)
        .forEach(agent -> date.raisePlans(IntStream.of(agent), random.nextInt(100, 400)));
  }

  @Test
  void dryRunsWithACooperatingHomeDoNotMeasureASlot() {
    int[] watts =
        IntStream.of(date.getPlans(COOPERATING_HOME).getWatts(0)).map(w -> w + 50).toArray();
    submitRaisedPlan(watts, 0);
    long exactWatts = sumLatestPlans();
    long capWatts = committedWatts;
    while (!meetsCapInDryRun(capWatts)) {
      capWatts += Assessment.STEP_WATTS;
    }

    int low = 0;
    int high = (int) Assessment.STEP_WATTS;
    while (low < high) {
      int middle = (low + high) / 2;
      submitRaisedPlan(watts, middle);
      if (meetsCapInDryRun(capWatts)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }

    assertThat(capWatts + Assessment.STEP_WATTS / 2 - low).isNotEqualTo(exactWatts);
    verifyPrivacy();
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "LIMITS_MET"})
  void aDiscardedRunReportsTheWaitingHomesAndKeepsNoneOut(Condition condition) {
    int seenCount = date.cluster.getRounds().getRecordedTotals().size();

    executeCappedRun(condition, committedWatts - 1);

    assertThat(date.getLastAssessment().meetsLimits()).isFalse();
    assertThat(date.getLastAssessment().waitingCount()).isEqualTo(40);
    assertThat(date.cluster.getRounds().getRecordedTotals()).hasSize(seenCount);

    date.raisePlans(IntStream.of(0, 50), 1234);
    date.executeRun(SimulatedDate.PEAK);

    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(sumLatestPlans());
    verifyPrivacy();
  }

  @Test
  void aCommittedRunLeavesTheWaitingHomesToTheNext() {
    executeCappedRun(Condition.LIMITS_MET, committedWatts);

    assertThat(date.cluster.getRounds().getAbandonedRuns()).isEmpty();
    assertThat(date.countWaitingAgents()).isEqualTo(40);

    date.executeRun(SimulatedDate.PEAK);

    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(sumLatestPlans());
    verifyPrivacy();
  }

  @Test
  void aCapOneWattBelowTheExactTotalIsMissedAndOneAtItIsCommitted() {
    date.executeRun(SimulatedDate.PEAK);

    assertThat(meetsCapInDryRun(sumLatestPlans() - 1)).isFalse();
    assertThat(meetsCapInDryRun(sumLatestPlans())).isTrue();
    executeCappedRun(Condition.LIMITS_MET, sumLatestPlans() - 1);
    assertThat(date.cluster.getRounds().getAbandonedRuns()).hasSize(3);
    executeCappedRun(Condition.LIMITS_MET, sumLatestPlans());
    assertThat(date.cluster.getRounds().getAbandonedRuns()).hasSize(3);
    verifyPrivacy();
  }

  private void verifyPrivacy() {
    date.simulation.getEvents().runFor(10 * EventQueue.SECOND);
    audit.verifyOpenableSums();
    date.cluster.checkFinalState();
  }

  private void submitRaisedPlan(int[] watts, int addedWatts) {
    int[] raised = watts.clone();
    raised[SLOT] += addedWatts;
    date.submitPlans(IntStream.of(COOPERATING_HOME), agent -> SimulatedDate.createPlans(raised));
  }

  private long sumLatestPlans() {
    return IntStream.range(0, HOME_COUNT)
        .mapToLong(agent -> date.getPlans(agent).getWatts(0)[SLOT])
        .sum();
  }

  private boolean meetsCapInDryRun(long capWatts) {
    executeCappedRun(Condition.NEVER, capWatts);
    return date.getLastAssessment().meetsLimits();
  }

  private void executeCappedRun(Condition condition, long capWatts) {
    date.executeRun(
        date.createRequest(SimulatedDate.createPeakWithCap(SLOT, capWatts), 120, true)
            .withTerms(RunTerms.create(condition, "operator")));
  }
}
