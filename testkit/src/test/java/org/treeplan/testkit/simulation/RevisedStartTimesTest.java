package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** Novel plans over an unchanged base load, in which single slots return to earlier values. */
class RevisedStartTimesTest {
  private static final int MIN_MOVERS = 5;
  private static final int HOME_COUNT = 30;
  private static final int REVISION_COUNT = 8;
  private static final int CANDIDATE_COUNT = 8;
  private static final int TOGGLED_SLOT = 10;
  private static final int GROUP_COUNT = 5;
  private static final int GROUP_SIZE = 2 * MIN_MOVERS;

  @Test
  void nearlyAllNewStartTimesAreCounted() {
    assertThat(
            countWaitingByRevision(
                HOME_COUNT, REVISION_COUNT, RevisedStartTimesTest::drawStartTimes))
        .allMatch(count -> count <= 2);
  }

  @Test
  @ExpectedToFail(
      value = "start times that recur by chance are indistinguishable from a toggled load",
      withExceptions = AssertionError.class)
  void allNewStartTimesAreCounted() {
    assertThat(
            countWaitingByRevision(
                HOME_COUNT, REVISION_COUNT, RevisedStartTimesTest::drawStartTimes))
        .containsOnly(0L);
  }

  @Test
  void aToggledLoadWaitsAtItsFourthChangeInALargeSum() {
    assertThat(
            countWaitingByRevision(
                HOME_COUNT, 4, (agent, revision) -> toggleLoad(agent, revision, 8)))
        .containsExactly(0L, 0L, 0L, (long) HOME_COUNT);
  }

  /** A sum of m homes permits 1 + m/2 changes of a slot, and none more than the default's 17. */
  @ParameterizedTest
  @CsvSource({"5,3", "12,7", "40,17"})
  void aLoadWithNewDurationsUsesUpTheBudget(int homeCount, int changeCount) {
    List<Long> waitingCounts =
        countWaitingByRevision(
            homeCount,
            changeCount + 1,
            (agent, revision) -> toggleLoad(agent, revision, (revision + 1) / 2));

    assertThat(waitingCounts.subList(0, changeCount)).containsOnly(0L);
    assertThat(waitingCounts).endsWith((long) homeCount);
  }

  /** Each amendment counts another half of the homes, and so is a new equation in their loads. */
  @Test
  void aToggledLoadBesideNewStartTimesIsolatesNoHome() {
    auditToggledLoads(HOME_COUNT, HOME_COUNT / 2, HOME_COUNT + 10, /* minTotalCount= */ 7);
  }

  @Test
  void aSmallZoneWhoseHomesToggleInTurnIsolatesNoHome() {
    auditToggledLoads(16, 2, 64, /* minTotalCount= */ 9);
  }

  /** Each sum has 5 changes of a toggled slot, and 20 repeaters of other slots. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatersOfOtherSlotsIsolateNoHome(boolean hasNewStartTimes) {
    auditToggledGroups(hasNewStartTimes, /* alternatesHalves= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "holders count parts, so a sum can have one change of a slot",
      withExceptions = Violation.class)
  void groupsThatToggleTheirOwnSlotsAtRandomIsolateNoHome() {
    auditToggledGroups(/* hasNewStartTimes= */ false, /* alternatesHalves= */ false);
  }

  /**
   * Each group of homes has a load in its own hour. Before each amendment, half of every group
   * toggles it: a random half, or in every second amendment the other half if {@code
   * alternatesHalves}.
   */
  private static void auditToggledGroups(boolean hasNewStartTimes, boolean alternatesHalves) {
    int homeCount = GROUP_COUNT * GROUP_SIZE;
    BiFunction<Integer, Integer, PlanSet> createPlans =
        (agent, revision) -> {
          int[] watts =
              hasNewStartTimes
                  ? drawStartTimes(agent, revision).getWatts(0)
                  : createBaseLoad(agent);
          return SimulatedDate.createPlans(
              addLoad(
                  addLoad(watts, 60 + revision, 1, 100 * revision),
                  getToggledSlot(agent / GROUP_SIZE),
                  4,
                  revision % 2 * (1000 + 7 * agent)));
        };
    SimulatedDate date = createDate(homeCount, createPlans);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(PEAK);
    int[] revisions = new int[homeCount];
    Random random = new Random(1);
    List<Integer> agents = new ArrayList<>(IntStream.range(0, homeCount).boxed().toList());
    for (int run = 0; run < 22 && date.streamWaitingAgents().count() < homeCount; run++) {
      int half = alternatesHalves ? run % 2 : 0;
      for (int start = 0; half == 0 && start < homeCount; start += GROUP_SIZE) {
        Collections.shuffle(agents.subList(start, start + GROUP_SIZE), random);
      }
      List<Integer> waitingAgents = date.streamWaitingAgents().boxed().toList();
      date.submitPlans(
          IntStream.range(0, homeCount)
              .filter(index -> index / MIN_MOVERS % 2 == half)
              .map(agents::get)
              .filter(agent -> !waitingAgents.contains(agent)),
          agent -> createPlans.apply(agent, ++revisions[agent]));
      executeRollingAmendment(date);
    }

    assertThat(date.cluster.getRounds().getRecordedTotals()).hasSizeGreaterThan(GROUP_SIZE / 2);
    audit.verifyOpenableSums(
        IntStream.range(0, GROUP_COUNT).map(RevisedStartTimesTest::getToggledSlot).toArray());
  }

  private static int getToggledSlot(int group) {
    return 8 + 4 * group;
  }

  /**
   * Before each amendment, {@code revisingCount} random homes that do not wait toggle their load.
   */
  private static void auditToggledLoads(
      int homeCount, int revisingCount, int runCount, int minTotalCount) {
    BiFunction<Integer, Integer, PlanSet> createPlans =
        (agent, revision) ->
            SimulatedDate.createPlans(
                addLoad(
                    addLoad(
                        drawStartTimes(agent, revision).getWatts(0),
                        20 + revision % 16,
                        1,
                        700 * revision),
                    TOGGLED_SLOT,
                    8,
                    revision % 2 * (1000 + 7 * agent)));
    SimulatedDate date = createDate(homeCount, createPlans);
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(PEAK);
    int[] revisions = new int[homeCount];
    Random random = new Random(1);
    for (int run = 0; run < runCount; run++) {
      List<Integer> agents = new ArrayList<>(IntStream.range(0, homeCount).boxed().toList());
      agents.removeAll(date.streamWaitingAgents().boxed().toList());
      Collections.shuffle(agents, random);
      date.submitPlans(
          agents.stream().limit(revisingCount).mapToInt(agent -> agent),
          agent -> createPlans.apply(agent, ++revisions[agent]));
      executeRollingAmendment(date);
    }

    assertThat(date.cluster.getRounds().getRecordedTotals())
        .hasSizeGreaterThanOrEqualTo(minTotalCount);
    audit.verifyOpenableSums(TOGGLED_SLOT);
  }

  /** The first {@code homeCount} homes of a larger or equal roster revise. */
  private static List<Long> countWaitingByRevision(
      int homeCount, int revisionCount, BiFunction<Integer, Integer, PlanSet> createPlans) {
    SimulatedDate date = createDate(Math.max(HOME_COUNT, homeCount), createPlans);
    date.executeRun(PEAK);
    List<Long> waitingCounts = new ArrayList<>();
    for (int run = 1; run <= revisionCount; run++) {
      int revision = run;
      date.submitPlans(IntStream.range(0, homeCount), agent -> createPlans.apply(agent, revision));
      executeRollingAmendment(date);
      waitingCounts.add(date.streamWaitingAgents().count());
    }
    return waitingCounts;
  }

  private static SimulatedDate createDate(
      int homeCount, BiFunction<Integer, Integer, PlanSet> createPlans) {
    return SimulatedDate.createEnrolled(
            IntStream.range(0, homeCount).mapToObj(agent -> createPlans.apply(agent, 0)).toList())
        .withMinMovers(MIN_MOVERS);
  }

  private static void executeRollingAmendment(SimulatedDate date) {
    date.executeRun(
        date.createRequest(PEAK, 120, true)
            .withTerms(RunTerms.create(RunTerms.Condition.ALWAYS, "", /* isRolling= */ true)));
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

  private static PlanSet toggleLoad(int agent, int revision, int slotCount) {
    int[] watts = addLoad(createBaseLoad(agent), 30, slotCount, revision % 2 * (1000 + agent));
    return SimulatedDate.createPlans(addLoad(watts, 60 + revision, 1, 100 * revision));
  }

  private static int[] createBaseLoad(int agent) {
    return new SplittableRandom(agent).ints(SLOT_COUNT, 100, 600).toArray();
  }
}
