package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.Workload;

/** Revisions that move a load and keep its energy are counted or reported, and isolate no home. */
@Execution(ExecutionMode.CONCURRENT)
class MovedLoadTest {
  private static final int AGENT_COUNT = 120;
  private static final int MIN_MOVERS = TreeSettings.DEFAULT_MIN_MOVERS;
  private static final int NIGHT = 4;
  private static final int MORNING = 28;
  private static final int NOON = 48;
  private static final int AFTERNOON = 60;
  private static final int EVENING = 72;

  private SimulatedDate date;

  @ParameterizedTest
  @CsvSource({"32, false, 32", "40, false, 40", "120, false, 32", "120, true, 32"})
  void amendmentsCountEachNovelRevisionAndReportTheRest(
      int revisingCount, boolean isPeak, int expectedWaitingCount) {
    Objective objective = isPeak ? PEAK : createPrices(NIGHT);
    createDate(EVENING, EVENING - 4);
    date.executeRun(objective);

    for (int slot : new int[] {NOON, MORNING}) {
      submitPlans(0, revisingCount, slot, slot - 4);
      date.executeRun(objective);
      assertThat(date.countWaitingAgents()).as("slot %d", slot).isZero();
    }
    submitPlans(0, revisingCount, EVENING, EVENING - 4);
    date.executeRun(objective);
    assertThat(date.countWaitingAgents()).isEqualTo(expectedWaitingCount);
    date.executeRun(date.createFreshRequest(objective, 300, true));

    assertThat(date.countWaitingAgents()).isLessThanOrEqualTo(MIN_MOVERS);
    assertHidden(0);
  }

  @ParameterizedTest
  @CsvSource({"40, 0", "40, 1", "60, 1", "120, 1", "120, 10", "100, 25"})
  void mostHomesKeepTheirSelectedLoad(int revisingCount, int changingCount) {
    createDate(EVENING, NIGHT);
    date.executeRun(createPrices(NIGHT));
    submitPlans(0, changingCount, NOON);
    submitPlans(changingCount, revisingCount, NOON, NIGHT);
    date.executeRun(createPrices(NIGHT));

    assertOnlyChangedHomesLeaveTheNight(changingCount);
  }

  @ParameterizedTest
  @CsvSource({"48, 60", "48, 120", "84, 60", "84, 120"})
  void mostHomesKeepTheirSelectedLoadInAFirstRun(int defaultSlot, int revisingCount) {
    createDate(EVENING, NIGHT);
    date.startRun(createPrices(NIGHT), 60);
    date.waitUntilStopped();
    submitPlans(0, 1, defaultSlot);
    submitPlans(1, revisingCount, defaultSlot, NIGHT);
    date.cluster.awaitFinalRuns();
    date.executeRun(createPrices(NIGHT));

    assertOnlyChangedHomesLeaveTheNight(1);
  }

  /** Fewer than {@code min_movers} changed homes wait. */
  private void assertOnlyChangedHomesLeaveTheNight(int changingCount) {
    assertHidden(0);
    assertThat(date.countWaitingAgents()).isEqualTo(changingCount);
    assertThat(date.streamWaitingAgents()).allMatch(agent -> agent < changingCount);
    assertThat(IntStream.range(0, changingCount))
        .allMatch(agent -> date.getInstructedWatts(agent)[NIGHT] == 0);
    assertThat(IntStream.range(changingCount, AGENT_COUNT))
        .allMatch(agent -> date.getCountedWatts(agent)[NIGHT] > 0)
        .allMatch(agent -> date.getInstructedWatts(agent)[NIGHT] > 0);
  }

  @Test
  void homesKeepAnUnchangedSelectionBesideOneChangedHome() {
    mostHomesKeepTheirSelectedLoad(60, 1);
    date.executeRun(createPrices(NIGHT));

    assertOnlyChangedHomesLeaveTheNight(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 120})
  void homesThatReturnToAnEarlierLoadKeepTheNightBesideOneChangedHome(int revisingCount) {
    createDate(EVENING, NIGHT);
    date.executeRun(createPrices(NIGHT));
    submitBaseLoad(0, revisingCount, EVENING + 1, 100);
    date.executeRun(createPrices(NIGHT));
    submitBaseLoad(0, 1, EVENING - 1, 200);
    submitBaseLoad(1, revisingCount, EVENING - 1, 0);
    date.executeRun(createPrices(NIGHT));

    assertHidden(0);
    // No split mixes the changed home with those that take slots back, so it waits beside them.
    assertThat(date.streamWaitingAgents())
        .contains(0)
        .hasSize(revisingCount < 2 * MIN_MOVERS ? revisingCount : MIN_MOVERS + 1);
    assertThat(IntStream.range(0, AGENT_COUNT))
        .allMatch(agent -> date.getInstructedWatts(agent)[NIGHT] > 0);
  }

  /** Submits a default plan in {@code defaultSlot} and the night plan, both with a base load. */
  private void submitBaseLoad(int firstAgent, int endAgent, int defaultSlot, int baseWatts) {
    date.submitPlans(
        IntStream.range(firstAgent, endAgent),
        agent -> {
          PlanSet plans = createPlans(agent, defaultSlot, NIGHT);
          return plans.withWatts(index -> addLoad(plans.getWatts(index), NOON, 4, baseWatts));
        });
  }

  private void submitPlansWithBaseLoad(int firstAgent, int endAgent, int baseWatts, int... slots) {
    date.submitPlans(
        IntStream.range(firstAgent, endAgent),
        agent -> {
          PlanSet plans = createPlans(agent, slots);
          return plans.withWatts(index -> addLoad(plans.getWatts(index), NOON, 4, baseWatts));
        });
  }

  @Test
  void homesWithARevisedDefaultPlanMoveAfterADiskLoss() {
    createDate(EVENING, NIGHT, MORNING);
    date.executeRun(createPrices(NIGHT));
    submitPlans(0, AGENT_COUNT, NOON, NIGHT, MORNING);
    date.executeRun(createPrices(NIGHT));
    date.simulation
        .getHosts()
        .forEach(
            host -> {
              host.killFor(SECOND);
              host.getDisk().dropEarlierVersions();
            });
    date.simulation.getEvents().runFor(5 * SECOND);
    date.executeRun(createPrices(MORNING));

    // The plans of round 0 are lost, so no move is novel, and about half of the homes abstain.
    assertThat(date.countWaitingAgents()).isZero();
    assertThat(
            IntStream.range(0, AGENT_COUNT)
                .filter(agent -> date.getCountedWatts(agent)[MORNING] > 0))
        .hasSizeGreaterThanOrEqualTo(MIN_MOVERS);
  }

  @Test
  void tooFewNovelPlansBesideReturnsToRoundZeroAreReportedAsWaiting() {
    createDate(EVENING, NIGHT);
    date.executeRun(createPrices(NIGHT));
    submitPlans(0, 60, NOON, NIGHT);
    date.executeRun(createPrices(NIGHT));
    submitPlans(30, 60, NOON);
    submitPlans(60, 90, EVENING);
    date.executeRun(createPrices(NIGHT));

    assertThat(date.countWaitingAgents()).isEqualTo(60);
  }

  @Test
  void onlyTheHomesAtARevisedDefaultPlanWait() {
    createDate(EVENING, NIGHT, MORNING, NOON, AFTERNOON);
    date.executeRun(PEAK);
    int[] unmovedAgents =
        IntStream.range(0, 100).filter(agent -> date.getCountedWatts(agent)[EVENING] > 0).toArray();

    submitPlans(0, 100, EVENING + 8, NIGHT, MORNING, NOON, AFTERNOON);
    date.executeRun(PEAK);

    assertHidden(0);
    assertThat(date.countWaitingAgents()).isLessThan(MIN_MOVERS);
    assertThat(date.streamWaitingAgents().toArray()).isEqualTo(unmovedAgents);
  }

  @Test
  void homesKeepALimitOfAPeakResultBesideOneChangedHome() {
    createDate(EVENING, NIGHT);
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.setAll(upperWatts, slot -> slot < AFTERNOON ? 1_000_000 : 50_000);
    Objective objective = PEAK.withLimits(new Limits(new long[0], upperWatts));
    date.executeRun(createPrices(NIGHT));
    submitBaseLoad(0, 1, EVENING + 1, 200);
    submitBaseLoad(1, 60, EVENING + 1, 0);
    date.executeRun(objective);

    assertHidden(0);
    assertThat(
            IntStream.range(0, AGENT_COUNT)
                .mapToLong(agent -> date.getInstructedWatts(agent)[EVENING + 1])
                .sum())
        .isLessThanOrEqualTo(upperWatts[EVENING + 1]);
  }

  @Test
  void homesWithAThirdCandidateKeepALimitBesideOneChangedHome() {
    int cappedSlot = EVENING + 2;
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.setAll(upperWatts, slot -> slot < AFTERNOON ? 1_000_000 : 1_000);
    Objective objective = PEAK.withLimits(new Limits(new long[0], upperWatts));
    createDate(EVENING, NIGHT, cappedSlot);
    date.executeRun(objective);
    submitPlansWithBaseLoad(0, AGENT_COUNT, 100, EVENING + 1, NIGHT, cappedSlot);
    date.executeRun(objective);
    if (date.getLatestRound().total()[cappedSlot] > upperWatts[cappedSlot]) {
      throw new IllegalStateException("the amended result already exceeds upperWatts");
    }

    int[] slots = {EVENING - 1, NIGHT, cappedSlot};
    submitPlansWithBaseLoad(0, 1, 200, slots);
    submitPlansWithBaseLoad(1, AGENT_COUNT, 0, slots);
    date.executeRun(objective);

    assertThat(date.getLatestRound().total()[cappedSlot])
        .isLessThanOrEqualTo(upperWatts[cappedSlot]);
  }

  @Test
  void anAmendmentCountsTheNewLocalCostOfAnUnchangedLoad() {
    createDate(EVENING, NIGHT);
    date.executeRun(createPrices(NIGHT));
    date.submitPlans(
        IntStream.range(0, 60),
        agent ->
            new PlanSet(Workload.listWatts(createPlans(agent, NOON, NIGHT)), new long[] {0, 7}, 0));
    date.executeRun(createPrices(NIGHT));

    assertThat(Aggregate.getLocalCost(date.getLatestRound().total())).isEqualTo(60 * 7);
  }

  @Test
  void anAmendmentCountsANewLocalCostAlone() {
    createDate(EVENING, NIGHT);
    date.executeRun(createPrices(NIGHT));
    date.submitPlans(
        IntStream.range(0, 60),
        agent -> new PlanSet(Workload.listWatts(date.getPlans(agent)), new long[] {0, 7}, 0));
    date.executeRun(createPrices(NIGHT));

    assertThat(Aggregate.getLocalCost(date.getLatestRound().total())).isEqualTo(60 * 7);
  }

  @Test
  void homesThatRefuseTheCostOfTheirCountedLoadGetTheirNewDefaultPlan() {
    createDate(EVENING);
    date.executeRun(createPrices(EVENING));
    date.submitPlans(
        IntStream.range(0, 60),
        agent ->
            new PlanSet(
                Workload.listWatts(createPlans(agent, NOON, EVENING)),
                new long[] {0, 1},
                0,
                Optional.of(1.0)));
    date.executeRun(createPrices(EVENING));

    assertExactAndHidden(0);
    assertThat(date.getCountedWatts(0)[NOON]).isPositive();
  }

  @Test
  void aFirstRunCountsAnUpdateInWhichBarelyMinMoversHomesChange() {
    assertFirstRunCountsRevisedDefaults(33);
  }

  @Test
  void aFirstRunCountsAnUpdateInWhichAllHomesChange() {
    assertFirstRunCountsRevisedDefaults(60);
  }

  /** 60 homes revise their default plans, and {@code changingCount} also lower their base load. */
  private void assertFirstRunCountsRevisedDefaults(int changingCount) {
    createDate(EVENING, NIGHT);
    date.startRun(createPrices(NIGHT), 120);
    date.waitUntilStopped();
    date.submitPlans(
        IntStream.range(0, 60),
        agent -> {
          int[] baseWatts = addLoad(new int[SLOT_COUNT], NOON, 4, agent < changingCount ? -100 : 0);
          return SimulatedDate.createPlans(
              addLoad(baseWatts, EVENING + 2, 4, 2300 + 2 * agent),
              addLoad(baseWatts, NIGHT, 4, 2000 + agent));
        });
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void movesAfterAFreshRunUndoNoUpdate() {
    createDate(EVENING);
    date.executeRun(createPrices(NOON));
    submitPlans(0, AGENT_COUNT, NOON);
    date.executeRun(createPrices(NOON));
    submitPlans(1, AGENT_COUNT, NOON, EVENING);
    date.executeRun(date.createFreshRequest(createPrices(EVENING), 300, true));

    assertHidden(0);
    assertThat(date.countWaitingAgents()).isLessThanOrEqualTo(MIN_MOVERS);
    assertThat(date.getLatestRound().total()[EVENING]).isPositive();
  }

  @Test
  void movesThatUndoAnUpdateInTheUnfrozenSlotsHideNoOther() {
    createDate(MORNING, NIGHT);
    submitPlans(0, 60, EVENING);
    date.executeRun(createPrices(MORNING));
    submitPlans(0, 60, AFTERNOON);
    date.executeRun(createPrices(NIGHT));
    submitPlans(1, 60, AFTERNOON, EVENING);
    date.executeRun(date.createRequest(createPrices(EVENING), 300, true).withFrozenSlotCount(NOON));

    assertExactAndHidden(NOON);
  }

  @Test
  void aFreshRunHidesTheOnlyHomeThatDropsItsEvening() {
    createDate(EVENING);
    date.executeRun(createPrices(NOON));
    submitPlans(0, 1, NOON);
    submitPlans(1, AGENT_COUNT, NOON, EVENING);
    date.executeRun(createPrices(NOON));
    date.executeRun(date.createFreshRequest(createPrices(EVENING), 300, true));

    assertHidden(0);
    assertThat(date.countWaitingAgents()).isLessThanOrEqualTo(MIN_MOVERS);
  }

  @Test
  void theUnfrozenSlotsHideTheOnlyHomeThatDropsItsEvening() {
    createDate(MORNING, NIGHT);
    submitPlans(0, 60, EVENING);
    date.executeRun(createPrices(MORNING));
    submitPlans(0, 1, AFTERNOON);
    submitPlans(1, 60, AFTERNOON, EVENING);
    date.executeRun(createPrices(NIGHT));
    date.executeRun(date.createRequest(createPrices(EVENING), 300, true).withFrozenSlotCount(NOON));

    assertHidden(NOON);
    assertThat(date.streamWaitingAgents()).allMatch(agent -> agent == 0);
  }

  private void createDate(int... slots) {
    date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, AGENT_COUNT).mapToObj(agent -> createPlans(agent, slots)).toList());
  }

  private void submitPlans(int firstAgent, int endAgent, int... slots) {
    date.submitPlans(IntStream.range(firstAgent, endAgent), agent -> createPlans(agent, slots));
  }

  /** Each plan starts the same load in one of {@code slots}. */
  private static PlanSet createPlans(int agent, int... slots) {
    return SimulatedDate.createPlans(
        Arrays.stream(slots)
            .mapToObj(slot -> addLoad(new int[SLOT_COUNT], slot, 4, 2000 + agent))
            .toArray(int[][]::new));
  }

  private static Objective createPrices(int cheapestSlot) {
    return Objective.of(
        "price",
        LongStream.range(0, SLOT_COUNT).map(slot -> Math.abs(slot - cheapestSlot)).toArray());
  }

  private void assertExactAndHidden(int firstSlot) {
    assertHidden(firstSlot);
    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  /** Requires that any two rounds differ in no home or in enough, from {@code firstSlot} on. */
  private void assertHidden(int firstSlot) {
    List<int[][]> rounds = new ArrayList<>();
    date.cluster
        .getRounds()
        .getRuns()
        .forEach(run -> run.getRounds().forEach(round -> rounds.add(round.watts())));
    for (int[][] first : rounds) {
      assertThat(rounds.stream().map(second -> countDifferences(first, second, firstSlot)))
          .allMatch(count -> count == 0 || count >= TreeSettings.DEFAULT_MIN_MOVERS);
    }
  }

  private static long countDifferences(int[][] first, int[][] second, int firstSlot) {
    return IntStream.range(0, AGENT_COUNT)
        .filter(
            agent ->
                !Arrays.equals(
                    first[agent], firstSlot, SLOT_COUNT, second[agent], firstSlot, SLOT_COUNT))
        .count();
  }
}
