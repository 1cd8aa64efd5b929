package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunTerms;

/** Conditional runs of a date on which 40 of 100 inflexible homes have revised their plans. */
class RoundedUpdateTest {
  private static final int HOME_COUNT = 100;
  private static final int SLOT = 76;
  private static final int COOPERATING_HOME = 99;

  private SimulatedDate date;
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
    date.executeRun(date.createRequest(Objective.of("peak"), 120, true));
    committedWatts = date.getLatestRound().total()[SLOT];
    IntStream.range(0, 40)
        .forEach(agent -> date.raisePlans(IntStream.of(agent), random.nextInt(100, 400)));
  }

  @Test
  @ExpectedToFail(value = "the steps are public", withExceptions = AssertionError.class)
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
  }

  @Test
  @ExpectedToFail(
      value = "the verdict is about rounded totals",
      withExceptions = AssertionError.class)
  void aCapAtTheExactTotalIsMet() {
    // One of these totals is rounded up.
    for (int attempt = 0; attempt < 2; attempt++) {
      date.raisePlans(IntStream.of(50), (int) Assessment.STEP_WATTS / 2);
      assertThat(meetsCapInDryRun(sumLatestPlans())).isTrue();
    }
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
    long[] upperWatts = new long[SimulatedDate.SLOT_COUNT];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    upperWatts[SLOT] = capWatts;
    Objective objective = Objective.of("peak").withLimits(new Limits(new long[0], upperWatts));
    date.executeRun(
        date.createRequest(objective, 120, true)
            .withTerms(RunTerms.create(RunTerms.Condition.NEVER, "operator")));
    var runs = date.cluster.getRounds().getAbandonedRuns();
    return date.simulation
        .getLog()
        .getCommittedState()
        .findAssessment(runs.get(runs.size() - 1).getId())
        .orElseThrow()
        .meetsLimits();
  }
}
