package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/** The cluster's checkers verify every total, every frozen slot and the size of each difference. */
class AmendmentTest {
  private static final int AGENT_COUNT = 1200;
  private static final int MIN_MOVERS = 32;
  private static final int SLOT_COUNT = 48;
  private static final int FROZEN_SLOT_COUNT = 4;
  private static final Objective PEAK = Objective.of("peak");

  private final CheckedCluster cluster =
      new CheckedCluster(
          1, new ClusterShape(AGENT_COUNT, 8, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void meetsACapAndLeavesOfflineAgentsAtTheirSelections() {
    PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);
    RunTruth first = executeFirstRun(AGENT_COUNT);
    IntStream.range(0, 100)
        .forEach(
            agent ->
                simulation.getAgentFaults().crashAgent(agent, AgentFaultTable.PERMANENT_NANOS));
    Objective capped = createCap(first, 38);

    RunTruth second = executeRun(createAmendment(capped));

    assertThat(capped.limits().findViolations(second.getLatestRound().total())).isEmpty();
    assertThat(second.getRounds().get(0).round().total()).isEqualTo(first.getLatestRound().total());
    assertThat(second.getLatestRound().standardProfileCount()).isZero();
    assertThat(second.streamChangedAgents())
        .allMatch(agent -> agent >= 100)
        .hasSizeLessThan(AGENT_COUNT / 2);
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
    cluster.checkFinalState();
  }

  @Test
  void amendsAnAmendmentWhileMachinesRestart() {
    RunTruth first = executeFirstRun(AGENT_COUNT);
    simulation.getHosts().get(0).killFor(40 * SECOND);
    RunTruth second = executeRun(createAmendment(createCap(first, 38)));
    simulation.getEvents().runFor(45 * SECOND);
    Objective capped = createCap(second, 42);
    cluster.openRun(createAmendment(capped), 0);
    simulation
        .getEvents()
        .runUntil(
            () ->
                cluster.getRounds().getRuns().size() == 3
                    && !cluster.getLatestRun().getRounds().isEmpty(),
            simulation.getEvents().getNanos() + 60 * SECOND);

    simulation.getHosts().forEach(host -> host.killFor(SECOND));
    simulation.getReplicas().forEach(replica -> replica.killFor(SECOND));
    cluster.awaitFinalRuns();

    RunTruth third = cluster.getLatestRun();
    assertThat(capped.limits().findViolations(third.getLatestRound().total())).isEmpty();
    assertThat(third.streamChangedAgents())
        .anyMatch(agent -> simulation.getShape().getHost(agent) == 0);
    cluster.checkFinalState();
  }

  @Test
  void includesAgentsWhoseLoadRaisesTheCost() {
    RunTruth first = executeFirstRun(AGENT_COUNT - MIN_MOVERS);
    int[] watts = new int[SLOT_COUNT];
    Arrays.fill(watts, 5_000);
    for (int agent = AGENT_COUNT - MIN_MOVERS; agent < AGENT_COUNT; agent++) {
      simulation.submitPlans(
          agent, first.getRequest().date(), new PlanSet(new int[][] {watts}, new long[1], 0));
    }

    RunTruth second = executeRun(createRequest(PEAK).withAmendment(Amendment.REQUESTED));

    assertThat(second.getLatestRound().standardProfileCount()).isZero();
    assertThat(
            Aggregate.getPeakWatts(second.getLatestRound().total())
                - Aggregate.getPeakWatts(first.getLatestRound().total()))
        .isGreaterThan(100_000L);
    cluster.checkFinalState();
  }

  @Test
  void countsARevisionExactlyExceptInTheFrozenSlots() {
    RunTruth first = executeFirstRun(AGENT_COUNT);
    int[][] expected = new int[2 * MIN_MOVERS][];
    for (int agent = 0; agent < expected.length; agent++) {
      int[] revised = first.getWatts(first.getLatestRound().number(), agent).clone();
      revised[FROZEN_SLOT_COUNT] += 100;
      expected[agent] = revised.clone();
      revised[FROZEN_SLOT_COUNT - 1] += 100;
      simulation.submitPlans(
          agent, first.getRequest().date(), new PlanSet(new int[][] {revised}, new long[1], 0));
    }

    RunTruth second = executeRun(createAmendment(PEAK));

    assertThat(
            Arrays.copyOf(
                second.getRounds().get(second.getLatestRound().number()).watts(), expected.length))
        .isDeepEqualTo(expected);
  }

  @Test
  void joinsAndRevisionsChangeNoFrozenSlotOfTheTotalOrOfAnInstruction() {
    PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);
    RunTruth first = executeFirstRun(AGENT_COUNT - 20);
    int[][] watts = new int[3][SLOT_COUNT];
    for (int index = 0; index < watts.length; index++) {
      Arrays.fill(watts[index], 123);
    }
    Arrays.fill(watts[0], 32, 48, 4000);
    watts[1][2] = 4000;
    Arrays.fill(watts[2], 36, 48, 4000);
    int[] agents = IntStream.range(AGENT_COUNT - 40, AGENT_COUNT).toArray();
    for (int agent : agents) {
      simulation.submitPlans(agent, first.getRequest().date(), new PlanSet(watts, new long[3], 0));
    }
    simulation.getEvents().runFor(5 * SECOND);
    simulation.getAgentFaults().crashAgent(agents[0], AgentFaultTable.PERMANENT_NANOS);
    List<Instruction> before = listInstructions(agents);
    assertThat(before).anyMatch(instruction -> instruction.plan().planIndex() == 1);

    for (int amendment = 0; amendment < 2; amendment++) {
      RunTruth run =
          executeRun(createAmendment(PEAK).withFrozenSlotCount(FROZEN_SLOT_COUNT + amendment));
      simulation.getEvents().runFor(5 * SECOND);

      assertThat(run.getLatestRound().total())
          .startsWith(Arrays.copyOf(first.getLatestRound().total(), FROZEN_SLOT_COUNT));
      List<Instruction> after = listInstructions(agents);
      for (int row = 0; row < agents.length; row++) {
        assertThat(after.get(row).source())
            .isEqualTo(row == 0 ? Instruction.Source.NEAREST : Instruction.Source.SELECTION);
        assertThat(after.get(row).plan().watts())
            .startsWith(Arrays.copyOf(before.get(row).plan().watts(), FROZEN_SLOT_COUNT));
      }
    }
    assertThat(audit.verifyOpenableSums()).isNotEmpty();
  }

  @Test
  void keepsTheResultAndItsBackupsIfNoAgentAnswers() {
    RunTruth first = executeFirstRun(AGENT_COUNT);
    simulation.getEvents().runFor(20 * SECOND);
    simulation.getHosts().forEach(host -> host.killFor(130 * SECOND));
    simulation.getHosts().get(0).getDisk().dropVersions(1);

    RunTruth second = executeRun(createAmendment(createCap(first, 38)));
    simulation.getEvents().runFor(30 * SECOND);

    assertThat(second.getLatestRound().total()).isEqualTo(first.getLatestRound().total());
    assertThat(cluster.getQueries().fetchSelections(second, simulation.getHosts()))
        .flatExtracting(Selections::selections)
        .allMatch(selection -> selection.kind() == Selection.Kind.PLAN);
    cluster.checkFinalState();
  }

  @Test
  void resolvesAMoveOfAHomeThatHasLostAnEarlierPlanSet() {
    RunTruth first = executeFirstRun(AGENT_COUNT);
    SimulatedHost host = simulation.getHosts().get(0);
    cluster.submitPlans(first.getRequest(), host.streamAgents(), 1);
    RunTruth second = executeRun(createAmendment(createCap(first, 38)));
    host.killFor(SECOND);
    host.getDisk().dropEarlierVersions();
    simulation.getEvents().runFor(5 * SECOND);

    RunTruth third = executeRun(createAmendment(createCap(second, 42)));

    assertThat(third.streamChangedAgents())
        .anyMatch(agent -> simulation.getShape().getHost(agent) == 0);
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      assertThat(cluster.getQueries().fetchSelections(third, List.of(host)))
          .flatExtracting(Selections::selections)
          .noneMatch(selection -> selection.kind() == Selection.Kind.UNRESOLVED);
      host.killFor(SECOND);
      host.getDisk().dropVersions(1);
      simulation.getEvents().runFor(5 * SECOND);
    }
  }

  @Test
  void refusesAnAmendmentWhileAnotherIsUnfinished() {
    executeFirstRun(AGENT_COUNT);
    simulation.getHosts().forEach(host -> host.killFor(60 * SECOND));
    cluster.openRun(createAmendment(PEAK), 0);
    simulation.getEvents().runFor(SECOND);

    assertThatThrownBy(
            () ->
                simulation
                    .getLog()
                    .getCommittedState()
                    .validateRun(createAmendment(PEAK), simulation.getWallClockMillis()))
        .hasMessageContaining("-2 is unfinished");
  }

  @Test
  void keepsTheHorizonOfItsBaseUnderAnotherCost() {
    RunRequest request = createRequest(PEAK).withLookahead(8, PEAK);
    cluster.submitPlans(request, IntStream.range(100, AGENT_COUNT), 0);
    IntStream.range(0, 100)
        .forEach(
            agent ->
                simulation.submitPlans(
                    agent,
                    request.date(),
                    new PlanSet(new int[1][SLOT_COUNT + 8], new long[1], 0)));
    simulation.startMachines();
    executeRun(request);
    Objective prices = Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray());

    RunTruth second =
        executeRun(
            createRequest(prices)
                .withLookahead(8, prices)
                .withAmendment(Amendment.REQUESTED)
                .withFrozenSlotCount(FROZEN_SLOT_COUNT));

    assertThat(second.getRequest().getSlotCount()).isEqualTo(SLOT_COUNT + 8);
    assertThat(second.getRequest().search().objective().frozenSlotCount())
        .isEqualTo(FROZEN_SLOT_COUNT);
    assertThat(second.streamChangedAgents()).isNotEmpty();
    cluster.checkFinalState();
  }

  @Test
  void changesNoLoadOfANextDayThatIsFinal() {
    executeDayWithNightPlans();
    String date = cluster.getLatestRun().getRequest().date();
    executeNextDay();
    for (int agent = 0; agent < AGENT_COUNT; agent++) {
      SimulatedHost host = simulation.getHost(agent);
      host.getDisk()
          .setFrozenNight(
              agent,
              date,
              Arrays.copyOfRange(host.getFollowedWatts(agent, date), SLOT_COUNT, SLOT_COUNT + 8));
    }

    RunTruth second = executeRun(createNightAmendment());

    assertThat(second.getLatestRound().total()[44]).isPositive();
    assertThat(second.getLatestRound().total()[SLOT_COUNT + 2]).isZero();
  }

  @Test
  void commitsNoChangeAfterTheNextDayBecomesFinal() {
    executeDayWithNightPlans();
    IntStream.range(0, 300)
        .forEach(agent -> simulation.getAgentFaults().crashAgent(agent, 150 * SECOND));
    RunRequest amendment =
        cluster.createRequest(
            TreeSettings.create(4, 256, MIN_MOVERS, 1),
            createNightAmendment().search(),
            10 * SECOND,
            300 * SECOND,
            false);
    cluster.openRun(
        amendment
            .withLookahead(8, amendment.search().objective())
            .withAmendment(Amendment.REQUESTED),
        0);
    simulation.getEvents().runFor(20 * SECOND);
    RunTruth second = cluster.getLatestRun();
    long nightWatts = second.getLatestRound().total()[SLOT_COUNT + 2];

    cluster.openRun(createNextDayRequest(), 0);
    simulation.getEvents().runFor(300 * SECOND);

    assertThat(second.isFinal()).isTrue();
    assertThat(second.getLatestRound().total()[SLOT_COUNT + 2]).isEqualTo(nightWatts);
  }

  @Test
  void admitsLongPlansAfterTheNextDayIsFinal() {
    int[][] watts = new int[8][SLOT_COUNT + FROZEN_SLOT_COUNT];
    for (int index = 0; index < watts.length; index++) {
      watts[index][36 + index] = 3000;
      watts[index][SLOT_COUNT + 1] = 100;
    }
    RunRequest request = createRequest(PEAK).withLookahead(FROZEN_SLOT_COUNT, PEAK);
    PlanSet plans = new PlanSet(watts, new long[watts.length], 0);
    IntStream.range(MIN_MOVERS, AGENT_COUNT)
        .forEach(agent -> simulation.submitPlans(agent, request.date(), plans));
    simulation.startMachines();
    RunTruth first = executeRun(request);
    executeNextDay();
    IntStream.range(0, MIN_MOVERS)
        .forEach(agent -> simulation.submitPlans(agent, request.date(), plans));
    long[] upperWatts = new long[SLOT_COUNT + FROZEN_SLOT_COUNT];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    Arrays.fill(upperWatts, 36, 40, 75_000);
    RunTruth second =
        executeRun(
            createAmendment(PEAK)
                .withLookahead(
                    FROZEN_SLOT_COUNT, PEAK.withLimits(new Limits(new long[0], upperWatts)))
                .withFrozenSlotCount(FROZEN_SLOT_COUNT));
    simulation.getEvents().runFor(5 * SECOND);

    assertThat(second.getLatestRound().total()[SLOT_COUNT + 1])
        .isEqualTo(first.getLatestRound().total()[SLOT_COUNT + 1]);
    Instruction instruction = listInstructions(new int[] {0}).get(0);
    assertThat(instruction.source()).isEqualTo(Instruction.Source.SELECTION);
    assertThat(instruction.plan().watts()[SLOT_COUNT + 1]).isEqualTo(100);
  }

  /** Each home has a default plan at slot 40, and others at slot 44 and after midnight. */
  private void executeDayWithNightPlans() {
    int[][] watts = new int[3][SLOT_COUNT + 8];
    watts[0][40] = 3000;
    watts[1][SLOT_COUNT + 2] = 3000;
    watts[2][44] = 3000;
    Objective flat = Objective.of("price", new long[SLOT_COUNT]);
    RunRequest request = createRequest(flat).withLookahead(8, flat);
    IntStream.range(0, AGENT_COUNT)
        .forEach(
            agent ->
                simulation.submitPlans(agent, request.date(), new PlanSet(watts, new long[3], 0)));
    simulation.startMachines();
    executeRun(request);
  }

  /** Returns an amendment under whose prices the plan after midnight is the cheapest. */
  private RunRequest createNightAmendment() {
    long[] curve = new long[SLOT_COUNT];
    curve[40] = 2_000_000;
    curve[44] = 1_000_000;
    Objective prices = Objective.of("price", curve);
    return createRequest(prices).withLookahead(8, prices).withAmendment(Amendment.REQUESTED);
  }

  private void executeNextDay() {
    executeRun(createNextDayRequest());
  }

  private RunRequest createNextDayRequest() {
    RunRequest next = createRequest(PEAK);
    return new RunRequest(
        next.nonce(),
        LocalDate.parse(next.date()).plusDays(1).toString(),
        next.timeZone(),
        next.dayStartMillis() + Duration.ofDays(1).toMillis(),
        next.slotSeconds(),
        next.profileShape(),
        next.startAtMillis(),
        next.cutoffMillis(),
        true,
        next.tree(),
        next.search());
  }

  private RunTruth executeFirstRun(int joinedCount) {
    RunRequest request = createRequest(PEAK);
    cluster.submitPlans(request, IntStream.range(0, joinedCount), 0);
    simulation.startMachines();
    return executeRun(request);
  }

  private RunTruth executeRun(RunRequest request) {
    cluster.openRun(request, 0);
    cluster.awaitFinalRuns();
    return cluster.getLatestRun();
  }

  private RunRequest createRequest(Objective objective) {
    return cluster.createRequest(
        TreeSettings.create(4, 256, MIN_MOVERS, 1),
        new SearchSettings(objective, 60, true),
        10 * SECOND,
        120 * SECOND,
        true);
  }

  private RunRequest createAmendment(Objective objective) {
    return createRequest(objective)
        .withAmendment(Amendment.REQUESTED)
        .withFrozenSlotCount(FROZEN_SLOT_COUNT);
  }

  /** Returns a limit 2% below the total of {@code run}, for two hours from {@code firstSlot}. */
  private static Objective createCap(RunTruth run, int firstSlot) {
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    long meanWatts =
        Arrays.stream(run.getLatestRound().total(), firstSlot, firstSlot + 4).sum() / 4;
    Arrays.fill(upperWatts, firstSlot, firstSlot + 4, meanWatts * 98 / 100);
    return PEAK.withLimits(new Limits(new long[0], upperWatts));
  }

  private List<Instruction> listInstructions(int[] agents) {
    return Arrays.stream(agents)
        .mapToObj(
            agent ->
                simulation
                    .getHosts()
                    .get(simulation.getShape().getHost(agent))
                    .findInstruction(
                        simulation.getPopulation().getIdentity(agent),
                        cluster.getLatestRun().getRequest().date())
                    .orElseThrow())
        .toList();
  }
}
