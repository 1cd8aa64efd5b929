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
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;

/**
 * Revisions whose shifts or offsets raise the cost are counted once, at the latest by an amendment.
 */
@Execution(ExecutionMode.CONCURRENT)
class RevisedSelectionTest {
  private static final int AGENT_COUNT = 150;
  private static final int REVISING_COUNT = 70;
  private static final Objective PRICES =
      Objective.of(
          "price", LongStream.range(0, SLOT_COUNT).map(slot -> slot >= 68 ? 30 : 10).toArray());

  private static final Objective REVERSED_PRICES =
      Objective.of("price", Arrays.stream(PRICES.curve()).map(price -> 40 - price).toArray());

  @Test
  void anAmendmentCountsOptOuts() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    date.submitPlans(streamRevising(), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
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

    assertThat(date.streamWaitingAgents().count()).isLessThan(71);
  }

  @Test
  void anAmendmentOfAPeakResultCountsOptOuts() {
    SimulatedDate date = new SimulatedDate(WorkloadRun.generateHomes(400), 0);
    date.executeRun(PEAK);

    date.submitPlans(
        IntStream.range(0, 200), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.executeRun(PEAK);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void anAmendmentCountsAResubmittedSelectionOnce(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    resubmitSelections(date, addedWatts);
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 0, 5})
  void aFirstRunNeverCountsAResubmittedShiftTwice(int addedWatts) {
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
  void aBatchDoesNotRaiseTheWorstShortfall() {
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
  @ValueSource(ints = {5, 3000, -3000})
  void aFewResubmittedSelectionsInABatchAreCountedOnce(int addedWatts) {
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

  @Test
  void homesThatMakeTheirSelectionTheDefaultStillMove() {
    assertResubmittingHomesMove(0);
  }

  @Test
  void homesThatMakeTheirSelectionTheDefaultMoveToANewCandidate() {
    assertResubmittingHomesMove(1);
  }

  private static void assertResubmittingHomesMove(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);

    date.submitPlans(
        streamRevising(),
        agent ->
            createPlans(
                date.getCountedWatts(agent),
                addLoad(date.getPlans(agent).getWatts(0), 0, 1, addedWatts)));
    date.executeRun(REVERSED_PRICES);

    assertExactSelections(date, 1);
  }

  /** More steps than a chain of references has elements. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void homesThatResubmitAfterEveryMoveStayExact(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    for (int step = 1; step <= 6; step++) {
      int firstSlot = 50 + 4 * step;
      int baseWatts = 200 + step * addedWatts;
      date.submitPlans(
          streamRevising(),
          agent ->
              createPlans(
                  addLoad(date.getCountedWatts(agent), 0, SLOT_COUNT, addedWatts),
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
  @ValueSource(ints = {0, 5})
  void aFreshRunCountsResubmittedSelections(int addedWatts) {
    SimulatedDate date = SimulatedDate.createEnrolled(createPricedHomes());
    date.executeRun(PRICES);
    resubmitSelections(date, addedWatts);
    date.executeRun(PRICES);
    assertExactSelections(date, 0);
    date.executeRun(date.createFreshRequest(PRICES, 300, true));

    assertExactSelections(date, 0);
  }

  @Test
  void anOptOutAfterAResubmissionIsCountedAtTheNewDefault() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.submitPlans(
        streamRevising(),
        agent -> createPlans(date.getCountedWatts(agent), date.getPlans(agent).getWatts(0)));
    date.executeRun(REVERSED_PRICES);
    date.submitPlans(streamRevising(), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.executeRun(REVERSED_PRICES);

    assertExactSelections(date, 0);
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
  void aBatchCountsAFewOptOuts() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.submitPlans(
        IntStream.range(0, 31), agent -> createPlans(date.getPlans(agent).getWatts(0)));
    date.raisePlans(IntStream.range(50, AGENT_COUNT), 20);
    date.executeRun(PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void countsTheRestOfABatchAfterItsRootAndAMemberFail() {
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
            } else if (command instanceof Command.RecordTokens) {
              IntStream.of(root, 0)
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

    assertThat(date.streamWaitingAgents()).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aBatchCountsAFewHomesThatKeepOnlyAnUnselectedCandidate() {
    SimulatedDate date = createPricedDate();
    date.executeRun(REVERSED_PRICES);
    date.submitPlans(
        IntStream.range(0, 25), agent -> createPlans(date.getPlans(agent).getWatts(1)));
    date.raisePlans(IntStream.range(50, AGENT_COUNT), 20);
    date.executeRun(REVERSED_PRICES);

    assertThat(date.streamWaitingAgents()).isEmpty();
  }

  @Test
  void aFewHomesWithAnOffsetMoveWithTheOthersUnderPrices() {
    SimulatedDate date = createPricedDate();
    date.executeRun(REVERSED_PRICES);
    date.raisePlans(IntStream.range(0, 25), 1);
    date.executeRun(PRICES);

    assertThat(date.getCountedWatts(0)[72]).isEqualTo(200);
  }

  @Test
  void revisionsAfterAResubmissionCountItsShiftOnce() {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    resubmitSelections(date, 5);
    date.executeRun(PRICES);
    for (int step = 1; step <= 4; step++) {
      int[] watts =
          addLoad(addLoad(new int[SLOT_COUNT], 50 + 4 * step, 4, 3000), 0, SLOT_COUNT, 500 * step);
      date.submitPlans(IntStream.range(0, 20), agent -> createPlans(watts));
      date.raisePlans(IntStream.range(REVISING_COUNT, AGENT_COUNT), 1 << step);
      date.executeRun(PRICES);

      assertThat(date.streamWaitingAgents()).as("step %d", step).isEmpty();
    }
  }

  @Test
  void reorderedPlansWithANewForecastAndNewCostsAreNoEstimate() {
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

  @Test
  void reorderedPlansWithANewForecastResolveAfterADiskLoss() {
    SimulatedDate date = loseEarlierPlans(2);

    assertExactSelections(date, 0);
  }

  @Test
  void aResubmittedSelectionWithANewForecastResolvesAfterADiskLoss() {
    SimulatedDate date = loseEarlierPlans(3);

    assertThat(date.getCountedWatts(0)).isEqualTo(date.getPlans(0).getWatts(0));
  }

  /**
   * The selection gets 2 W more and becomes the default. The old default gets {@code addedWatts}.
   */
  private static SimulatedDate loseEarlierPlans(int addedWatts) {
    SimulatedDate date = createPricedDate();
    date.executeRun(PRICES);
    date.submitPlans(
        streamRevising(),
        agent ->
            createPlans(
                addLoad(date.getCountedWatts(agent), 0, SLOT_COUNT, 2),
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
    return date;
  }

  /** Requires that each revising home is counted at plan {@code planIndex}, and follows it. */
  private static void assertExactSelections(SimulatedDate date, int planIndex) {
    date.simulation.getEvents().runFor(5 * SECOND);
    for (int agent = 0; agent < REVISING_COUNT; agent++) {
      assertThat(date.getPlans(agent).getWatts(planIndex))
          .isEqualTo(date.getCountedWatts(agent))
          .isEqualTo(date.getInstructedWatts(agent));
    }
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
