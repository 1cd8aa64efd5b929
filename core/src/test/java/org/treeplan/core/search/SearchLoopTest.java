package org.treeplan.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

class SearchLoopTest {
  private static final int AGENT_COUNT = 1000;
  private static final long PEAK_WATTS = 100_000;
  private static final Objective PEAK = Objective.of("peak");

  private SearchLoop loop = createLoop(PEAK, Grid.NONE, 200, 2 * PEAK_WATTS);

  @Test
  void endsACycleAsOptimalAtASmallRegretAndProbesOnceAfterAResumption() {
    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 100)).isLessThanOrEqualTo(60);
    assertThat(getReason()).isEqualTo(StopReason.OPTIMAL);
    assertThat(loop.getCertificate()).contains(new Certificate(PEAK_WATTS - 100, AGENT_COUNT, 0));

    loop.resume();

    assertThat(loop.getCertificate()).isEmpty();
    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 100)).isOne();
  }

  @Test
  void searchesAgainIfAProbeFindsALargerGap() {
    runUntilStopped(PEAK_WATTS, AGENT_COUNT, 100);
    loop.resume();

    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 500)).isGreaterThan(10);
  }

  @Test
  void stallsOnceACycleHasGainedNothing() {
    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 5000)).isBetween(61, 120);
    assertThat(getReason()).isEqualTo(StopReason.STALLED);
    assertThat(loop.isWithinPollBudget(0)).isFalse();
    assertThat(loop.isWithinPollBudget(1)).isTrue();
  }

  @Test
  void theLateRepliesOfSlowHomesAreNoReturn() {
    loop.setSlowShare(0.2);
    for (int iteration = 0; iteration < 5; iteration++) {
      runIteration(PEAK_WATTS, 800, 5000);
    }

    runIteration(PEAK_WATTS, AGENT_COUNT, 50_000);

    assertThat(loop.hasEndedPhase()).isFalse();
  }

  @Test
  void withSlowHomesAMoveAtTheBestTotalGivesAPartialBoundOnceTheTimeIsUp() {
    loop.setSlowShare(0.2);
    runIteration(PEAK_WATTS, 900, 5000);
    assertThat(loop.getCertificate()).isEmpty();
    loop.setTimeLimit(0);

    runIteration(PEAK_WATTS, 800, 5000);

    assertThat(loop.getCertificate().map(Certificate::coveredAgentCount)).contains(800);
    assertThat(loop.needsAllReplies()).isTrue();
  }

  @Test
  void stopsAtMaxIterations() {
    loop = createLoop(PEAK, Grid.NONE, 30, 2 * PEAK_WATTS);

    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 5000)).isEqualTo(30);
    assertThat(getReason()).isEqualTo(StopReason.BUDGET);
  }

  @Test
  void resumesOnceTowardACommittedPeakThatItsBoundPermits() {
    runUntilStopped(PEAK_WATTS, AGENT_COUNT, 5000);

    assertThat(loop.resumeToward(createTotals(PEAK_WATTS - 6000))).isFalse();
    assertThat(loop.resumeToward(createTotals(PEAK_WATTS - 4000))).isTrue();
    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 5000)).isGreaterThan(46);
    assertThat(loop.resumeToward(createTotals(PEAK_WATTS - 4000))).isFalse();
  }

  @Test
  void aBatchGetsAllIterations() {
    loop = createLoop(PEAK, Grid.NONE, 30, 2 * PEAK_WATTS);
    for (int iteration = 0; iteration < 28; iteration++) {
      runIteration(PEAK_WATTS, AGENT_COUNT, 5000);
    }

    loop.replaceTotals(createTotals(PEAK_WATTS));

    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 5000)).isEqualTo(30);
  }

  @Test
  void awaitsAllHomesForABoundAtTheDeadlineAndKeepsThatBound() {
    runIteration(PEAK_WATTS, 900, 5000);
    loop.setTimeLimit(0);
    runIteration(PEAK_WATTS, 900, 5000);

    assertThat(loop.getCertificate()).isEmpty();
    assertThat(loop.needsAllReplies()).isTrue();

    runIteration(PEAK_WATTS, 990, 5000);
    loop.recordReturn();
    loop.resume();

    assertThat(getReason()).isEqualTo(StopReason.DEADLINE);
    assertThat(loop.getCertificate()).contains(new Certificate(PEAK_WATTS - 5000, 990, 0));
  }

  @Test
  void prefersTheBoundThatCoversMoreHomes() {
    runUntilStopped(PEAK_WATTS, 900, 0);
    assertThat(loop.getCertificate()).contains(new Certificate(PEAK_WATTS, 900, 0));
    assertThat(loop.lacksReplies()).isTrue();

    loop.awaitAllReplies();
    runIteration(PEAK_WATTS, AGENT_COUNT, 50);

    assertThat(loop.getCertificate()).contains(new Certificate(PEAK_WATTS - 50, AGENT_COUNT, 0));
    assertThat(loop.lacksReplies()).isFalse();
  }

  @Test
  void theCoverageOfABoundDoesNotDecayInSmallSteps() {
    loop = createLoop(PEAK, Grid.NONE, 200, PEAK_WATTS);
    runIteration(PEAK_WATTS, AGENT_COUNT, 5000);

    for (int missingCount = 1; missingCount <= 20; missingCount++) {
      loop.awaitAllReplies();
      runIteration(PEAK_WATTS, AGENT_COUNT - missingCount, 5000 - 100 * missingCount);
    }

    assertThat(loop.getCertificate()).contains(new Certificate(PEAK_WATTS - 5000, AGENT_COUNT, 0));
  }

  @Test
  void discardsABoundThatATotalUndercuts() {
    runIteration(2 * PEAK_WATTS, AGENT_COUNT, 0);
    assertThat(loop.getCertificate()).contains(new Certificate(2 * PEAK_WATTS, AGENT_COUNT, 0));

    runIteration(PEAK_WATTS, 900, 0);

    assertThat(loop.getCertificate()).isEmpty();
  }

  @Test
  void aReturnAfterTheDeadlineVoidsAProof() {
    Limits limits = new Limits(new long[0], new long[] {90_000});
    loop = createLoop(PEAK.withLimits(limits), Grid.NONE, 200, PEAK_WATTS);
    runUntilStopped(PEAK_WATTS, AGENT_COUNT, 0);
    assertThat(getReason()).isEqualTo(StopReason.LIMIT_INFEASIBLE);

    loop.setTimeLimit(0);
    loop.recordReturn();
    loop.resume();

    assertThat(loop.getStopReport()).isEmpty();
    assertThat(loop.lacksReplies()).as("the returning homes still get a turn").isTrue();
  }

  @Test
  void aResultIsNotOptimalWhileAConnectedHomeIsSilent() {
    runUntilStopped(PEAK_WATTS, AGENT_COUNT - 1, 0);

    assertThat(getReason()).isEqualTo(StopReason.STALLED);
  }

  @Test
  void aStationaryPointOfANonconvexCostIsNotOptimal() {
    loop =
        createLoop(
            Objective.of("rss-min-max", 1, 2, 3, 4),
            Grid.NONE,
            200,
            400_000,
            300_000,
            200_000,
            100_000);

    while (!loop.isStopped()) {
      loop.recordOutcome(
          createOutcome(createTotals(100_000, 300_000, 200_000, 400_000), AGENT_COUNT, 0));
    }

    assertThat(getReason()).isNotEqualTo(StopReason.OPTIMAL);
  }

  @Test
  void aNodeHasNoLimitInFrozenSlotsAfterMidnight() {
    Grid grid = new Grid(List.of(new Grid.Node("feeder", Grid.NO_NODE, 90_000, 0)), List.of(0));
    SearchProblem problem =
        new SearchProblem(
            SearchSettings.create(PEAK),
            grid,
            new int[] {AGENT_COUNT},
            createCohortCounts(grid),
            createMinMovers(grid),
            true,
            1);
    List<long[]> totals = createTotals(80_000, 100_000);

    assertThat(problem.computeCost(totals).meetsLimits()).isTrue();
    assertThat(problem.listLimits(totals)).noneMatch(limit -> limit.isViolated(totals));
    assertThat(problem.computeCost(createTotals(100_000, 80_000)).meetsLimits()).isFalse();
  }

  @Test
  void anAmendmentPollsOnlyTheViolatedZoneUnlessThatHasHadNoOutcome() {
    Grid grid =
        new Grid(
            List.of(new Grid.Node("feeder", Grid.NO_NODE, 90_000, 0)), List.of(0, Grid.NO_NODE));
    SearchProblem problem =
        new SearchProblem(
            SearchSettings.create(PEAK).withAgentCount(AGENT_COUNT),
            grid,
            new int[] {AGENT_COUNT / 2, AGENT_COUNT / 2},
            createCohortCounts(grid),
            createMinMovers(grid),
            true,
            0);
    loop =
        new SearchLoop(
            problem, Collections.nCopies(2, createTotals(PEAK_WATTS).get(0)), Optional.empty());
    assertThat(loop.getSkippedCohorts().stream()).containsExactly(2, 3);

    loop.recordMissingOutcome();

    assertThat(loop.getSkippedCohorts().stream()).isEmpty();
  }

  @Test
  void provesALimitInfeasibleOnlyIfTheRegretIsBelowTheShortfall() {
    Grid grid = new Grid(List.of(new Grid.Node("feeder", Grid.NO_NODE, 90_000, 0)), List.of(0));
    loop = createLoop(PEAK, grid, 200, PEAK_WATTS);
    runUntilStopped(PEAK_WATTS, AGENT_COUNT, 4000);

    assertThat(loop.getStopReport())
        .contains(
            new StopReport(
                StopReason.LIMIT_INFEASIBLE, List.of(new LimitProof(0, 6000, AGENT_COUNT, 0))));

    loop = createLoop(PEAK, grid, 200, PEAK_WATTS);

    assertThat(runUntilStopped(PEAK_WATTS, AGENT_COUNT, 10_001)).isEqualTo(200);
    assertThat(loop.getStopReport()).contains(new StopReport(StopReason.BUDGET, List.of()));
  }

  @Test
  void provesNoLimitInfeasibleWhileAConnectedHomeIsSilent() {
    loop =
        createLoop(
            PEAK.withLimits(new Limits(new long[0], new long[] {90_000})),
            Grid.NONE,
            200,
            PEAK_WATTS);
    runUntilStopped(PEAK_WATTS, AGENT_COUNT - 1, 0);

    assertThat(loop.getStopReport()).contains(new StopReport(StopReason.BUDGET, List.of()));
  }

  @Test
  void permitsNoRoundWhoseWorstSlotIsWorseThanAtTheStart() {
    loop =
        createLoop(
            PEAK.withLimits(new Limits(new long[0], new long[] {10, 10})), Grid.NONE, 200, 20, 20);

    assertThat(loop.permitsRound(createTotals(20, 10))).isTrue();
    assertThat(loop.permitsRound(createTotals(21, 10))).isFalse();
  }

  @Test
  void approvesOnlyAsManyProposalsAsLevelTheTotalOnceItHasDescended() {
    stopAtTwoSlots();

    assertThat(approveDeltas(Collections.nCopies(200, new long[] {-100, 100})).cardinality())
        .isEqualTo(50);
    assertThat(approveDeltas(List.of()).isEmpty()).isTrue();
  }

  @Test
  void approvesTwoProposalsThatHelpOnlyTogether() {
    stopAtTwoSlots();
    List<long[]> deltas =
        List.of(new long[] {-30_000, 30_000}, new long[] {50, 50}, new long[] {25_000, -25_000});

    assertThat(approveDeltas(deltas).stream()).containsExactly(0, 2);
  }

  @Test
  void signalOfASeparableCostDoesNotDependOnTheTotal() {
    Objective prices = Objective.of("price", 3, 5);
    loop = createLoop(prices, Grid.NONE, 200, 7000, 1000);
    List<Object> first = List.of(loop.getSignal(), loop.getZoneSignals());
    loop.replaceTotals(createTotals(1000, 90_000));

    assertThat(List.<Object>of(loop.getSignal(), loop.getZoneSignals()))
        .usingRecursiveComparison()
        .isEqualTo(first);
  }

  @Test
  void aBoundCountsWaitingHomesAsFixed() {
    loop = createLoop(PEAK, Grid.NONE, 1, PEAK_WATTS);

    loop.recordOutcome(
        new IterationOutcome(
            createTotals(PEAK_WATTS), List.of(), 970, 0, new long[1], 970, 10, 40, false));

    assertThat(loop.getCertificate()).contains(new Certificate(PEAK_WATTS, 960, 40));
  }

  @Test
  void aReturnThatVoidsTheBoundRepeatsIt() {
    stopAtTwoSlots();
    loop.returnToBest(createTotals(10_000, 0), true);
    assertThat(loop.isStopped()).isTrue();

    loop.returnToBest(createTotals(10_000, 0), false);

    assertThat(loop.getCertificate()).isEmpty();
    assertThat(loop.needsAllReplies()).isTrue();
  }

  private void stopAtTwoSlots() {
    loop = createLoop(PEAK, Grid.NONE, 1, 10_000, 0);
    loop.recordOutcome(createOutcome(createTotals(10_000, 0), AGENT_COUNT, 0));
  }

  private BitSet approveDeltas(List<long[]> watts) {
    return loop.approveProposals(
        watts.stream()
            .map(
                delta ->
                    new IterationOutcome.Proposal(0, createTotals(delta).get(0), 32, new BitSet()))
            .toList());
  }

  private StopReason getReason() {
    return loop.getStopReport().orElseThrow().reason();
  }

  private int runUntilStopped(long peakWatts, int replyCount, long regretWatts) {
    int count = 0;
    for (; !loop.isStopped(); count++) {
      runIteration(peakWatts, replyCount, regretWatts);
    }
    return count;
  }

  /** Answers for a total of one slot. The regret is rounded up by less than 1 W. */
  private void runIteration(long peakWatts, int replyCount, long regretWatts) {
    long weight =
        (long) loop.getSignal().boundWeights()[0]
            + Arrays.stream(loop.getZoneSignals().get(0).boundWeights()).sum();
    loop.recordOutcome(
        createOutcome(
            createTotals(peakWatts),
            replyCount,
            -Math.floorDiv(-regretWatts * weight, PlanChooser.REGRET_UNIT)));
  }

  private static IterationOutcome createOutcome(List<long[]> totals, int replyCount, long regret) {
    return new IterationOutcome(
        totals, List.of(), replyCount, 0, new long[] {regret}, AGENT_COUNT, 0, 0, false);
  }

  private static SearchLoop createLoop(
      Objective objective, Grid grid, int maxIterations, long... watts) {
    SearchSettings settings =
        new SearchSettings(objective, maxIterations, false).withAgentCount(AGENT_COUNT);
    return new SearchLoop(
        new SearchProblem(
            settings,
            grid,
            new int[] {AGENT_COUNT},
            createCohortCounts(grid),
            createMinMovers(grid),
            false,
            0),
        createTotals(watts),
        Optional.empty());
  }

  private static int[] createCohortCounts(Grid grid) {
    return IntStream.range(0, grid.getZoneCount()).map(zone -> 2).toArray();
  }

  private static List<long[]> createTotals(long... watts) {
    return List.of(Arrays.copyOf(watts, Aggregate.getWidth(watts.length)));
  }

  private static int[] createMinMovers(Grid grid) {
    return IntStream.generate(() -> 32).limit(grid.getZoneCount()).toArray();
  }
}
