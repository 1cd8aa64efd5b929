package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;
import static org.treeplan.testkit.simulation.SimulatedDate.addLoad;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.testkit.privacy.PrivacyAudit;

/**
 * A date with more totals than homes. A random split or a coin hides a home in one combination, but
 * each total is a new equation in the same unknowns, and the audit solves them all.
 */
@Execution(ExecutionMode.CONCURRENT)
class RepeatedTotalsTest {
  /** {@code -Dtreeplan.minMovers=32} selects the default, with twice the homes and runs. */
  private static final int MIN_MOVERS = Integer.getInteger("treeplan.minMovers", 16);

  private static final int HOME_COUNT = 3 * Math.max(8, MIN_MOVERS);
  private static final int RUN_COUNT = 4 * Math.max(8, MIN_MOVERS);
  private static final int OWN_LOAD_SLOT = 30;

  /** Every home affects these: with its base load alone, and with the load of its own. */
  private static final int[] AUDITED_SLOTS = {10, OWN_LOAD_SLOT};

  private static final int FIRST_REVISED_SLOT = 56;
  private static final int EARLY_SLOT = 84;
  private static final int LATE_SLOT = 90;

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(
              IntStream.range(0, HOME_COUNT).mapToObj(agent -> createPlans(agent, 0)).toList())
          .withMinMovers(MIN_MOVERS);
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  @Test
  void freshRunsIsolateNoHome() {
    IntStream.range(0, RUN_COUNT).forEach(unused -> executeFreshRun());

    verifyTotals();
  }

  @Test
  void alternatingSubmissionsIsolateNoHome() {
    date.executeRun(createPrices(EARLY_SLOT));
    for (int run = 1; run < RUN_COUNT; run++) {
      int factor = run % 2;
      amendPlans(agent -> createPlans(agent, factor), 0);
    }

    verifyTotals();
  }

  /** No plan recurs, but each home's changes are multiples of one curve. */
  @Test
  void aScaledForecastIsolatesNoHome() {
    date.executeRun(createPrices(EARLY_SLOT));
    for (int run = 1; run < RUN_COUNT; run++) {
      int factor = run;
      amendPlans(agent -> createPlans(agent, factor), 0);
    }

    verifyTotals();
  }

  /** The load is novel each time, and only the energy is not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialRevisionsIsolateNoHomeInAnotherSlot(boolean isFresh) {
    date.executeRun(createPrices(EARLY_SLOT));
    for (int run = 1; run < RUN_COUNT; run++) {
      int revision = run;
      int factor = isFresh ? 0 : run % 2;
      date.submitPlans(
          IntStream.range(0, HOME_COUNT), agent -> reviseEvening(agent, factor, revision));
      if (isFresh) {
        executeFreshRun();
      } else {
        date.executeRun(createRollingRequest(date, 0));
      }
    }

    verifyTotals();
  }

  /** Both the load and the energy are novel, so only the unrevised slots call for a split. */
  @Test
  void aFreshRunAfterPartialRevisionsDoesNotIsolateAnOfflineHome() {
    date.executeRun(createPrices(EARLY_SLOT));
    date.submitPlans(
        IntStream.range(0, HOME_COUNT),
        agent ->
            date.getPlans(agent)
                .withWatts(
                    index ->
                        addLoad(
                            date.getPlans(agent).getWatts(index),
                            FIRST_REVISED_SLOT,
                            4,
                            300 + agent)));
    date.simulation.getAgentFaults().crashAgent(0, 60 * EventQueue.SECOND);

    executeFreshRun();

    assertThat(date.cluster.getLatestRun().getRounds()).isNotEmpty();
    audit.verifyOpenableSums(AUDITED_SLOTS);
  }

  /**
   * The others go on revising their evenings. Each split of all homes would leave a third as many
   * at their profiles or with their own load, and at last one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterSplitsDoNotIsolateTheHomesThatOneHasLeftOut(boolean isFresh) {
    date.executeRun(createPrices(EARLY_SLOT));
    for (int run = 1; run <= 10; run++) {
      int revision = run;
      int factor = !isFresh && run % 5 == 1 ? 1 : 0;
      amendPlans(agent -> reviseEvening(agent, factor, revision), 0);
      if (isFresh && run % 5 == 1) {
        executeFreshRun();
      }
    }

    verifyTotals();
  }

  /** The new evenings make the return novel, so no split is drawn. */
  @Test
  @ExpectedToFail(value = "holders count parts, not slots", withExceptions = Violation.class)
  void aReturnOfAllButOneHomeBesideARevisionDoesNotIsolateIt() {
    date.executeRun(createPrices(EARLY_SLOT));
    amendPlans(agent -> createPlans(agent, 1), 0);
    date.submitPlans(
        IntStream.range(1, HOME_COUNT),
        agent ->
            createPlans(agent, 0)
                .withWatts(
                    index ->
                        addLoad(
                            createPlans(agent, 0).getWatts(index),
                            FIRST_REVISED_SLOT,
                            4,
                            3000 + agent)));
    date.executeRun(createRollingRequest(date, 0));

    audit.verifyOpenableSums(AUDITED_SLOTS);
  }

  /** A restore makes no plan novel, but new forecasts are independent of the known ones. */
  @Test
  void newForecastsAreCountedLongAfterARestore() {
    date.executeRun(createPrices(EARLY_SLOT));
    SimulatedLog.Backup backup = date.simulation.getLog().createBackup();
    for (int run = 0; run < MIN_MOVERS + 2; run++) {
      int revision = run;
      amendPlans(
          agent ->
              createPlans(agent, 0)
                  .withWatts(
                      index ->
                          new SplittableRandom(revision * HOME_COUNT + agent)
                              .ints(SLOT_COUNT, 200, 2000)
                              .toArray()),
          0);
      assertThat(date.countWaitingAgents()).isLessThan(HOME_COUNT);
      if (run == 0) {
        restoreBackup(backup);
      }
    }

    verifyTotals();
  }

  @Test
  void alternatingPricesIsolateNoHome() {
    date.withMinMovers(MIN_MOVERS / 2);
    for (int run = 0; run < RUN_COUNT; run++) {
      date.executeRun(createPrices(run % 2 == 0 ? LATE_SLOT : EARLY_SLOT));
    }

    verifyTotals();
  }

  /** {@code -Dtreeplan.firstDate=1000 -Dtreeplan.dateCount=200} selects other seeds. */
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("treeplan.firstDate", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("treeplan.dateCount", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aSeededDateIsolatesNoHome(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double freshShare = random.nextDouble(0.5);
    double revisionShare = random.nextDouble();
    int versionCount = random.nextInt(2, 5);
    int planningCount = random.nextInt(1, RUN_COUNT * 3 / 2);
    double partialShare = random.nextDouble(2);
    double restoreShare = Math.max(0, random.nextDouble(-0.1, 0.1));
    date.executeRun(createPrices(EARLY_SLOT));
    SimulatedLog.Backup backup = date.simulation.getLog().createBackup();
    int factor = 0;
    boolean hasOutages = random.nextBoolean();
    for (int run = 1; run < Math.min(planningCount, RUN_COUNT); run++) {
      date.simulation
          .getAgentFaults()
          .crashAgent(
              random.nextInt(HOME_COUNT),
              hasOutages ? random.nextInt(4) / 3 * 20L * EventQueue.SECOND : 0);
      boolean isFresh = random.nextDouble() < freshShare;
      boolean isRevised = random.nextDouble() < revisionShare;
      if (isRevised) {
        factor = isFresh ? factor : random.nextInt(versionCount);
        int nextFactor = factor;
        int revision = random.nextDouble() < partialShare ? run : 0;
        date.submitPlans(
            IntStream.range(0, HOME_COUNT), agent -> reviseEvening(agent, nextFactor, revision));
      }
      if (isFresh) {
        executeFreshRun();
      } else if (isRevised) {
        date.executeRun(createRollingRequest(date, 0));
      } else {
        date.executeRun(createPrices(random.nextBoolean() ? LATE_SLOT : EARLY_SLOT));
      }
      if (random.nextDouble() < restoreShare) {
        restoreBackup(backup);
      } else if (random.nextInt(4) == 0) {
        backup = date.simulation.getLog().createBackup();
      }
    }
    collectReadings(RUN_COUNT - planningCount, versionCount);

    // One offline home can be the only one in which two totals differ in a slot.
    audit.verifyOpenableSums(hasOutages ? new int[0] : AUDITED_SLOTS);
  }

  @Test
  void correctedReadingsIsolateNoHome() {
    date.executeRun(createPrices(EARLY_SLOT));
    collectReadings(RUN_COUNT, 2);

    verifyTotals();
  }

  /** From noon on, a home's earlier plans span all slots that are left, so none is novel. */
  @Test
  void theBudgetLastsForADayOfNewForecasts() {
    int homeCount = 2 * MIN_MOVERS;
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<PlanSet> drawPlans =
        unused -> SimulatedDate.createPlans(random.ints(SLOT_COUNT, 200, 2000).toArray());
    SimulatedDate day =
        SimulatedDate.createEnrolled(IntStream.range(0, homeCount).mapToObj(drawPlans).toList())
            .withMinMovers(MIN_MOVERS);
    day.executeRun(createPrices(EARLY_SLOT));
    for (int slot = 1; slot < EARLY_SLOT; slot++) {
      day.submitPlans(IntStream.range(0, homeCount), drawPlans);
      day.executeRun(createRollingRequest(day, slot));

      assertThat(day.countWaitingAgents())
          .as("waiting at slot %d", slot)
          .isLessThanOrEqualTo(MIN_MOVERS);
    }
  }

  /** Executes delivery runs, for which the homes cycle through {@code versionCount} readings. */
  private void collectReadings(int runCount, int versionCount) {
    date.simulation.getEvents().runFor(30 * EventQueue.SECOND);
    date.simulation.advanceWallClock(Duration.ofDays(2));
    for (int run = 0; run < runCount; run++) {
      for (int agent = 0; agent < HOME_COUNT; agent++) {
        SplittableRandom random =
            new SplittableRandom(~(agent * versionCount + run % versionCount));
        date.cluster
            .getRounds()
            .getDeliveries()
            .submitReadings(
                agent,
                date.cluster.getLatestRun().getRequest().date(),
                new MeterReadings(random.ints(SLOT_COUNT, 0, 900).toArray()));
      }
      DeliveryTest.collectReadings(date.cluster);
    }
  }

  private void verifyTotals() {

    assertThat(date.cluster.getRounds().getRecordedTotals()).hasSizeGreaterThan(MIN_MOVERS / 4);
    audit.verifyOpenableSums(AUDITED_SLOTS);
  }

  private void restoreBackup(SimulatedLog.Backup backup) {
    date.simulation.getLog().restoreBackup(backup, EventQueue.SECOND);
    date.simulation.getEvents().runFor(30 * EventQueue.SECOND);
  }

  /**
   * A positive {@code revision} redistributes some slots, and changes their sum by at most 24 W.
   */
  private static PlanSet reviseEvening(int agent, int factor, int revision) {
    PlanSet plans = createPlans(agent, factor);
    return revision == 0
        ? plans
        : plans.withWatts(
            index -> {
              SplittableRandom random = new SplittableRandom(~(revision * HOME_COUNT + agent));
              int[] watts = plans.getWatts(index).clone();
              for (int slot = FIRST_REVISED_SLOT; slot < EARLY_SLOT; slot += 2) {
                int changeWatts = random.nextInt(-100, 101);
                watts[slot] += changeWatts;
                watts[slot + 1] -= changeWatts;
              }
              watts[FIRST_REVISED_SLOT] += random.nextInt(-24, 25);
              return watts;
            });
  }

  /** Once the homes have used up their budgets, the run ends without a round. */
  private void executeFreshRun() {
    date.cluster.openRun(date.createFreshRequest(createPrices(EARLY_SLOT), 10, true), 0);
    date.simulation.getEvents().runFor(21 * EventQueue.SECOND);
  }

  private void amendPlans(IntFunction<PlanSet> plansByAgent, int firstSlot) {
    date.submitPlans(IntStream.range(0, HOME_COUNT), plansByAgent);
    date.executeRun(createRollingRequest(date, firstSlot));
  }

  private static RunRequest createRollingRequest(SimulatedDate date, int firstSlot) {
    return date.createRequest(createPrices(EARLY_SLOT), 120, true)
        .withFrozenSlotCount(firstSlot)
        .withTerms(RunTerms.create(RunTerms.Condition.ALWAYS, "", /* isRolling= */ true));
  }

  private static Objective createPrices(int cheapSlot) {
    return Objective.of(
        "price",
        IntStream.range(0, SLOT_COUNT).mapToLong(slot -> slot == cheapSlot ? 1 : 2).toArray());
  }

  /** A base load, {@code factor} times a load of its own, and an appliance in one of two slots. */
  private static PlanSet createPlans(int agent, int factor) {
    int[] base =
        addLoad(
            new SplittableRandom(agent).ints(SLOT_COUNT, 100, 600).toArray(),
            OWN_LOAD_SLOT - agent % 8,
            8 + agent % 13,
            factor * (60 + agent));
    return SimulatedDate.createPlans(
        addLoad(base, EARLY_SLOT, 1, 2000 + agent), addLoad(base, LATE_SLOT, 1, 2000 + agent));
  }
}
