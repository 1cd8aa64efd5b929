package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;
import static org.treeplan.testkit.simulation.SimulatedDate.createPeakWithLimit;
import static org.treeplan.testkit.simulation.SimulatedDate.createPlans;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.TreeSettings;

/** Revisions of a selected plan are counted once, or reported as waiting. */
@Execution(ExecutionMode.CONCURRENT)
class RevisedSelectionTest {
  private static final int AGENT_COUNT = 150;
  private static final int REVISING_COUNT = 70;
  private static final int MIN_MOVERS = TreeSettings.DEFAULT_MIN_MOVERS;
  private static final Objective PRICES =
      Objective.of(
          "price", LongStream.range(0, SLOT_COUNT).map(slot -> slot >= 68 ? 30 : 10).toArray());

  private static final Objective REVERSED_PRICES =
      Objective.of("price", Arrays.stream(PRICES.curve()).map(price -> 40 - price).toArray());

  /** A default plan is not novel, so an update leaves out a random group or all. */
  @ParameterizedTest
  @CsvSource({"31, 31", "63, 63", "70, 32", "149, 32"})
  void anAmendmentCountsReturnsToTheDefaultPlanButForARandomGroup(
      int returningCount, int expectedWaitingCount) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    date.submitPlans(
        IntStream.range(0, returningCount), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.executeRun(PRICES);

    assertThat(date.countWaitingAgents()).isEqualTo(expectedWaitingCount);
  }

  @Test
  void anAmendmentCountsOptOutsButForARandomGroup() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    date.setOptedOut(streamRevising(), true);
    date.executeRun(PRICES);

    assertThat(date.getStatus().waitingCount()).isEqualTo(MIN_MOVERS);
    assertThat(streamRevising().filter(agent -> date.getCountedWatts(agent)[72] > 900))
        .hasSize(REVISING_COUNT - MIN_MOVERS);
    assertThat(streamRevising()).allMatch(agent -> date.getInstructedWatts(agent)[72] > 900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAmendmentCountsMostOptOutsIfNearlyAllHomesOptOut(boolean hasPrices) {
    SimulatedDate date =
        hasPrices ? createPricedDate() : new SimulatedDate(WorkloadRun.generateHomes(300), 0);
    Objective objective = hasPrices ? PRICES : PEAK;
    date.executeRun(objective);
    date.submitPlans(
        IntStream.range(10, date.getLatestRound().agentCount()),
        agent -> createPlans(date.getPlans(agent).getWatts(0)));

    date.executeRun(objective);

    assertThat(date.streamWaitingAgents().count()).isBetween(22L, 64L);
  }

  @Test
  void anAmendmentCountsSomeOptOutsIfAllButOneOfFewHomesOptOut() {
    int[] idleWatts = new int[SimulatedDate.SLOT_COUNT];
    SimulatedDate date =
        new SimulatedDate(
            IntStream.range(0, 72)
                .mapToObj(
                    agent ->
                        createPlans(
                            SimulatedDate.addLoad(idleWatts, 72, 4, 2000 + agent),
                            SimulatedDate.addLoad(idleWatts, 4, 4, 2000 + agent)))
                .toList(),
            0);
    date.executeRun(PRICES);
    date.submitPlans(
        IntStream.range(1, 72), agent -> createPlans(date.getPlans(agent).getWatts(0)));

    date.executeRun(PRICES);

    assertThat(date.countWaitingAgents()).isEqualTo(MIN_MOVERS);
  }

  @Test
  void anAmendmentOfAPeakResultCountsOptOutsButForARandomGroup() {
    SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(400), 0);
    date.executeRun(PEAK);

    date.submitPlans(
        IntStream.range(0, 200), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.executeRun(PEAK);

    // The few homes whose default plan has another energy wait too.
    assertThat(date.countWaitingAgents()).isBetween(MIN_MOVERS, 2 * MIN_MOVERS - 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 32", "20, 0"})
  void anAmendmentCountsAResubmittedSelectionOnce(int addedWatts, int expectedWaitingCount) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    resubmitSelections(date, addedWatts);
    date.executeRun(PRICES);

    assertThat(date.countWaitingAgents()).isEqualTo(expectedWaitingCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {-20, 0, 20})
  void aFirstRunNeverCountsAResubmittedSelectionTwice(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.startRun(PRICES, 120);
    date.waitUntilStopped();
    long selectedWatts = date.getLatestRound().total()[72];

    resubmitSelections(date, addedWatts);
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    // A revision that raises the cost stays out of a first run.
    assertThat(date.getLatestRound().total()[72])
        .isEqualTo(selectedWatts + (long) REVISING_COUNT * Math.min(0, addedWatts));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resubmittedSelectionsHideNoOtherRevision(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    long[] before = Aggregate.getWatts(date.getLatestRound().total());

    date.submitPlans(
        streamRevising(),
        agent ->
            createPlans(
                date.getCountedWatts(agent),
                addLoad(date.getPlans(agent).getWatts(0), 0, 1, addedWatts)));
    date.raisePlans(IntStream.of(REVISING_COUNT), 100);
    date.executeRun(PRICES);

    assertThat(Aggregate.getWatts(date.getLatestRound().total())).isEqualTo(before);
  }

  @Test
  void anAmendmentThatStartsAmidRevisionsCountsTheWaitingPlans() {
    SimulatedDate date =
        new SimulatedDate(
            1, WorkloadRun.generateHomes(600), 0, new LinkModel(SECOND / 100, 100_000_000, 0));
    date.startRun(PRICES, 60);
    date.waitUntilStopped();
    date.raisePlans(IntStream.range(0, 300), 500);
    date.cluster.awaitFinalRuns();
    assertThat(date.streamWaitingAgents()).hasSize(300);

    IntStream.range(0, 150)
        .forEach(
            agent ->
                date.simulation
                    .getEvents()
                    .schedule(
                        10 * SECOND + agent * SECOND / 60,
                        () -> date.raisePlans(IntStream.of(agent), 20)));
    date.executeRun(date.createRequest(PRICES, 60, false));

    assertThat(date.streamWaitingAgents().filter(agent -> agent >= 150))
        .hasSizeLessThanOrEqualTo(32);
  }

  @Test
  void anUpdateDoesNotRaiseTheWorstShortfall() {
    int[] zero = new int[SLOT_COUNT];
    SimulatedDate date =
        new SimulatedDate(
            Collections.nCopies(140, createPlans(addLoad(zero, 0, SLOT_COUNT, 700))), 0);
    date.startRun(createPeakWithLimit(60_000), 60);

    date.submitPlans(IntStream.range(0, 40), agent -> createPlans(addLoad(zero, 75, 1, 11_000)));
    date.cluster.awaitFinalRuns();

    assertThat(date.getPeakWatts()).isEqualTo(140 * 700);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anAmendmentThatRaisesTheCostCommitsItsBestTotal(long seed) {
    SimulatedDate date =
        new SimulatedDate(seed, WorkloadRun.generateHomes(240), 0, LinkModel.DATA_CENTER);
    date.executeRun(PEAK);
    long limitWatts = date.getPeakWatts() + 240 * 200 + 500;

    date.raisePlans(IntStream.range(0, 240), 200);
    date.executeRun(createPeakWithLimit(limitWatts));

    assertThat(date.streamWaitingAgents()).isEmpty();
    assertThat(date.getPeakWatts()).isLessThanOrEqualTo(limitWatts);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000, -3000})
  void aFewResubmittedSelectionsInAnUpdateAreCountedOnce(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    date.submitPlans(IntStream.range(0, 20), agent -> createPlans(date.getCountedWatts(agent)));
    date.raisePlans(IntStream.range(0, 60), addedWatts);
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void oneOfflineHomeKeepsFewHomesFromReturningToAnEarlierResult() {
    int[] zero = new int[SLOT_COUNT];
    SimulatedDate date =
        new SimulatedDate(
            Collections.nCopies(
                400,
                createPlans(
                    addLoad(zero, 40, 8, 2000),
                    addLoad(zero, 8, 8, 2000),
                    addLoad(zero, 80, 8, 2000))),
            0);
    Objective rising = Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray());
    date.executeRun(rising);
    date.executeRun(
        Objective.of("price", LongStream.range(0, SLOT_COUNT).map(slot -> 100 - slot).toArray()));

    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    date.executeRun(rising);

    assertThat(date.getLatestRound().total()[8]).isGreaterThanOrEqualTo(2000L * (400 - 2 * 32));
  }

  @Test
  void anAmendmentCountsPlansAboveThePowerLimitsOfItsBase() {
    SimulatedDate date = createPricedDate();
    date.restartWithPowerLimit(1500);
    date.executeRun(PRICES);

    date.restartWithPowerLimit(20_000);
    date.raisePlans(streamRevising(), 15_000);
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
    assertThat(date.getStatus().health().faultyAgents()).isEmpty();
  }

  /** The old default plan is not novel, so the homes that return to it use the coin. */
  @ParameterizedTest
  @CsvSource({"0, 32", "1, 32", "100, 70"})
  void homesThatMakeTheirSelectionTheDefaultStillMove(int addedWatts, int minMovedCount) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    date.submitPlans(
        streamRevising(),
        agent ->
            createPlans(
                date.getCountedWatts(agent),
                addLoad(date.getPlans(agent).getWatts(0), 0, 1, addedWatts)));
    date.executeRun(REVERSED_PRICES);

    assertFollowsCountedPlans(date);
    assertThat(countAgentsAt(date, 1)).isGreaterThanOrEqualTo(minMovedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void homesThatResubmitAfterEveryMoveStayExact(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    for (int step = 1; step <= 6; step++) {
      int firstSlot = 50 + 4 * step;
      int baseWatts = 200 + step * addedWatts;
      int riseSlot = 4 * step;
      date.submitPlans(
          streamRevising(),
          agent ->
              createPlans(
                  addLoad(date.getCountedWatts(agent), riseSlot, 24, addedWatts),
                  addLoad(
                      addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, baseWatts + agent),
                      firstSlot,
                      4,
                      1000)));
      date.executeRun(
          Objective.of(
              "price",
              LongStream.range(0, SLOT_COUNT)
                  .map(slot -> slot >= firstSlot && slot < firstSlot + 4 ? 1 : 10)
                  .toArray()));

      assertExactSelections(date, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aFreshRunCountsResubmittedSelectionsButForARandomGroup(int addedWatts) {
    SimulatedDate date = SimulatedDate.createEnrolled(createPricedHomes());
    date.executeRun(PRICES);
    resubmitSelections(date, addedWatts);
    date.executeRun(PRICES);
    assertExactSelections(date, 0);
    date.executeRun(date.createFreshRequest(PRICES, 300, true));

    assertThat(date.countWaitingAgents()).isEqualTo(MIN_MOVERS);
  }

  @Test
  void anOptOutAfterAResubmissionFollowsTheNewDefault() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.submitPlans(
        streamRevising(),
        agent -> createPlans(date.getCountedWatts(agent), date.getPlans(agent).getWatts(0)));
    date.executeRun(REVERSED_PRICES);
    date.submitPlans(streamRevising(), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.executeRun(REVERSED_PRICES);

    assertThat(date.countWaitingAgents()).isEqualTo(REVISING_COUNT - countAgentsAt(date, 0));
    assertThat(streamRevising())
        .allMatch(
            agent ->
                Arrays.equals(date.getInstructedWatts(agent), date.getPlans(agent).getWatts(0)));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5})
  void anAmendmentCountsANewDefaultThatMakesTheOldOneCostlier(double beta) {
    SimulatedDate date = createPricedDate();
    Objective flat =
        Objective.of("price", new long[SLOT_COUNT])
            .withWeights(new Weights(0, beta, 1000, AGENT_COUNT));
    date.executeRun(flat);
    date.submitPlans(
        streamRevising(),
        agent ->
            new PlanSet(
                new int[][] {date.getPlans(agent).getWatts(1), date.getPlans(agent).getWatts(0)},
                new long[] {0, 1_000_000},
                0));
    date.executeRun(flat);

    // Without a weight on local costs, the homes keep their counted load.
    assertExactSelections(date, beta > 0 ? 0 : 1);
  }

  @Test
  void anUpdateCountsAFewOptOuts() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.submitPlans(
        IntStream.range(0, 31), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.raisePlans(IntStream.range(50, AGENT_COUNT), 20);
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void aTotalThatIsLostWithItsRootAndItsDeputiesUsesUpTheNoveltyOfItsPlans() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.raisePlans(IntStream.range(0, 48), 20);
    date.simulation.addObserver(
        new Observer() {
          private int root;

          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.ClaimEpoch claim) {
              root = claim.agent();
            } else if (command instanceof Command.RecordTokens record
                && record.deposit().isPresent()) {
              IntStream.concat(
                      IntStream.of(root, 0),
                      record.deposit().get().copies().stream()
                          .mapToInt(copy -> copy.deputy().agent()))
                  .forEach(
                      agent ->
                          date.simulation
                              .getAgentFaults()
                              .crashAgent(agent, AgentFaultTable.PERMANENT_NANOS));
              root = 0;
            }
          }
        });
    date.executeRun(PRICES);
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).hasSize(48);
    // The five homes that have failed are offline instead.
    assertThat(date.getStatus().waitingCount()).isBetween(43, 48);
  }

  @Test
  void anUpdateCountsAFewHomesThatKeepOnlyAnUnselectedCandidate() {
    SimulatedDate date = createPricedDate();
    date.executeRun(REVERSED_PRICES);
    date.submitPlans(
        IntStream.range(0, 25), agent -> createPlans(date.getPlans(agent).getWatts(1)));
    date.raisePlans(IntStream.range(50, AGENT_COUNT), 20);
    date.executeRun(REVERSED_PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void aFewWaitingHomesStayCountedWhileTheOthersMove() {
    SimulatedDate date = createPricedDate();
    date.executeRun(REVERSED_PRICES);
    date.raisePlans(IntStream.range(0, 25), 1);
    date.executeRun(PRICES);

    assertThat(date.countWaitingAgents()).isEqualTo(25);
    assertThat(date.getCountedWatts(0)[72]).isEqualTo(1100);
    assertThat(date.getCountedWatts(25)[72]).isEqualTo(225);
  }

  @Test
  void revisionsAfterAResubmissionCountItsSelectionOnce() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    resubmitSelections(date, 20);
    date.executeRun(PRICES);
    for (int step = 1; step <= 4; step++) {
      int[] watts =
          addLoad(addLoad(new int[SLOT_COUNT], 50 + 4 * step, 4, 3000), 0, SLOT_COUNT, 500 * step);
      date.submitPlans(IntStream.range(0, 20), agent -> createPlans(watts));
      int riseSlot = 8 * step;
      date.submitPlans(
          IntStream.range(REVISING_COUNT, AGENT_COUNT),
          agent ->
              date.getPlans(agent)
                  .withWatts(
                      index -> addLoad(date.getPlans(agent).getWatts(index), riseSlot, 8, 40)));
      date.executeRun(PRICES);

      assertThat(date.streamWaitingAgents()).as("step %d", step).isEmpty();
    }
  }

  @Test
  void reorderedPlansWithANewForecastAndNewCostsAreCounted() {
    int[] zero = new int[SLOT_COUNT];
    long[] costs = {0, 10, 30};
    int[][] watts =
        IntStream.of(72, 80, 8)
            .mapToObj(slot -> addLoad(zero, slot, 4, 3000))
            .toArray(int[][]::new);
    SimulatedDate date =
        new SimulatedDate(Collections.nCopies(AGENT_COUNT, new PlanSet(watts, costs, 0)), 0);
    date.executeRun(PRICES);
    date.submitPlans(
        streamRevising(),
        agent ->
            date.getPlans(agent)
                .withWatts(index -> addLoad(watts[(index + 1) % 3], 0, SLOT_COUNT, 500)));
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
    assertThat(date.cluster.getLatestRun().getCountedPlan(0).findCandidate().orElseThrow().plans())
        .isSameAs(date.getPlans(0));
  }

  /**
   * The selection gets 20 W more and becomes the default. The old default gets {@code addedWatts}.
   */
  @ParameterizedTest
  @ValueSource(ints = {20, 30})
  void aResubmittedSelectionWithANewForecastResolvesAfterADiskLoss(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.submitPlans(
        streamRevising(),
        agent ->
            createPlans(
                addLoad(date.getCountedWatts(agent), 0, SLOT_COUNT, 20),
                addLoad(date.getPlans(agent).getWatts(0), 0, SLOT_COUNT, addedWatts)));
    date.executeRun(REVERSED_PRICES);
    date.simulation
        .getHosts()
        .forEach(
            host -> {
              host.killFor(SECOND);
              host.getDisk().dropEarlierVersions();
            });
    date.simulation.getEvents().runFor(5 * SECOND);
    date.executeRun(PRICES);

    assertFollowsCountedPlans(date);
    assertThat(countAgentsAt(date, 0)).isGreaterThan(REVISING_COUNT / 3);
  }

  /** Requires that each revising home is counted at plan {@code planIndex}, and follows it. */
  private static void assertExactSelections(SimulatedDate date, int planIndex) {
    assertFollowsCountedPlans(date);
    assertThat(countAgentsAt(date, planIndex)).isEqualTo(REVISING_COUNT);
  }

  private static void assertFollowsCountedPlans(SimulatedDate date) {
    date.simulation.getEvents().runFor(5 * SECOND);
    assertThat(date.countWaitingAgents()).isZero();
    assertThat(streamRevising())
        .allMatch(
            agent -> Arrays.equals(date.getCountedWatts(agent), date.getInstructedWatts(agent)));
  }

  /** Returns how many revising homes are counted at their latest plan {@code planIndex}. */
  private static long countAgentsAt(SimulatedDate date, int planIndex) {
    return streamRevising()
        .filter(
            agent ->
                Arrays.equals(
                    date.getCountedWatts(agent), date.getPlans(agent).getWatts(planIndex)))
        .count();
  }

  private static void resubmitSelections(SimulatedDate date, int addedWatts) {
    date.submitPlans(
        streamRevising(),
        agent -> createPlans(addLoad(date.getCountedWatts(agent), 0, SLOT_COUNT, addedWatts)));
  }

  private static SimulatedDate createPricedDate() {
    return new SimulatedDate(createPricedHomes(), 0);
  }

  /** Each home can replace an hour of 900 W in the evening by a cheaper one of 1,000 W. */
  private static List<PlanSet> createPricedHomes() {
    return IntStream.range(0, AGENT_COUNT)
        .mapToObj(
            agent -> {
              int[] baseWatts = addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, 200 + agent);
              return createPlans(
                  addLoad(baseWatts, 72, 4, 900), addLoad(baseWatts, agent % 50, 4, 1000));
            })
        .toList();
  }

  private static IntStream streamRevising() {
    return IntStream.range(0, REVISING_COUNT);
  }
}
