package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;

/** A client subtracts published totals, which must not leave the change of home 0 alone. */
class SubtractionTest {
  private static final int AGENT_COUNT = 120;
  private static final int MORNING = 28;
  private static final int EVENING = 72;
  private static final int NIGHT = 86;

  private SimulatedDate date;
  private PrivacyAudit audit;

  @AfterEach
  void auditAllCombinations() {
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  @Test
  void revisionsThatAreTakenBackHideNoOther() {
    createDate(agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));
    date.raisePlans(IntStream.range(0, 80), 100);
    date.executeRun(createPrices(EVENING));

    date.raisePlans(IntStream.range(1, 80), -100);
    date.executeRun(createPrices(EVENING));

    assertHidden(addLoad(new int[SLOT_COUNT], 0, SLOT_COUNT, 100), 0);
    assertThat(date.streamWaitingAgents()).hasSize(TreeSettings.DEFAULT_MIN_MOVERS);
  }

  @Test
  void freshRunWithoutARoundKeepsTheEarlierTotals() {
    date = SimulatedDate.createEnrolled(listHomes(agent -> createPlans(agent, EVENING)));
    audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(createPrices(EVENING));
    IntStream.range(0, AGENT_COUNT)
        .forEach(
            agent -> date.simulation.getAgentFaults().crashAgent(agent, 45 * EventQueue.SECOND));
    date.executeRun(date.createFreshRequest(createPrices(EVENING), 30, true));

    disconnectHome();
    date.executeRun(createPrices(EVENING));

    assertHidden(computeShift(), 0);
  }

  @Test
  void unfrozenSlotsDifferInMinMoversHomes() {
    createDate(agent -> createTwoLoads(agent, SLOT_COUNT, EVENING, NIGHT));
    date.executeRun(createPrices(MORNING, MORNING, EVENING));

    date.executeRun(date.createRequest(createPrices(NIGHT), 300, true).withFrozenSlotCount(48));

    assertHidden(computeShift(), 48);
  }

  @Test
  void lookaheadsDifferInMinMoversHomes() {
    createDate(agent -> createTwoLoads(agent, 144, 100, 116));

    executeNightRun(100, 50);
    executeNightRun(116, 50);

    assertHidden(computeShift(), SLOT_COUNT);
  }

  @Test
  void aWithheldLookaheadKeepsNoShortPlanFromMoving() {
    createDate(
        agent -> agent < 50 ? createTwoLoads(agent, 144, 100, 116) : createPlans(agent, EVENING));
    executeNightRun(100, 0);
    executeNightRun(116, 50);

    assertHidden(computeShift(), SLOT_COUNT);
    assertThat(date.getLatestRound().total()[EVENING]).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyARandomPartReturnsToAnEarlierResultInTheUnfrozenSlots(boolean isOffline) {
    createDate(agent -> createTwoLoads(agent, SLOT_COUNT, EVENING, NIGHT, 4));
    date.executeRun(createPrices(12, EVENING));
    date.executeRun(createPrices(MORNING, NIGHT));
    if (isOffline) {
      disconnectHome();
    }
    date.executeRun(date.createRequest(createPrices(EVENING), 300, true).withFrozenSlotCount(48));

    assertHidden(computeShift(), 48);
    assertThat(date.getLatestRound().total()[EVENING])
        .as("load of the abstainers")
        .isBetween(32 * 1500L, 88 * 1500L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lookaheadsOfOneRunHideOneHome(boolean restartsRoot) {
    assertLookaheadsHide(1, restartsRoot);
  }

  @Test
  void lookaheadsOfOneRunDifferInMinMoversHomes() {
    assertLookaheadsHide(24, false);
  }

  /** All homes but {@code keptCount} return to the lookahead of an earlier round. */
  private void assertLookaheadsHide(int keptCount, boolean restartsRoot) {
    int[][] loads = {{MORNING, 100}, {MORNING, 106}, {MORNING, 116}, {12, 106}};
    IntFunction<PlanSet> plansByCount =
        count ->
            SimulatedDate.createPlans(
                Arrays.stream(loads)
                    .limit(count)
                    .map(
                        slots ->
                            addLoad(addLoad(new int[144], slots[0], 4, 1000), slots[1], 4, 1000))
                    .toArray(int[][]::new));
    createDate(agent -> plansByCount.apply(2));
    date.cluster.openRun(createNightRequest(100, 0, false), 0);
    waitUntilLoadStartsAt(106);
    date.submitPlans(IntStream.range(0, AGENT_COUNT), agent -> plansByCount.apply(3));
    waitUntilLoadStartsAt(116);
    if (restartsRoot) {
      date.simulation.getHosts().forEach(host -> host.killFor(SECOND));
      date.simulation.getEvents().runFor(20 * SECOND);
    }
    date.submitPlans(IntStream.range(keptCount, AGENT_COUNT), agent -> plansByCount.apply(4));
    date.cluster.awaitFinalRuns();

    assertHidden(
        addLoad(addLoad(new int[144], 116, 4, 1000 * keptCount), 106, 4, -1000 * keptCount),
        SLOT_COUNT);
  }

  private void waitUntilLoadStartsAt(int slot) {
    date.waitUntil(() -> listTotals().stream().anyMatch(total -> total[slot] > 0));
  }

  private void executeNightRun(int expensiveSlot, int eveningPrice) {
    date.executeRun(createNightRequest(expensiveSlot, eveningPrice, true));
  }

  private RunRequest createNightRequest(
      int expensiveSlot, int eveningPrice, boolean finalizeWhenConverged) {
    int[] prices =
        addLoad(
            addLoad(addLoad(new int[144], MORNING, 8, 50), expensiveSlot, 8, 10),
            EVENING,
            8,
            eveningPrice);
    Objective objective = Objective.of("price", Arrays.stream(prices).asLongStream().toArray());
    return date.createRequest(
            Objective.of("price", Arrays.copyOf(objective.curve(), SLOT_COUNT)),
            300,
            finalizeWhenConverged)
        .withLookahead(48, objective);
  }

  @Test
  void fourTotalsIsolateNoHome() {
    createDate(agent -> createPlans(agent, agent % 2 == 0 ? MORNING : EVENING));
    // Each price in the first hours makes one half of the homes return to their default plans.
    date.executeRun(createPrices(0, 8, 16, MORNING, MORNING));
    long[] morning = date.getLatestRound().total();
    date.executeRun(createPrices(0, 8, 16, EVENING, EVENING));
    long[] evening = date.getLatestRound().total();

    disconnectHome();
    date.executeRun(createPrices(MORNING, EVENING));

    assertThat(
            subtractWatts(
                subtractWatts(morning, listTotals().get(0)),
                subtractWatts(date.getLatestRound().total(), evening)))
        .isNotEqualTo(Arrays.stream(computeShift()).asLongStream().toArray());
  }

  @Test
  void anAmendmentCountsMovedLoads() {
    createDate(agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));
    date.submitPlans(IntStream.range(1, AGENT_COUNT), agent -> createPlans(agent, MORNING));
    date.raisePlans(IntStream.of(0), 123);
    date.executeRun(createPrices(EVENING));

    assertThat(date.streamWaitingAgents()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5})
  void movedLoadsThatAreTakenBackHideNoOther(long localCost) {
    IntFunction<PlanSet> evening =
        agent ->
            new PlanSet(
                new int[][] {createPlans(agent, EVENING).getWatts(0)}, new long[] {localCost}, 0);
    createDate(agent -> SimulatedDate.createPlans(evening.apply(agent).getWatts(0)));
    date.executeRun(createPrices(EVENING));
    date.submitPlans(
        IntStream.range(0, 80),
        agent -> SimulatedDate.createPlans(createPlans(agent, MORNING).getWatts(0)));
    date.executeRun(createPrices(EVENING));
    assertThat(date.streamWaitingAgents()).isEmpty();
    date.submitPlans(IntStream.range(1, 80), evening);
    date.executeRun(createPrices(EVENING));

    assertHidden(computeMoveToMorning(), 0);
  }

  @Test
  void movesThatUndoMovedLoadsHideNoOther() {
    assertUndoneRevisionsHideAnother(0);
  }

  @Test
  void movesThatUndoAnUpdateHideNoOther() {
    assertUndoneRevisionsHideAnother(1);
  }

  private void assertUndoneRevisionsHideAnother(int addedWatts) {
    createDate(agent -> SimulatedDate.createPlans(createPlans(agent, EVENING).getWatts(0)));
    date.executeRun(createPrices(EVENING));
    date.submitPlans(
        IntStream.range(0, 60),
        agent ->
            SimulatedDate.createPlans(
                addLoad(createPlans(agent, MORNING).getWatts(0), 0, 1, addedWatts),
                createPlans(agent, EVENING).getWatts(0)));

    date.submitPlans(IntStream.range(60, AGENT_COUNT), agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));
    date.waitUntil(() -> date.getCountedWatts(0)[MORNING] > 0);
    disconnectHome();
    date.executeRun(createPrices(0, 8, 16, MORNING));

    assertHidden(addLoad(computeMoveToMorning(), 0, 1, addedWatts), 0);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "40, 0"})
  void revisionsAfterMidnightHideNoMovedLoad(int movingCount, int waitingCount) {
    createDate(agent -> SimulatedDate.createPlans(addLoad(new int[144], EVENING, 8, 2000)));
    executeNightRun(100, 50);
    date.submitPlans(
        IntStream.range(0, movingCount),
        agent -> SimulatedDate.createPlans(addLoad(new int[144], 56, 8, 2000)));
    date.submitPlans(
        IntStream.range(80, AGENT_COUNT),
        agent ->
            SimulatedDate.createPlans(addLoad(date.getPlans(agent).getWatts(0), 100, 8, agent)));
    executeNightRun(100, 50);

    assertHidden(addLoad(addLoad(new int[SLOT_COUNT], 56, 8, 2000), EVENING, 8, -2000), 0);
    assertThat(date.streamWaitingAgents()).hasSize(waitingCount);
  }

  @Test
  void anOfflineHomeKeepsNoOtherFromLeavingTheLookahead() {
    createDate(
        agent -> agent >= 50 ? createTwoLoads(agent, 144, 100, 116) : createPlans(agent, EVENING));
    executeNightRun(100, 50);
    disconnectHome();
    date.submitPlans(
        IntStream.range(50, AGENT_COUNT),
        agent -> SimulatedDate.createPlans(date.getPlans(agent).getWatts(0)));
    executeNightRun(100, 50);

    assertThat(date.streamWaitingAgents()).hasSize(TreeSettings.DEFAULT_MIN_MOVERS);
  }

  private static int[] computeMoveToMorning() {
    return addLoad(addLoad(new int[SLOT_COUNT], MORNING, 8, 2000), EVENING, 8, -2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void homesTakeBackOverlappingUpdates(int firstAgent) {
    createDate(agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));
    for (int bit : new int[] {1, 2, 4}) {
      date.raisePlans(
          IntStream.range(0, AGENT_COUNT).filter(agent -> (agent & bit) == 0), 100 * bit);
      date.executeRun(createPrices(EVENING));
    }
    date.submitPlans(
        IntStream.range(firstAgent, AGENT_COUNT), agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));

    assertThat(date.streamWaitingAgents()).hasSize(TreeSettings.DEFAULT_MIN_MOVERS);
  }

  @Test
  void droppedCandidatesKeepNoRevisionOut() {
    createDate(agent -> createPlans(agent, agent < 60 ? EVENING : MORNING));
    date.executeRun(createPrices(EVENING));
    date.submitPlans(
        IntStream.range(0, 40),
        agent -> SimulatedDate.createPlans(date.getPlans(agent).getWatts(0)));
    date.raisePlans(IntStream.range(60, AGENT_COUNT), 500);
    date.executeRun(createPrices(EVENING));

    assertThat(date.streamWaitingAgents()).allMatch(agent -> agent < 40);
  }

  /** The limit in docs/privacy.md: an observer who knows that no other home has changed. */
  @Test
  void repeatedDefaultPlansShowAChangeOnTheNextDate() {
    createDate(agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));

    long[] first = listTotals().get(0);
    date.advanceDate();
    date.raisePlans(IntStream.of(0), 123);
    date.executeRun(createPrices(EVENING));

    assertThat(subtractWatts(date.cluster.getLatestRun().getRounds().get(0).round().total(), first))
        .containsOnly(123);
  }

  @Test
  void proportionalRevisionsHideAnother() {
    createDate(agent -> createPlans(agent, EVENING));
    date.executeRun(createPrices(EVENING));
    date.raisePlans(IntStream.of(0), 123);
    long[][] updates = new long[2][];

    for (int index = 0; index < updates.length; index++) {
      long[] before = date.getLatestRound().total();
      IntStream.range(1, AGENT_COUNT).forEach(agent -> date.raisePlans(IntStream.of(agent), agent));
      date.executeRun(createPrices(EVENING));
      updates[index] = subtractWatts(date.getLatestRound().total(), before);
    }

    assertThat(subtractWatts(updates[0], updates[1])).doesNotContain(123);
  }

  private void createDate(IntFunction<PlanSet> plansByAgent) {
    date = new SimulatedDate(listHomes(plansByAgent), 0);
    audit = PrivacyAudit.observeCluster(date.cluster);
  }

  private static List<PlanSet> listHomes(IntFunction<PlanSet> plansByAgent) {
    return IntStream.range(0, AGENT_COUNT).mapToObj(plansByAgent).toList();
  }

  /** The load starts in {@code defaultSlot}, or in the first four hours. */
  private static PlanSet createPlans(int agent, int defaultSlot) {
    return SimulatedDate.createPlans(
        addLoad(new int[SLOT_COUNT], defaultSlot, 8, 2000 + agent),
        addLoad(new int[SLOT_COUNT], agent % 16, 8, 2000 + agent));
  }

  /** Home 0 moves both loads or none. The others can also move only the morning's. */
  private static PlanSet createTwoLoads(int agent, int slotCount, int defaultSlot, int otherSlot) {
    return createTwoLoads(agent, slotCount, defaultSlot, otherSlot, agent == 0 ? 2 : 3);
  }

  private static PlanSet createTwoLoads(
      int agent, int slotCount, int defaultSlot, int otherSlot, int planCount) {
    int[] early = addLoad(new int[slotCount], 12, 4, 1000 + agent);
    int[][] watts = {
      addLoad(addLoad(new int[slotCount], MORNING, 4, 1000 + agent), defaultSlot, 4, 1500),
      addLoad(early, otherSlot, 4, 1500),
      addLoad(early, defaultSlot, 4, 1500),
      addLoad(addLoad(new int[slotCount], MORNING, 4, 1000 + agent), otherSlot, 4, 1500)
    };
    return SimulatedDate.createPlans(Arrays.copyOf(watts, planCount));
  }

  /** Each of {@code expensiveSlots} raises the price for two hours. */
  private static Objective createPrices(int... expensiveSlots) {
    return Objective.of(
        "price",
        LongStream.range(0, SLOT_COUNT)
            .map(
                slot ->
                    10
                        + 10
                            * Arrays.stream(expensiveSlots)
                                .filter(first -> slot >= first && slot < first + 8)
                                .count())
            .toArray());
  }

  private void disconnectHome() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
  }

  private int[] computeShift() {
    PlanSet plans = date.getPlans(0);
    return IntStream.range(0, plans.getSlotCount())
        .map(slot -> plans.getWatts(1)[slot] - plans.getWatts(0)[slot])
        .toArray();
  }

  private List<long[]> listTotals() {
    return date.cluster.getRounds().getRuns().stream()
        .flatMap(run -> run.getRounds().stream())
        .map(committed -> committed.round().total())
        .toList();
  }

  /** Requires that no two totals differ by exactly {@code change} from {@code firstSlot} on. */
  private void assertHidden(int[] change, int firstSlot) {
    for (long[] first : listTotals()) {
      assertThat(listTotals())
          .noneMatch(
              second ->
                  IntStream.range(firstSlot, change.length)
                      .allMatch(slot -> first[slot] - second[slot] == change[slot]));
    }
  }

  private static long[] subtractWatts(long[] first, long[] second) {
    return IntStream.range(0, SLOT_COUNT).mapToLong(slot -> first[slot] - second[slot]).toArray();
  }
}
