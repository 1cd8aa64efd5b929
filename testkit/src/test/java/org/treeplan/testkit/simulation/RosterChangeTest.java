package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.TreeSettings;

/**
 * Amends a date of enrolled homes repeatedly, after random changes of the roster, the grid and the
 * plans. The property {@code treeplan.rosterSeedCount} selects more seeds.
 */
class RosterChangeTest {
  private static final int HOME_COUNT = 36;
  private static final int AMENDMENT_COUNT = 4;
  private static final int MAX_CHANGE_COUNT = 4;
  private static final int SUBSTATION_COUNT = 2;
  private static final int FEEDER_COUNT = 3;

  /** A generated revision lowers each slot by its number of watts, and 1 W would not be novel. */
  private static final int NOVEL_REVISION_WATTS = 100;

  private static final DeliveryDay DAY =
      new DeliveryDay(LocalDate.of(2030, 1, 2), ZoneOffset.UTC, 3600);

  private final Map<String, Integer> devicesByHousehold = new TreeMap<>();
  private final Map<String, Integer> feedersByHousehold = new TreeMap<>();
  private final int[] feederParents = {0, 0, 1};
  private Simulation simulation;
  private LedgerState state;
  private SplittableRandom random;
  private int nextDevice = HOME_COUNT;
  private int revision;
  private boolean hasGrid;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("treeplan.rosterSeedCount", 40));
  }

  private void startCluster(long seed) {
    int spareCount = AMENDMENT_COUNT * MAX_CHANGE_COUNT;
    int deviceCount = HOME_COUNT + spareCount;
    var shape =
        new ClusterShape(
            deviceCount, deviceCount, deviceCount, 3, DAY.getSlotCount(), LinkModel.DATA_CENTER);
    simulation = new Simulation(seed, shape, Optional.empty(), spareCount);
    state = simulation.getLog().getCommittedState();
    random = simulation.getRandom().split();
    hasGrid = random.nextInt(4) > 0;
    IntStream.range(0, HOME_COUNT)
        .forEach(device -> assignDevice(Population.formatAgentId(device), device));
    simulation.startMachines();
    simulation.getEvents().runFor(5 * SECOND);
  }

  @Test
  void countsThreeRevisions() {
    assertThat(amendAfterRevisions(false)).isZero();
  }

  @Test
  void reportsThreeRevisionsAsWaitingOnADateThatARestoreMayHaveCut() {
    assertThat(amendAfterRevisions(true)).isEqualTo(3);
  }

  /** Returns the number of revisions that still wait after an amendment. */
  private int amendAfterRevisions(boolean isRestored) {
    startCluster(0);
    hasGrid = false;
    devicesByHousehold.values().forEach(this::submitPlans);
    completeRun(0);
    if (isRestored) {
      execute(new Command.MarkRestored(1));
    }
    revision += NOVEL_REVISION_WATTS;
    IntStream.range(0, 3).forEach(this::submitPlans);
    return state.getRun(completeRun(0)).waitingCount();
  }

  /** A cap is below the amended result, so the profiles of new homes count against a reduction. */
  @Test
  void aDryRunComparesWithTheResultThatLacksTheNewHomes() {
    startCluster(0);
    hasGrid = false;
    devicesByHousehold.values().forEach(this::submitPlans);
    long[] total = state.getRun(completeRun(0)).latestRound().orElseThrow().total();
    IntStream.range(0, AMENDMENT_COUNT * MAX_CHANGE_COUNT)
        .forEach(unused -> enrollDevice(Population.formatAgentId(nextDevice)));

    RunRequest request =
        createRequest(0)
            .withAmendment(Amendment.REQUESTED)
            .withTerms(RunTerms.create(RunTerms.Condition.NEVER, "operator"));
    String id = ((Reply.Opened) execute(new Command.OpenRun(request))).id();
    waitUntil(() -> state.findAssessment(id).isPresent());

    assertThat(
            state.findAssessment(id).orElseThrow().peakBeforeWatts()
                - Aggregate.getPeakWatts(total))
        .isBetween(0L, Assessment.STEP_WATTS - 1);
  }

  @Test
  void aFreshRunAfterAReplacedDeviceEqualsTheSelections() {
    HouseholdChecker checker = completeRevisedDay(0);
    String household = Population.formatAgentId(0);
    removeDevice(household);
    enrollDevice(household);

    checker.checkResult(completeRun(0, true), devicesByHousehold);
  }

  @Test
  void aRunAfterAnUpdateUnderAFreezeEqualsTheSelectionsAndInstructions() {
    HouseholdChecker checker = completeRevisedDay(12);
    assertThatThrownBy(() -> completeRun(0, true)).hasMessageContaining("frozen slots");

    String id = completeRun(0);

    checker.checkResult(id, devicesByHousehold);
    RunStatus run = state.getRun(id);
    long[] instructed = new long[DAY.getSlotCount()];
    for (int device = 0; device < HOME_COUNT; device++) {
      int[] watts = simulation.getHost(device).getFollowedWatts(device, DAY.date().toString());
      Arrays.setAll(instructed, slot -> instructed[slot] + watts[slot]);
    }
    Objective objective = run.request().search().objective();
    assertThat(objective.dropFrozenSlots(instructed))
        .isEqualTo(
            objective.dropFrozenSlots(Aggregate.getWatts(run.latestRound().orElseThrow().total())));
  }

  /** Completes a first run, and an amendment that counts a revision of every home. */
  private HouseholdChecker completeRevisedDay(int frozenSlotCount) {
    startCluster(0);
    hasGrid = false;
    var checker = new HouseholdChecker(simulation);
    devicesByHousehold.values().forEach(this::submitPlans);
    checker.checkResult(completeRun(0), devicesByHousehold);
    revision += NOVEL_REVISION_WATTS;
    devicesByHousehold.values().forEach(this::submitPlans);
    String id = completeRun(frozenSlotCount);
    assertThat(state.getRun(id).waitingCount()).isZero();
    checker.checkResult(id, devicesByHousehold);
    return checker;
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsEveryHouseholdOnce(long seed) {
    startCluster(seed);
    var checker = new HouseholdChecker(simulation);

    String firstId = completeRun(0);
    assertThat(state.getRun(firstId).joinedCount()).isGreaterThan(HOME_COUNT / 2);
    checker.checkResult(firstId, devicesByHousehold);
    for (int amendment = 0; amendment < AMENDMENT_COUNT; amendment++) {
      IntStream.rangeClosed(0, random.nextInt(MAX_CHANGE_COUNT)).forEach(unused -> applyChange());
      checker.checkResult(
          completeRun(random.nextBoolean() ? 0 : random.nextInt(18)), devicesByHousehold);
    }
  }

  private void applyChange() {
    String household =
        List.copyOf(devicesByHousehold.keySet()).get(random.nextInt(devicesByHousehold.size()));
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        removeDevice(household);
        enrollDevice(household);
      }
      case 2 -> removeDevice(household);
      case 3 -> enrollDevice(Population.formatAgentId(nextDevice));
      case 4 -> feedersByHousehold.put(household, random.nextInt(FEEDER_COUNT));
      case 5 -> feederParents[random.nextInt(FEEDER_COUNT)] = random.nextInt(SUBSTATION_COUNT);
      case 6 -> hasGrid = !hasGrid;
      default -> {
        revision += revision % 2 == 0 ? NOVEL_REVISION_WATTS + 1 : 1;
        devicesByHousehold.values().stream()
            .filter(unused -> random.nextBoolean())
            .forEach(this::submitPlans);
      }
    }
  }

  private void removeDevice(String household) {
    int device = devicesByHousehold.remove(household);
    simulation.getMachine(device).killFor(AgentFaultTable.PERMANENT_NANOS);
    execute(new Command.Administer(new RegistryCommand.RemoveAgent(device)));
  }

  private void enrollDevice(String household) {
    int device = nextDevice++;
    AgentTable.Row spare = simulation.getPopulation().getEnrollment(device);
    var row = new AgentTable.Row(household, spare.publicKey(), spare.dailyWattHours());
    execute(
        new Command.Administer(simulation.getPopulation().createHostCommand(device, List.of(row))));
    assignDevice(household, device);
    simulation.getMachine(device).startNode();
  }

  /** One device in six has no plans, and one replacement in four comes with a move. */
  private void assignDevice(String household, int device) {
    devicesByHousehold.put(household, device);
    if (!feedersByHousehold.containsKey(household) || random.nextInt(4) == 0) {
      feedersByHousehold.put(household, device % FEEDER_COUNT);
    }
    if (random.nextInt(6) > 0) {
      submitPlans(device);
    }
  }

  private void submitPlans(int device) {
    simulation.submitPlans(
        device, DAY.date().toString(), simulation.getPopulation().generatePlans(device, revision));
  }

  private String completeRun(int frozenSlotCount) {
    return completeRun(frozenSlotCount, false);
  }

  /** Returns the id of a final run on the current grid. The leader crashes in a third of them. */
  private String completeRun(int frozenSlotCount, boolean isFresh) {
    execute(
        new Command.Reconfigure(
            state.getRevision(), List.of(), List.of(), Optional.of(createGrid())));
    RunRequest request = createRequest(frozenSlotCount);
    var open = new Command.OpenRun(isFresh ? request : request.withAmendment(Amendment.REQUESTED));
    String id = ((Reply.Opened) execute(open)).id();
    if (random.nextInt(3) == 0) {
      simulation.getEvents().runFor(random.nextLong(6 * SECOND));
      simulation.getLog().findLeader().orElseThrow().crashFor(SECOND);
    }
    waitUntil(() -> state.getRun(id).phase() == RunPhase.FINAL);
    simulation.getEvents().runFor(10 * SECOND);
    return id;
  }

  private RunRequest createRequest(int frozenSlotCount) {
    long nowMillis = simulation.getWallClockMillis();
    return new RunRequest(
            random.nextLong(),
            DAY.date().toString(),
            "UTC",
            DAY.getStart().toEpochMilli(),
            DAY.slotSeconds(),
            StandardProfile.createShape(DAY),
            nowMillis + 5_000,
            nowMillis + 60_000,
            true,
            TreeSettings.create(4, 16, 2, 1),
            SearchSettings.create(Objective.of(random.nextBoolean() ? "peak" : "variance")))
        .withFrozenSlotCount(frozenSlotCount);
  }

  private GridDefinition createGrid() {
    if (!hasGrid) {
      return GridDefinition.NONE;
    }
    List<GridDefinition.Entry> entries = new ArrayList<>();
    for (int index = 0; index < SUBSTATION_COUNT + FEEDER_COUNT; index++) {
      int feeder = index - SUBSTATION_COUNT;
      entries.add(
          new GridDefinition.Entry(
              new Grid.Node(
                  "node-" + index,
                  feeder < 0 ? Grid.NO_NODE : feederParents[feeder],
                  random.nextLong(10_000, 100_000),
                  100_000),
              devicesByHousehold.keySet().stream()
                  .filter(household -> feedersByHousehold.get(household) == feeder)
                  .toList()));
    }
    return new GridDefinition(entries, 6);
  }

  private Reply execute(Command command) {
    CompletableFuture<Reply> reply =
        simulation.getLog().findLeader().orElseThrow().getLedger().execute(command);
    waitUntil(reply::isDone);
    return reply.join();
  }

  private void waitUntil(BooleanSupplier condition) {
    simulation.getEvents().runUntil(condition, simulation.getEvents().getNanos() + 60 * SECOND);
    assertThat(condition.getAsBoolean()).as("condition after 60 s").isTrue();
  }
}
