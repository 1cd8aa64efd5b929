package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunTerms;

/** Novel plans over an unchanged base load, in which single slots return to earlier values. */
class RevisedStartTimesTest {
  private static final int MIN_MOVERS = 5;
  private static final int HOME_COUNT = 30;
  private static final int REVISION_COUNT = 8;
  private static final int CANDIDATE_COUNT = 8;

  @Test
  void nearlyAllNewStartTimesAreCounted() {
    assertThat(countWaitingByRevision(RevisedStartTimesTest::drawStartTimes))
        .allMatch(waitingCount -> waitingCount <= HOME_COUNT / 10);
  }

  @Test
  @ExpectedToFail(
      value = "start times can repeat a change by chance",
      withExceptions = AssertionError.class)
  void allNewStartTimesAreCounted() {
    assertThat(countWaitingByRevision(RevisedStartTimesTest::drawStartTimes)).containsOnly(0L);
  }

  /** Three changes fill the sets, and the evening slot that returns is independent in two more. */
  @Test
  void aToggledLoadBesideANovelEveningUsesUpTheBudget() {
    assertThat(countWaitingByRevision(RevisedStartTimesTest::toggleLoad))
        .startsWith(0L, 0L, 0L, 0L, 0L, (long) HOME_COUNT);
  }

  private static List<Long> countWaitingByRevision(
      BiFunction<Integer, Integer, PlanSet> createPlans) {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
                IntStream.range(0, HOME_COUNT)
                    .mapToObj(agent -> createPlans.apply(agent, 0))
                    .toList())
            .withMinMovers(MIN_MOVERS);
    date.executeRun(PEAK);
    List<Long> waitingCounts = new ArrayList<>();
    for (int run = 1; run <= REVISION_COUNT; run++) {
      int revision = run;
      date.submitPlans(IntStream.range(0, HOME_COUNT), agent -> createPlans.apply(agent, revision));
      date.executeRun(
          date.createRequest(PEAK, 120, true)
              .withTerms(RunTerms.create(RunTerms.Condition.ALWAYS, "", /* isRolling= */ true)));
      waitingCounts.add(date.streamWaitingAgents().count());
    }
    return waitingCounts;
  }

  /** Each candidate has an appliance and a car. The default plan starts both in the evening. */
  private static PlanSet drawStartTimes(int agent, int revision) {
    SplittableRandom random = new SplittableRandom(~(revision * HOME_COUNT + agent));
    int[][] candidates = new int[CANDIDATE_COUNT][];
    for (int index = 0; index < CANDIDATE_COUNT; index++) {
      int applianceSlot = random.nextInt(index == 0 ? 56 : 30, 88);
      int carSlot = random.nextInt(index == 0 ? 66 : 0, 82);
      candidates[index] =
          addLoad(
              addLoad(createBaseLoad(agent), applianceSlot, 4 + agent % 4, 600 + 40 * agent),
              carSlot,
              4 + agent % 8,
              3700);
    }
    return SimulatedDate.createPlans(candidates);
  }

  private static PlanSet toggleLoad(int agent, int revision) {
    int[] watts = addLoad(createBaseLoad(agent), 30, 8, revision % 2 * (1000 + agent));
    return SimulatedDate.createPlans(addLoad(watts, 60 + revision, 1, 100 * revision));
  }

  private static int[] createBaseLoad(int agent) {
    return new SplittableRandom(agent).ints(SLOT_COUNT, 100, 600).toArray();
  }
}
