package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.plan.PlanSet;

/** Amendments in which homes must return to their default plans. */
class InheritedPlanTest {

  private static final int BASE_WATTS = 300;
  private static final int CAPPED_SLOT_COUNT = 60;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anAmendmentMeetsACapThatTheDefaultsOfHomesWithTwoPlansMeet(long seed) {
    assertMeetsCap(600, seed);
  }

  @Test
  @ExpectedToFail(
      value = "returns to a seen plan need twice min_movers homes, so a random group stays moved",
      withExceptions = AssertionError.class)
  void aSmallRosterMeetsACapThatNeedsNearlyAllDefaultPlans() {
    // Some seeds pass by chance.
    LongStream.of(2, 3, 1).forEach(seed -> assertMeetsCap(150, seed));
  }

  private static void assertMeetsCap(int homeCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            Stream.generate(() -> createHome(random)).limit(homeCount).toList());
    date.executeRun(PEAK);
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.fill(upperWatts, 10_000L * homeCount);
    Arrays.fill(upperWatts, 0, CAPPED_SLOT_COUNT, 3L * BASE_WATTS * homeCount / 2);
    Limits limits = new Limits(new long[0], upperWatts);

    date.executeRun(PEAK.withLimits(limits));

    assertThat(limits.findViolations(date.getLatestRound().total())).isEmpty();
    date.cluster.checkFinalState();
  }

  /** The default plan has a load in the evening, and the other one in the capped slots. */
  private static PlanSet createHome(SplittableRandom random) {
    int[] baseWatts = addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, BASE_WATTS);
    int loadWatts = random.nextInt(1500, 7000);
    return createPlans(
        addLoad(baseWatts, random.nextInt(68, 76), 8, loadWatts),
        addLoad(baseWatts, random.nextInt(4, 50), 8, loadWatts));
  }
}
