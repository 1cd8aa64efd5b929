package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.member.ServedPlan;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/**
 * Which homes a run leaves out after a restore. Two equal clusters execute the runs of the backup.
 * The first goes on to the lost runs, and the second then gets its hosts' rounds.
 */
class LostRunTest {
  private static final int HOME_COUNT = EnrolledCluster.HOME_COUNT;
  private static final int MIN_MOVERS = EnrolledCluster.MIN_MOVERS;

  private final EnrolledCluster original = new EnrolledCluster();
  private final EnrolledCluster restored = new EnrolledCluster();

  @Test
  void protectsEachDateThatHasLostARun() {
    for (int day = 0; day < 3; day++) {
      planDay(original, day);
    }
    restoreLedger();
    for (int day = 0; day < 3; day++) {
      assertThat(planDay(restored, day)).as("day %d", day).isEqualTo(MIN_MOVERS);
    }
  }

  @Test
  void protectsADateWhoseLostRunOpenedAWeekAhead() {
    planDay(original, 7);
    restoreLedger();
    planDay(restored, 1);
    assertThat(planDay(restored, 2)).isZero();
    restored.simulation.advanceWallClock(Duration.ofDays(6));
    assertThat(planDay(restored, 7)).isEqualTo(MIN_MOVERS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void leavesDailyRunsAloneAfterATrialRunFarAhead(int today) {
    for (EnrolledCluster cluster : List.of(original, restored)) {
      planDay(cluster, 30);
      cluster.simulation.advanceWallClock(Duration.ofDays(today));
    }
    planDay(original, today + 1);
    restoreLedger();
    assertThat(planDay(restored, today + 1)).isEqualTo(MIN_MOVERS);
    restored.simulation.advanceWallClock(Duration.ofDays(1));
    assertThat(planDay(restored, today + 2)).isZero();
  }

  @Test
  void protectsALostRevisionUntilABatchHasRecordedIt() {
    loseRevisions(3 * MIN_MOVERS);
    assertThat(revisePlans(restored, 0, 0, 1)).isZero();
    assertThat(revisePlans(restored, 1, 3 * MIN_MOVERS, 1)).isEqualTo(MIN_MOVERS);
    assertThat(revisePlans(restored, 0, 0, 1)).isEqualTo(MIN_MOVERS);
    assertThat(revisePlans(restored, HOME_COUNT - MIN_MOVERS, HOME_COUNT, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void countsTheRevisionsOfHomesThatWereInNoLostBatch() {
    loseRevisions(MIN_MOVERS + 1);
    assertThat(revisePlans(restored, HOME_COUNT - MIN_MOVERS, HOME_COUNT, 2)).isZero();
  }

  @Test
  void countsMovedLoadsAfterARepeatedRound0() {
    moveLoad(original, HOME_COUNT, 7);
    restoreLedger();
    assertThat(moveLoad(restored, HOME_COUNT, 7)).isEqualTo(MIN_MOVERS);
    assertThat(moveLoad(restored, HOME_COUNT, 9)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void countsMovedLoadsOfALostBatch() {
    moveLoad(original, HOME_COUNT, 7);
    moveLoad(restored, HOME_COUNT, 7);
    moveLoad(original, HOME_COUNT, 9);
    restoreLedger();
    assertThat(moveLoad(restored, HOME_COUNT, 9)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void revisionsOfLostPlansHideNoHome() {
    planDay(original, 1);
    restoreLedger();
    assertThat(revisePlans(restored, 0, HOME_COUNT, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void newDisksHideNoHome() {
    planDay(original, 1);
    original
        .simulation
        .getHosts()
        .subList(0, MIN_MOVERS)
        .forEach(host -> host.getDisk().dropVersions(0));
    restoreLedger();
    assertThat(planDay(restored, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  @ExpectedToFail(value = "only the homes know a lost run", withExceptions = AssertionError.class)
  void protectsALaterRunIfAllHomesHaveLostTheirDisks() {
    planDay(original, 1);
    restoreLedger(known -> KnownRounds.NONE);

    assertThat(planDay(restored, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void countsTheHomesOfALostBatchOnceTheyReviseInALaterRun() {
    loseRevisions(MIN_MOVERS + 1);
    assertThat(revisePlans(restored, 0, HOME_COUNT, 2)).isEqualTo(MIN_MOVERS + 1);
    assertThat(revisePlans(restored, 0, 0, 2)).isEqualTo(MIN_MOVERS + 1);
    assertThat(revisePlans(restored, 0, MIN_MOVERS + 1, 1)).isEqualTo(MIN_MOVERS + 1);
    assertThat(revisePlans(restored, 0, HOME_COUNT, 3)).isZero();
  }

  @Test
  void withholdsAFewLostRevisionsButNotLaterOnes() {
    loseRevisions(MIN_MOVERS + 1);
    assertThat(revisePlans(restored, 0, MIN_MOVERS, 1)).isEqualTo(MIN_MOVERS);
    assertThat(revisePlans(restored, HOME_COUNT - MIN_MOVERS, HOME_COUNT, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void protectsALostRunOfAReleaseThatStoredNoOffsets() {
    planDay(original, 1);
    restoreLedger(known -> new KnownRounds(known.rounds()));
    assertThat(planDay(restored, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void protectsALostRunOfWhichNoHostHasStoredARound() {
    planDay(original, 1);
    restoreLedger(known -> new KnownRounds(List.of(), List.of(), known.sentOffsets()));
    assertThat(planDay(restored, 1)).isEqualTo(MIN_MOVERS);
  }

  @Test
  void countsTheLoadThatALostRunHasMovedOutOfElapsedSlots() {
    RunRequest request = restored.createRequest(0).withFrozenSlotCount(13);
    for (int home = 0; home < HOME_COUNT; home++) {
      submitShiftedLoad(home, request.date(), 24);
    }
    long[] expectedWatts = new long[24];
    expectedWatts[18] = 3000L * HOME_COUNT;

    RunStatus run = restored.completeRun(request);

    assertThat(Aggregate.getWatts(run.latestRound().orElseThrow().total()))
        .isEqualTo(expectedWatts);
    assertThat(run.waitingCount()).isZero();
    restored.simulation.advanceWallClock(Duration.ofDays(1));
    assertThatThrownBy(() -> restored.completeRun(restored.createFreshRequest(0)))
        .hasMessageContaining("their sum is not stored");
  }

  /**
   * Returns the number of homes that wait after {@code homeCount} have put their load in {@code
   * slot}.
   */
  private static int moveLoad(EnrolledCluster cluster, int homeCount, int slot) {
    RunRequest request = cluster.createRequest(1);
    int[][] watts = new int[1][24];
    watts[0][slot] = 3000;
    for (int home = 0; home < homeCount; home++) {
      cluster.simulation.submitPlans(home, request.date(), new PlanSet(watts, new long[1], 0));
    }
    return cluster.completeRun(request).waitingCount();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 13})
  void keepsTheNightOfAHiddenResultOnceTheNextDayIsFinal(int frozenSlotCount) {
    for (int home = 0; home < HOME_COUNT; home++) {
      int[][] watts = new int[2][36];
      watts[0][18] = 3000;
      watts[1][26] = 3000;
      for (int[] plan : watts) {
        plan[30] = 100 + home;
      }
      restored.simulation.submitPlans(
          home, restored.createRequest(1).date(), new PlanSet(watts, new long[2], 0));
    }
    restored.completeRun(createPricedRequest(26));
    planDay(restored, 2);
    restored.execute(new Command.OpenRun(createPricedRequest(26).withFixedStart()));
    restored.execute(new Command.MarkRestored(1));

    RunStatus run =
        restored.completeRun(createPricedRequest(18).withFrozenSlotCount(frozenSlotCount));

    assertThat(run.latestRound().orElseThrow().total()[26])
        .isGreaterThanOrEqualTo(3000L * (HOME_COUNT - MIN_MOVERS));
    for (int home = 0; home < HOME_COUNT; home++) {
      assertThat(
              restored
                  .simulation
                  .getHosts()
                  .get(home)
                  .findInstruction(
                      restored.simulation.getPopulation().getIdentity(home), run.request().date())
                  .orElseThrow()
                  .plan()
                  .watts()[26])
          .as("home %d", home)
          .isEqualTo(3000);
    }
  }

  private RunRequest createPricedRequest(int cheapSlot) {
    long[] prices = new long[36];
    Arrays.setAll(prices, slot -> slot == cheapSlot ? 1 : 9);
    Objective objective = Objective.of("price", prices);
    return restored.createRequest(1).withLookahead(12, objective);
  }

  @Test
  void countsTheMovedLoadOfShortPlansUnderPrices() {
    long[] prices = new long[24];
    Arrays.fill(prices, Objective.PRICE_SCALE);
    var objective =
        new Objective("price", prices, Weights.NONE, new Limits(new long[0], new long[0]));
    RunRequest day = restored.createRequest(0);
    RunRequest request =
        day.withSearch(SearchSettings.create(objective), day.startAtMillis())
            .withLookahead(12, objective)
            .withFrozenSlotCount(13);
    for (int home = 0; home < HOME_COUNT; home++) {
      submitShiftedLoad(home, request.date(), home < MIN_MOVERS ? 36 : 24);
    }

    RunStatus run = restored.completeRun(request);

    assertThat(run.request().includesLookahead()).isTrue();
    assertThat(run.latestRound().orElseThrow().total()[18]).isEqualTo(3000L * HOME_COUNT);
  }

  /** Submits plans, and serves one that has moved the default plan's load from 07:00 to 18:00. */
  private void submitShiftedLoad(int home, String date, int slotCount) {
    int[][] watts = new int[2][slotCount];
    watts[0][7] = 3000;
    watts[1][18] = 3000;
    restored.simulation.submitPlans(home, date, new PlanSet(watts, new long[2], 0));
    restored
        .simulation
        .getHosts()
        .get(home)
        .getDisk()
        .storeServedPlan(
            date,
            new ServedPlan(home, watts[1], Optional.empty(), 12, 0, 0, 0, Optional.empty(), false));
  }

  @Test
  @ExpectedToFail(
      value = "a restore loses the sketches of the lost totals",
      withExceptions = AssertionError.class)
  void aRepeatedPriceRunHidesTheShiftOfAnAbsentHome() {
    long lostWatts = sumShiftsUnderPrices(original, 0);
    restoreLedger();

    assertThat(lostWatts - sumShiftsUnderPrices(restored, 1)).isNotEqualTo(3000);
  }

  /** Returns the load that the homes from {@code firstHome} on have moved into slot 0. */
  private static long sumShiftsUnderPrices(EnrolledCluster cluster, int firstHome) {
    RunRequest request = cluster.createRequest(1);
    for (int home = firstHome; home < HOME_COUNT; home++) {
      int[][] watts = new int[2][24];
      watts[0][18] = 3000 + home;
      watts[1][0] = 3000 + home;
      cluster.simulation.submitPlans(home, request.date(), new PlanSet(watts, new long[2], 0));
    }
    var search = SearchSettings.create(Objective.of("price", LongStream.range(0, 24).toArray()));
    return cluster
        .completeRun(request.withSearch(search, request.startAtMillis()))
        .latestRound()
        .orElseThrow()
        .total()[0];
  }

  private void loseRevisions(int homeCount) {
    planDay(original, 1);
    planDay(restored, 1);
    assertThat(revisePlans(original, 0, homeCount, 1)).isZero();
    restoreLedger();
  }

  private void restoreLedger() {
    restoreLedger(UnaryOperator.identity());
  }

  private void restoreLedger(UnaryOperator<KnownRounds> convertRounds) {
    for (int host = 0; host < HOME_COUNT; host++) {
      PlanDisk source = original.simulation.getHosts().get(host).getDisk();
      PlanDisk target = restored.simulation.getHosts().get(host).getDisk();
      for (String date : source.listDates()) {
        target.updateRounds(date, unused -> convertRounds.apply(source.getRounds(date)));
      }
    }
    restored.simulation.advanceWallClock(Duration.ofHours(1));
    restored.execute(new Command.MarkRestored(1));
    // The first run is protected whatever the hosts know, so it takes a date that no test uses.
    assertThat(planDay(restored, 100)).isEqualTo(MIN_MOVERS);
  }

  /** Returns the number of homes that wait after the first run of {@code day}. */
  private static int planDay(EnrolledCluster cluster, int day) {
    cluster.submitPlans(day, 0, HOME_COUNT, 0);
    return cluster.completeRun(cluster.createRequest(day)).waitingCount();
  }

  /** Returns the number of homes that wait after an amendment of day 1. */
  private static int revisePlans(EnrolledCluster cluster, int fromHome, int toHome, int revision) {
    cluster.submitPlans(1, fromHome, toHome, revision);
    return cluster.completeRun(cluster.createRequest(1)).waitingCount();
  }
}
