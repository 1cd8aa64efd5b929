package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;

/**
 * The lowest feasible cap of one slot, before and after home 0 revises. A waiting home is fixed, so
 * the two differ by the load that it can shift.
 */
class FeasibilityDifferenceTest {
  private static final int HOME_COUNT = 100;
  private static final int SLOT = 76;

  private SimulatedDate date;

  @Test
  @ExpectedToFail(value = "verdicts are exact", withExceptions = AssertionError.class)
  void dryRunsDoNotMeasureOneHome() {
    completeFirstRun(33);
    long beforeWatts =
        date.getLatestRound().total()[SLOT]
            - IntStream.range(0, HOME_COUNT).map(this::computeShiftableWatts).sum();
    long afterWatts = beforeWatts + computeShiftableWatts(0);
    boolean isBeforeExact = isLowestMetCap(beforeWatts);

    date.raisePlans(IntStream.of(0), 100);

    assertThat(List.of(isBeforeExact, isLowestMetCap(afterWatts))).contains(false);
  }

  @Test
  void proofsOfInfeasibilityDoNotMeasureOneHome() {
    completeFirstRun(20);
    int shiftableWatts = computeShiftableWatts(0);
    long beforeWatts = proveShortfallWatts();

    date.raisePlans(IntStream.of(0), 100);

    assertThat(Math.abs(proveShortfallWatts() - beforeWatts - shiftableWatts)).isGreaterThan(50);
  }

  private void completeFirstRun(int flexibleCount) {
    var random = new Random(1);
    date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT)
                .mapToObj(agent -> createHome(agent, agent < flexibleCount, random))
                .toList());
    date.executeRun(PEAK);
  }

  /** The peak is in another slot, so the first run moves nobody. */
  private static PlanSet createHome(int agent, boolean isFlexible, Random random) {
    int[] baseWatts =
        SimulatedDate.addLoad(random.ints(SLOT_COUNT, 200, 900).toArray(), 10, 1, 9000);
    int watts = random.nextInt(1500, 3700);
    int[] defaultWatts = SimulatedDate.addLoad(baseWatts, SLOT, 4, watts);
    return isFlexible
        ? SimulatedDate.createPlans(
            defaultWatts, SimulatedDate.addLoad(baseWatts, 20 + agent, 4, watts))
        : SimulatedDate.createPlans(defaultWatts);
  }

  private int computeShiftableWatts(int agent) {
    PlanSet plans = date.getPlans(agent);
    return date.getCountedWatts(agent)[SLOT] - plans.getWatts(plans.getPlanCount() - 1)[SLOT];
  }

  private long proveShortfallWatts() {
    date.executeRun(createCappedRequest(0));
    return date.getStopReport().proofs().get(0).minShortfallWatts();
  }

  private boolean isLowestMetCap(long capWatts) {
    return meetsCapInDryRun(capWatts) && !meetsCapInDryRun(capWatts - 1);
  }

  private boolean meetsCapInDryRun(long capWatts) {
    date.executeRun(
        createCappedRequest(capWatts).withTerms(RunTerms.create(RunTerms.Condition.NEVER, "")));
    return date.getLastAssessment().meetsLimits();
  }

  private RunRequest createCappedRequest(long capWatts) {
    return date.createRequest(SimulatedDate.createPeakWithCap(SLOT, capWatts), 30, true);
  }
}
