package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.DeliveryCounts;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.DeliveryChecker;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Which readings the delivery runs count, with k = 8. The checkers verify every total, and the
 * audit every combination of totals. Plans go past midnight, and the first home has none.
 */
class DeliveryTest {
  private static final int HOME_COUNT = 60;
  private static final int MIN_MOVERS = 8;
  private static final int SLOT_COUNT = 24;

  private final CheckedCluster cluster =
      new CheckedCluster(
          1,
          new ClusterShape(
              HOME_COUNT, HOME_COUNT, HOME_COUNT, 3, SLOT_COUNT, LinkModel.DATA_CENTER));
  private final Simulation simulation = cluster.getSimulation();
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(cluster);
  private final DeliveryChecker deliveries = cluster.getRounds().getDeliveries();
  private final Random random = new Random(1);
  private final Map<Integer, MeterReadings> latestReadings = new HashMap<>();
  private RunTruth result;
  private String date;

  @BeforeEach
  void completeDay() {
    Objective peak = Objective.of("peak");
    RunRequest request =
        cluster
            .createRequest(
                TreeSettings.create(4, 30, MIN_MOVERS, 1),
                SearchSettings.create(peak),
                3 * SECOND,
                60 * SECOND,
                true)
            .withLookahead(SLOT_COUNT / 2, peak);
    date = request.date();
    for (int home = 1; home < HOME_COUNT; home++) {
      PlanSet plans = simulation.getPopulation().generatePlans(home, 0);
      simulation.submitPlans(
          home,
          date,
          plans.withWatts(index -> Arrays.copyOf(plans.getWatts(index), SLOT_COUNT * 3 / 2)));
    }
    simulation.startMachines();
    cluster.openRun(request, 0);
    cluster.awaitFinalRuns();
    result = cluster.getLatestRun();
    assertThat(result.getRequest().includesLookahead()).isTrue();
    simulation.advanceWallClock(Duration.ofHours(42));
  }

  @AfterEach
  void verifyResultAndPrivacy() {
    cluster.checkFinalState();
    audit.verifyOpenableSums();
  }

  @Test
  void countsEachReportingHomeOnceWithItsGaps() {
    submitNoisyReadings(IntStream.range(0, 50));
    RunStatus first = collectReadings();
    latestReadings.forEach((home, readings) -> deliveries.submitReadings(home, date, readings));
    RunStatus repeated = collectReadings();

    long[] total = first.latestRound().orElseThrow().total();
    assertThat(countCurrentHomes()).isEqualTo(50);
    assertThat(Aggregate.getMovedCount(total)).isEqualTo(50);
    assertThat(Aggregate.getLocalCost(total)).isEqualTo(50);
    assertThat(repeated.latestRound().orElseThrow().total()).isEqualTo(total);
    assertThat(simulation.getLog().getCommittedState().listUnmeteredAgents(repeated.number()))
        .isEqualTo(IntStream.range(50, HOME_COUNT).toArray());
  }

  @Test
  void lateAndCorrectedReadingsWaitUntilTheyAreEnough() {
    submitNoisyReadings(IntStream.range(0, 50));
    collectReadings();
    submitNoisyReadings(IntStream.range(47, 54));

    assertThat(collectReadings().waitingCount()).isEqualTo(7);
    assertThat(countCurrentHomes()).isEqualTo(47);

    submitNoisyReadings(IntStream.of(54));
    simulation.getHost(47).killFor(SECOND);
    simulation.getEvents().runFor(10 * SECOND);

    assertThat(collectReadings().waitingCount()).isZero();
    assertThat(countCurrentHomes()).isEqualTo(55);
  }

  @Test
  void reportsUnreachedHomesUntilACollectionReachesThem() {
    submitNoisyReadings(IntStream.range(0, 50));
    IntStream.range(30, 42).forEach(home -> simulation.getHost(home).killFor(30 * SECOND));
    RunStatus first = collectReadings();
    assertThat(countCurrentHomes()).isEqualTo(38);
    assertThat(countUnreachedHomes(first)).isEqualTo(12);

    simulation.getEvents().runFor(60 * SECOND);

    assertThat(countUnreachedHomes(collectReadings())).isZero();
    assertThat(countCurrentHomes()).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 16})
  void everyHomeIsInOneCountWhileHomesReturnAndLeave(int stepCentiseconds) {
    submitNoisyReadings(IntStream.range(0, 55));
    long stepNanos = stepCentiseconds * SECOND / 100;
    for (int step = 0; step < 20; step++) {
      simulation.getHost(step).killFor(3 * stepNanos * step + 1);
      SimulatedHost leaving = simulation.getHost(HOME_COUNT - 1 - step);
      simulation.getEvents().schedule(stepNanos * step, () -> leaving.killFor(25 * SECOND));
    }

    RunStatus run = collectReadings();

    DeliveryCounts counts = simulation.getLog().getCommittedState().getDeliveryCounts(run.number());
    assertThat(counts.waitingCount() + counts.unreachedCount() + counts.withoutReadingsCount())
        .isEqualTo(HOME_COUNT - countCurrentHomes());
    assertThat(counts.withoutReadingsCount()).isLessThanOrEqualTo(5);
    simulation.getEvents().runFor(60 * SECOND);
  }

  private int countUnreachedHomes(RunStatus run) {
    return simulation.getLog().getCommittedState().getDeliveryCounts(run.number()).unreachedCount();
  }

  /** The plan to which they return is not novel, so they need 8 corrections or a split. */
  @Test
  void withdrawnReadingsWaitAndThenLeaveTheSum() {
    submitNoisyReadings(IntStream.range(0, 50));
    collectReadings();
    IntStream.concat(IntStream.range(0, 10), IntStream.of(55))
        .forEach(home -> submitReadings(home, MeterReadings.createEmpty(SLOT_COUNT).watts()));

    assertThat(collectReadings().waitingCount()).isEqualTo(10);

    submitNoisyReadings(IntStream.range(40, 48));
    RunStatus run = collectReadings();

    assertThat(run.waitingCount()).isZero();
    assertThat(Aggregate.getMovedCount(run.latestRound().orElseThrow().total())).isEqualTo(40);
    assertThat(Aggregate.getLocalCost(run.latestRound().orElseThrow().total())).isEqualTo(40);
  }

  /** The first home's readings are its public profile, so they are not counted and 7 homes wait. */
  @Test
  void readingsAtTheStandardProfileHideNobody() {
    submitReadings(0, Arrays.copyOf(result.getCountedPlan(0).getWatts(), SLOT_COUNT));
    submitNoisyReadings(IntStream.range(1, MIN_MOVERS));

    assertThat(collectReadings().waitingCount()).isEqualTo(MIN_MOVERS - 1);
    assertThat(countCurrentHomes()).isZero();
  }

  /** Two halves of 8 would have only 15 changes, because the first home's readings are none. */
  @Test
  void readingsAtTheStandardProfileCompleteNoSplit() {
    submitReadings(0, Arrays.copyOf(result.getCountedPlan(0).getWatts(), SLOT_COUNT));
    for (int home = 1; home < 2 * MIN_MOVERS; home++) {
      int[] watts = Arrays.copyOf(result.getCountedPlan(home).getWatts(), SLOT_COUNT);
      Arrays.setAll(watts, slot -> 2 * watts[slot]);
      submitReadings(home, watts);
    }

    assertThat(collectReadings().waitingCount()).isGreaterThanOrEqualTo(2 * MIN_MOVERS - 1);
  }

  /** With all of them, round 0 minus the delivery total would be the one other home's change. */
  @Test
  void readingsThatRepeatTheDefaultPlansAreSplit() {
    for (int home = 2; home < HOME_COUNT; home++) {
      submitReadings(home, simulation.getPopulation().generatePlans(home, 0).getWatts(0));
    }

    RunStatus run = collectReadings();

    assertThat(run.waitingCount()).isGreaterThanOrEqualTo(MIN_MOVERS);
    assertThat(countCurrentHomes()).isPositive().isEqualTo(HOME_COUNT - 2 - run.waitingCount());
  }

  @Test
  void aHomeWithAnEmptyDiskStaysCountedAndCannotAddItsReadingsAgain() {
    submitNoisyReadings(IntStream.range(0, HOME_COUNT));
    collectReadings();
    simulation.getHost(5).getDisk().dropEarlierVersions();
    simulation.getHost(5).killFor(SECOND);
    simulation.getEvents().runFor(10 * SECOND);
    submitNoisyReadings(IntStream.range(0, 20));

    RunStatus run = collectReadings();

    assertThat(Aggregate.getMovedCount(run.latestRound().orElseThrow().total()))
        .isEqualTo(HOME_COUNT);
    assertThat(countCurrentHomes()).isEqualTo(HOME_COUNT - 1);
  }

  /**
   * The readings are the plan, with {@code addedWatts} in slot 0 and {@code removedWatts} less in
   * 1.
   */
  @ParameterizedTest
  @CsvSource({"700, 0, 16, ENERGY", "700, 700, 16, LOAD", "0, 0, 8, COVERAGE"})
  void theCoverageCheckDetectsEachKindOfUncountedReadings(
      int addedWatts, int removedWatts, int homeCount, String difference) {
    collectReadings();
    for (int home = 1; home <= homeCount; home++) {
      int[] watts = Arrays.copyOf(result.getCountedPlan(home).getWatts(), SLOT_COUNT);
      watts[0] += addedWatts;
      watts[1] -= removedWatts;
      submitReadings(home, watts);
    }

    assertThatThrownBy(() -> deliveries.checkCoverage(getLatestDelivery()))
        .isInstanceOf(Violation.class)
        .hasMessageContaining(difference);

    collectReadings();
    deliveries.checkCoverage(getLatestDelivery());
    assertThat(countCurrentHomes()).isEqualTo(homeCount);
  }

  @Test
  void theCoverageCheckDetectsAnUnreportedHome() {
    collectReadings();
    submitNoisyReadings(IntStream.of(1));

    assertThatThrownBy(() -> deliveries.checkCoverage(getLatestDelivery()))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("reports 0 waiting homes");
  }

  /** Each home's readings have one gap. */
  private void submitNoisyReadings(IntStream homes) {
    homes.forEach(
        home -> {
          int[] watts = Arrays.copyOf(result.getCountedPlan(home).getWatts(), SLOT_COUNT);
          Arrays.setAll(watts, slot -> watts[slot] + random.nextInt(-200, 200));
          watts[home % SLOT_COUNT] = MeterReadings.GAP;
          watts[(home + 1) % SLOT_COUNT] += 5000 * (1 + deliveries.getRuns().size());
          submitReadings(home, watts);
        });
  }

  private void submitReadings(int home, int[] watts) {
    var readings = new MeterReadings(watts);
    latestReadings.put(home, readings);
    deliveries.submitReadings(home, date, readings);
  }

  private RunStatus collectReadings() {
    return collectReadings(cluster);
  }

  /** Executes a delivery run for the date of the latest planning run. */
  static RunStatus collectReadings(CheckedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    DeliveryChecker deliveries = cluster.getRounds().getDeliveries();
    String date = cluster.getLatestRun().getRequest().date();
    int runCount = deliveries.getRuns().size();
    cluster.executeCommand(
        new Command.OpenDelivery(runCount, date, simulation.getWallClockMillis() + 300_000));
    RunTruth run = deliveries.getRuns().get(runCount);
    simulation.getEvents().runUntil(run::isFinal, simulation.getEvents().getNanos() + 20 * SECOND);
    assertThat(run.isFinal()).as("final after 20 s").isTrue();
    return deliveries.getStatus(run);
  }

  /** Returns how many homes the latest delivery run counts at their latest readings. */
  private long countCurrentHomes() {
    return latestReadings.entrySet().stream()
        .filter(
            home ->
                deliveries
                    .findCountedReadings(getLatestDelivery(), home.getKey())
                    .filter(counted -> Arrays.equals(counted.watts(), home.getValue().watts()))
                    .isPresent())
        .count();
  }

  private RunTruth getLatestDelivery() {
    return deliveries.getRuns().get(deliveries.getRuns().size() - 1);
  }
}
