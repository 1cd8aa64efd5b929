package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/**
 * Which homes a run leaves out after a restore. A lost total may have had their plans, so these
 * hide nobody, and at least {@code min_movers} random homes wait instead.
 */
class LostRunTest {
  private static final int HOME_COUNT = EnrolledCluster.HOME_COUNT;
  private static final int MIN_MOVERS = EnrolledCluster.MIN_MOVERS;

  /** A generated revision lowers each slot by its number of watts, and 1 W would not be novel. */
  private static final int REVISION_WATTS = 100;

  private final EnrolledCluster cluster = new EnrolledCluster();
  private final Simulation simulation = cluster.simulation;
  private SimulatedLog.Backup backup = simulation.getLog().createBackup();

  @Test
  void protectsEachDateThatHasLostARun() {
    IntStream.range(0, 3).forEach(day -> assertThat(planDay(day)).isZero());
    restoreLedger();

    IntStream.range(0, 3).forEach(day -> assertRandomSplit(planDay(day)));
  }

  @Test
  void protectsADateWhoseLostRunOpenedAWeekAhead() {
    planDay(7);
    restoreLedger();
    assertThat(planDay(2)).isZero();
    simulation.advanceWallClock(Duration.ofDays(6));

    assertRandomSplit(planDay(7));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void leavesDailyRunsAloneAfterATrialRunFarAhead(int today) {
    planDay(30);
    simulation.advanceWallClock(Duration.ofDays(today));
    backup = simulation.getLog().createBackup();
    planDay(today + 1);
    restoreLedger();

    assertRandomSplit(planDay(today + 1));
    simulation.advanceWallClock(Duration.ofDays(1));
    assertThat(planDay(today + 2)).isZero();
  }

  /** The lost amendment has counted revision 1 of the first 18 homes. */
  @ParameterizedTest
  @CsvSource({"1,18,1", "0,24,1", "0,24,2", "6,24,2"})
  void countsOnlyARandomPartOfTheRevisionsOnADateWithALostAmendment(
      int fromHome, int toHome, int revision) {
    loseRevisions(18);
    // Home 0 returns to its counted plans, so a repeated sum would give its lost revision.
    cluster.submitPlans(1, 0, 18, 0);

    assertRandomSplit(revisePlans(fromHome, toHome, revision));
  }

  @Test
  void reportsLostRevisionsThatAreTooFewToSplit() {
    loseRevisions(MIN_MOVERS + 1);

    assertThat(revisePlans(0, 0, 1)).isEqualTo(MIN_MOVERS + 1);
  }

  @Test
  void revisionsOfLostPlansHideNoHome() {
    planDay(1);
    restoreLedger();

    assertRandomSplit(revisePlans(0, HOME_COUNT, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {MIN_MOVERS, HOME_COUNT})
  void newDisksHideNoHome(int erasedCount) {
    assertRandomSplit(repeatWithNewDisks(1, erasedCount));
  }

  @Test
  void newDisksHideNoHomeOnADateFarAhead() {
    assertRandomSplit(repeatWithNewDisks(7, MIN_MOVERS));
  }

  private int repeatWithNewDisks(int day, int erasedCount) {
    planDay(day);
    eraseHosts(erasedCount);
    restoreLedger();
    return planDay(day);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 13})
  void keepsTheNightOfAHiddenResultOnceTheNextDayIsFinal(int frozenSlotCount) {
    String date = cluster.createRequest(1).date();
    for (int home = 0; home < HOME_COUNT; home++) {
      int[][] watts = new int[2][36];
      watts[0][18] = 3000;
      watts[1][26] = 3000;
      for (int[] plan : watts) {
        // A day without any load would not be novel.
        plan[15] = 200;
        plan[30] = 100 + home;
      }
      simulation.submitPlans(home, date, new PlanSet(watts, new long[2], 0));
    }
    cluster.completeRun(createPricedRequest(26));
    planDay(2);
    for (int home = 0; home < HOME_COUNT; home++) {
      SimulatedHost host = simulation.getHost(home);
      host.getDisk().setServedWatts(home, date, host.getFollowedWatts(home, date));
    }
    cluster.execute(new Command.OpenRun(createPricedRequest(26).withFixedStart()));
    cluster.execute(new Command.MarkRestored(1));

    RunStatus run =
        cluster.completeRun(createPricedRequest(18).withFrozenSlotCount(frozenSlotCount));

    assertRandomSplit(run.waitingCount());
    assertThat(run.latestRound().orElseThrow().total()[26])
        .isGreaterThanOrEqualTo(3000L * (HOME_COUNT - run.waitingCount()));
    for (int home = 0; home < HOME_COUNT; home++) {
      assertThat(simulation.getHost(home).getFollowedWatts(home, date)[26])
          .as("home %d", home)
          .isEqualTo(3000);
    }
  }

  @Test
  void aRepeatedPriceRunHidesTheMoveOfAnAbsentHome() {
    long lostWatts = sumMovesUnderPrices();
    simulation.getHost(0).killFor(AgentFaultTable.PERMANENT_NANOS);
    restoreLedger();

    assertThat(lostWatts - sumMovesUnderPrices()).isGreaterThan(3000L * MIN_MOVERS);
  }

  /** Returns the load that the joined homes have moved into slot 0. */
  private long sumMovesUnderPrices() {
    RunRequest request = cluster.createRequest(1);
    for (int home = 0; home < HOME_COUNT; home++) {
      int[][] watts = new int[2][24];
      watts[0][18] = 3000 + home;
      watts[1][0] = 3000 + home;
      simulation.submitPlans(home, request.date(), new PlanSet(watts, new long[2], 0));
    }
    var search = SearchSettings.create(Objective.of("price", LongStream.range(0, 24).toArray()));
    RunStatus run = cluster.completeRun(request.withSearch(search, request.startAtMillis()));
    return run.latestRound().orElseThrow().total()[0]
        - cluster.state.getRounds(run.id()).get(0).total()[0];
  }

  private RunRequest createPricedRequest(int cheapSlot) {
    long[] prices = new long[36];
    Arrays.setAll(prices, slot -> slot == cheapSlot ? 1 : 9);
    return cluster.createRequest(1).withLookahead(12, Objective.of("price", prices));
  }

  /** A split leaves out at least {@code min_movers} homes, and at most half of these few. */
  private static void assertRandomSplit(int waitingCount) {
    assertThat(waitingCount).isBetween(MIN_MOVERS, HOME_COUNT / 2);
  }

  private void eraseHosts(int hostCount) {
    for (SimulatedHost host : simulation.getHosts().subList(0, hostCount)) {
      host.killFor(SECOND);
      host.getDisk().dropVersions(Integer.MAX_VALUE);
    }
  }

  private void loseRevisions(int homeCount) {
    planDay(1);
    backup = simulation.getLog().createBackup();
    assertThat(revisePlans(0, homeCount, 1)).isZero();
    restoreLedger();
  }

  private void restoreLedger() {
    simulation.getLog().restoreBackup(backup, 5 * SECOND);
    simulation.getEvents().runFor(30 * SECOND);
    // The first run is protected whatever the hosts know, so it takes a date that no test uses.
    assertRandomSplit(planDay(100));
  }

  /** Returns the number of homes that wait after the first run of {@code day}. */
  private int planDay(int day) {
    cluster.submitPlans(day, 0, HOME_COUNT, 0);
    return cluster.completeRun(cluster.createRequest(day)).waitingCount();
  }

  /** Returns the number of homes that wait after a further run of day 1. */
  private int revisePlans(int fromHome, int toHome, int revision) {
    cluster.submitPlans(1, fromHome, toHome, REVISION_WATTS * revision);
    return cluster.completeRun(cluster.createRequest(1)).waitingCount();
  }
}
