package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.RunTerms.Condition;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Conditional runs of a date on which 40 of 100 inflexible homes have revised their plans. */
class WithheldUpdateTest {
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
    while (!isFeasibleInDryRun(capWatts)) {
      capWatts += Assessment.STEP_WATTS;
    }

    int low = 0;
    int high = (int) Assessment.STEP_WATTS;
    while (low < high) {
      int middle = (low + high) / 2;
      submitRaisedPlan(watts, middle);
      if (isFeasibleInDryRun(capWatts)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }

    assertThat(capWatts + Assessment.STEP_WATTS / 2 - low).isNotEqualTo(exactWatts);
    verifyPrivacy();
  }

  @Test
  void aDryRunJudgesOnlyOnceTheWaitingHomesAreCountedAndKeepsNoneOut() {
    assertThat(meetsCapInDryRun(committedWatts)).isFalse();
    assertThat(date.getLastAssessment().omittedCount()).isEqualTo(40);
    date.raisePlans(IntStream.of(0, 50), 1234);

    date.executeRun(SimulatedDate.PEAK);

    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(sumLatestPlans());
    assertThat(meetsCapInDryRun(sumLatestPlans() - 1)).isFalse();
    assertThat(meetsCapInDryRun(sumLatestPlans())).isTrue();
    verifyPrivacy();
  }

  @Test
  void aCapOneWattBelowTheExactTotalIsMissedAndOneAtItIsCommitted() {
    long exactWatts = missCapByOneWatt();

    executeCappedRun(Condition.LIMITS_MET, exactWatts);

    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(exactWatts);
    verifyPrivacy();
  }

  @Test
  void aWithheldUpdateIsRepeatedAfterALaterFreezeAndWithoutANewRevision() {
    long exactWatts = missCapByOneWatt();
    date.raisePlans(IntStream.of(50), 1234);

    date.executeRun(date.createRequest(SimulatedDate.PEAK, 120, true).withFrozenSlotCount(4));

    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(exactWatts);
    verifyPrivacy();
  }

  @Test
  void aWithheldUpdateIsNotRepeatedWithoutOneOfItsHomesAndTheSameCapStaysUnmet() {
    long exactWatts = missCapByOneWatt();
    date.raisePlans(IntStream.of(0), 1234);

    executeCappedRun(Condition.LIMITS_MET, exactWatts - 1);

    assertThat(date.cluster.getRounds().getAbandonedRuns()).hasSize(2);
    assertThat(date.getLastAssessment().meetsLimits()).isFalse();
    assertThat(date.getLastAssessment().omittedCount()).isEqualTo(39);
    date.executeRun(SimulatedDate.PEAK);
    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(committedWatts);
    verifyPrivacy();
  }

  @Test
  void minMoversNovelPlansHideAnyChangeOfAWithheldUpdate() {
    missCapByOneWatt();
    date.raisePlans(IntStream.concat(IntStream.of(0), IntStream.range(50, 82)), 1234);

    executeCappedRun(Condition.LIMITS_MET, sumLatestPlans());

    assertThat(date.getLatestRound().total()[SLOT]).isEqualTo(sumLatestPlans());
    verifyPrivacy();
  }

  /** Returns the total of the withheld update. */
  private long missCapByOneWatt() {
    executeCappedRun(Condition.LIMITS_MET, sumLatestPlans() - 1);
    assertThat(date.getLastAssessment().meetsLimits()).isFalse();
    return sumLatestPlans();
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

  /** An unknown verdict still shows whether the search has missed a limit. */
  private boolean isFeasibleInDryRun(long capWatts) {
    executeCappedRun(Condition.NEVER, capWatts);
    return date.getLastAssessment().infeasibleNodes().length == 0
        && date.getLastAssessment().shortfalls().isEmpty();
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
