package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;

/** Each home has a base load of 500 W, and charges with 3 kW for two hours. */
class LookaheadTest {
  private static final int AGENT_COUNT = TestRun.AGENT_COUNT;
  private static final int MIDNIGHT = 96;
  private static final long ALL_MOVED_WATTS = 500L * AGENT_COUNT + 3000L * (AGENT_COUNT - 180);
  private static final Limits NIGHT_LIMITS =
      new Limits(new long[0], LongStream.generate(() -> 360_000).limit(96).toArray());
  private static final List<Long> CHEAPER_SLOT_WATTS = new ArrayList<>();

  private TestRun run = TestRun.createForHomes(1);

  @Test
  void countsTheLoadAfterMidnight() {
    submitLongPlans(0, AGENT_COUNT);
    openRun(Objective.of("peak"));

    long[] watts = finishRun();

    assertThat(watts).hasSize(144);
    assertThat(Arrays.stream(watts).max().orElseThrow()).isBetween(300_000L, 330_000L);
  }

  @Test
  void aRunWithoutLongPlansHasOnlyTheDeliveryDayAndOneEpoch() {
    submitPlans(0, AGENT_COUNT, 24, 18, 20);
    openRun(Objective.of("peak"));

    assertThat(finishRun()).hasSize(96);
    assertThat(getStatus().epoch()).isOne();
  }

  @Test
  void tooFewLongPlansGetNoLookaheadAndStayBeforeMidnight() {
    submitLongPlans(0, 7);
    submitPlans(7, AGENT_COUNT, 24, 18, 20, 22);
    openRun(Objective.of("peak"));

    assertThat(Arrays.stream(finishRun()).sum()).isEqualTo(AGENT_COUNT * (96 * 500 + 8 * 3000));
  }

  /** Only 7 homes differ from their morning, and the other long plans would not hide them. */
  @Test
  void longPlansThatRepeatTheirMorningKeepNoHomeOut() {
    submitPlans(0, 7, 48, 24, 18);
    submitPlans(7, AGENT_COUNT, 48, 18, 20, 22);
    openRun(Objective.of("peak"));

    assertThat(finishRun()).hasSize(96);
    assertThat(run.getTruth().getLatestRound().standardProfileCount()).isZero();
  }

  @Test
  void removesTheLookaheadWhenTheLongPlansAreReplacedBeforeTheStart() {
    submitLongPlans(0, AGENT_COUNT);
    openRun(Objective.of("peak"));
    run.waitUntil(() -> getStatus().request().includesLookahead());
    submitPlans(1, AGENT_COUNT, 24, 18, 20, 22);

    assertThat(finishRun()).hasSize(96);
  }

  @Test
  void addsTheLookaheadForLongPlansThatArriveJustBeforeTheStart() {
    submitPlans(0, AGENT_COUNT, 24, 18, 20, 22);
    openRun(Objective.of("peak"));
    run.waitUntil(() -> run.simulation.getWallClockMillis() >= run.request.startAtMillis() - 30);
    submitLongPlans(0, 100);

    assertThat(finishRun()[MIDNIGHT]).isGreaterThan(270_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void survivesCrashesAfterTheHorizonHasChanged(int seed) {
    run = new TestRun(seed, 4, false);
    submitLongPlans(0, AGENT_COUNT / 2);
    submitPlans(AGENT_COUNT / 2, AGENT_COUNT - 5, 24, 18, 2, 20, 22);
    openRun(Objective.of("peak"));
    run.waitUntil(() -> getStatus().request().includesLookahead());
    run.simulation.getReplicas().forEach(replica -> replica.crashFor(SECOND));
    run.waitUntil(() -> run.getTruth().getRounds().size() > 1);
    run.simulation.getHosts().forEach(host -> host.crashFor(SECOND));

    assertThat(Arrays.stream(finishRun())).hasSize(144).allMatch(watts -> watts < 300_000);
  }

  @Test
  void aShortPlanPaysForItsMorningOnce() {
    assertThat(runAtNightPrices(Limits.NONE)[8]).isEqualTo(ALL_MOVED_WATTS);
  }

  @Test
  void aLimitContinuesAfterMidnight() {
    long[] watts = runAtNightPrices(NIGHT_LIMITS);

    assertThat(watts[MIDNIGHT]).isGreaterThan(330_000);
    assertThat(Arrays.stream(watts)).allMatch(slotWatts -> slotWatts <= 360_000);
  }

  @Test
  void twoThirdsOfTheHomesReachACheaperSlotBesideAFullOne() {
    assertThat(getCheaperSlotWatts()).hasSize(12).allMatch(watts -> watts >= 240_000);
  }

  @Test
  @ExpectedToFail(
      value = "up to 20 of the 60 homes stay at the costlier slot",
      withExceptions = AssertionError.class)
  void nearlyAllHomesReachACheaperSlotBesideAFullOne() {
    assertThat(getCheaperSlotWatts()).allMatch(watts -> watts >= 273_000);
  }

  /** Returns the total at 02:00 under {@link #NIGHT_LIMITS} for seeds 1 to 12, simulated once. */
  private List<Long> getCheaperSlotWatts() {
    synchronized (CHEAPER_SLOT_WATTS) {
      for (int seed = CHEAPER_SLOT_WATTS.size() + 1; seed <= 12; seed++) {
        run = TestRun.createForHomes(seed);
        CHEAPER_SLOT_WATTS.add(runAtNightPrices(NIGHT_LIMITS)[8]);
      }
      return List.copyOf(CHEAPER_SLOT_WATTS);
    }
  }

  /** The short plans gain from 02:00 only if they pay for that slot once. */
  private long[] runAtNightPrices(Limits limits) {
    long[] prices =
        IntStream.range(0, 96).mapToLong(slot -> slot < 8 ? 1 : slot < 16 ? 2 : 3).toArray();
    submitLongPlans(0, 180);
    submitPlans(180, AGENT_COUNT, 24, 14, 2);
    openRun(Objective.of("price", prices).withLimits(limits));
    return finishRun();
  }

  private void submitLongPlans(int startAgent, int endAgent) {
    submitPlans(startAgent, endAgent, 48, 18, 20, 22, 24);
  }

  private void submitPlans(int startAgent, int endAgent, int hourCount, int... startHours) {
    int[][] watts = new int[startHours.length][4 * hourCount];
    for (int index = 0; index < watts.length; index++) {
      Arrays.fill(watts[index], 500);
      Arrays.fill(watts[index], 4 * startHours[index], 4 * startHours[index] + 8, 3500);
    }
    PlanSet plans = new PlanSet(watts, LongStream.range(0, watts.length).toArray(), 0);
    IntStream.range(startAgent, endAgent)
        .forEach(agent -> run.simulation.submitPlans(agent, run.request.date(), plans));
  }

  private void openRun(Objective objective) {
    RunRequest request =
        run.cluster
            .createRequest(
                TreeSettings.create(4, 32, 8, 1),
                new SearchSettings(objective, 100, false),
                20 * SECOND,
                120 * SECOND,
                true)
            .withFixedStart();

    run.cluster.openRun(request.withLookahead(48, objective), 0);
    run.simulation.startMachines();
    run.waitUntil(() -> !run.cluster.getRounds().getRuns().isEmpty());
  }

  private RunStatus getStatus() {
    return run.simulation.getLog().getCommittedState().getRun(run.getTruth().getId());
  }

  private long[] finishRun() {
    run.waitUntil(run.getTruth()::isFinal);
    run.runForSeconds(5);
    run.cluster.checkFinalState();
    return Aggregate.getWatts(run.getTruth().getLatestRound().total());
  }
}
