package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.SlowHomeRule;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;

/** The annealing of a large roster. Each gap is a proven one. */
class SampledSearchTest {
  private static final List<PlanSet> HOMES =
      IntStream.range(0, 4096).mapToObj(index -> HomeGenerator.generateHome(8, index)).toList();

  @Test
  void fortyThousandHomesNeedAtMostTwentyPolls() {
    SearchModel model = createModel(10, 512, 1);
    long defaultWatts = getPeakWatts(model);

    model.runUntilConverged();

    assertThat(model.getPollsPerAgent()).isLessThanOrEqualTo(20);
    assertThat(computeGap(model, defaultWatts)).isLessThan(0.002);
  }

  @Test
  void aRosterOfManyCohortsLearnsItsPricesOnASample() {
    SearchModel model = createModel(20, 160, 1);
    long defaultWatts = getPeakWatts(model);

    IntStream.range(0, 8).forEach(iteration -> model.runIteration());

    assertThat(model.getPollsPerAgent()).isLessThan(1);
    assertThat(model.getLoop().getCertificate()).as("a bound from a sample").isEmpty();

    model.runUntilConverged();

    assertThat(model.getPollsPerAgent()).isLessThan(12);
    assertThat(computeGap(model, defaultWatts)).isLessThan(0.003);
    assertThat(getCertificate(model).coveredAgentCount()).isEqualTo(20 * HOMES.size());
  }

  @Test
  void missingCohortsAndFewSlowHomesCostNoAwaitedSweep() {
    SearchModel model = createModel(20, 160, 1);
    model.setCohortDropRate(0.05);
    SplittableRandom random = new SplittableRandom(1);
    model.setReplyDelays(agent -> random.nextInt(100) == 0 ? 1 : 0);
    long defaultWatts = getPeakWatts(model);

    while (model.getLoop().isSearching()) {
      assertThat(model.getLoop().getSlowHomeRule()).isEqualTo(SlowHomeRule.IGNORE);
      model.runIteration();
    }
    model.runUntilConverged();

    assertThat(model.getPollsPerAgent()).isLessThan(12);
    assertThat(computeGap(model, defaultWatts)).isLessThan(0.003);
  }

  @Test
  void theFirstSweepPollsOnlyItsMissedCohortsAgainAtTheSamePrices() {
    SearchModel model = createModel(8, 160, 1);
    while (!model.getLoop().getSkippedCohorts().isEmpty()) {
      model.runIteration();
    }
    float[] sweptPrices = model.getLoop().getSignal().prices();
    model.setCohortDropRate(0.1);
    model.runIteration();
    float[] retriedPrices = model.getLoop().getSignal().prices();
    double earlierPollCount = model.getPollsPerAgent();
    model.setCohortDropRate(0);

    model.runIteration();

    assertThat(retriedPrices).isEqualTo(sweptPrices);
    assertThat(model.getPollsPerAgent() - earlierPollCount).isBetween(0.05, 0.15);
    assertThat(model.getLoop().getSignal().prices()).isNotEqualTo(sweptPrices);
  }

  @Test
  void manyCohortsAwaitSlowHomesOnceBeforeTheGapIsOnePercent() {
    assertThat(listRulesUntilOnePercent(createModel(8, 160, 1)))
        .hasSizeLessThan(20)
        .containsOnlyOnce(SlowHomeRule.AWAIT);
  }

  @Test
  void fewerCohortsReachOnePercentWithoutAwaitingSlowHomes() {
    assertThat(listRulesUntilOnePercent(createModel(8, 512, 1)))
        .hasSizeLessThanOrEqualTo(40)
        .containsOnly(SlowHomeRule.ACCEPT_LATE);
  }

  /** Runs {@code model} with a fifth of its homes slow. */
  private static List<SlowHomeRule> listRulesUntilOnePercent(SearchModel model) {
    model.setReplyDelays(agent -> agent % 5 == 0 ? 1 + agent % 12 : 0);
    long defaultWatts = getPeakWatts(model);
    List<Long> peaks = new ArrayList<>();
    List<SlowHomeRule> rules = new ArrayList<>();

    while (!model.getLoop().isStopped()) {
      rules.add(model.getLoop().getSlowHomeRule());
      model.runIteration();
      peaks.add(getPeakWatts(model));
    }

    long boundWatts = getCertificate(model).lowerBoundWatts();
    double targetWatts = boundWatts + 0.01 * (double) (defaultWatts - boundWatts);
    int iterationCount = 1 + (int) peaks.stream().filter(peak -> peak > targetWatts).count();
    return rules.subList(0, iterationCount);
  }

  @Test
  void anUpdateOfOnePercentOfTheHomesCostsFewPolls() {
    SearchModel model = createModel(8, 512, 0.99);
    long defaultWatts = getPeakWatts(model);
    model.runUntilConverged();
    double earlierPollCount = model.getPollsPerAgent();

    model.joinRemainingAgents();
    model.runUntilConverged();

    assertThat(model.getPollsPerAgent() - earlierPollCount).isLessThan(8);
    assertThat(computeGap(model, defaultWatts)).isLessThan(0.003);
  }

  @Test
  void aLoopThatIsRestoredInEveryTenthIterationConverges() {
    SearchModel model = createModel(4, 512, 1);
    long defaultWatts = getPeakWatts(model);

    for (int iteration = 1; !model.getLoop().isStopped(); iteration++) {
      model.runIteration();
      if (iteration % 10 == 0) {
        model.restoreLoop();
      }
    }

    assertThat(computeGap(model, defaultWatts)).isLessThan(0.005);
  }

  @Test
  @ExpectedToFail(
      value = "half of a zone's flexible homes must move in every sum",
      withExceptions = AssertionError.class)
  void zonesWithTwiceMinMoversFlexibleHomesEndWithinOnePercent() {
    int zoneCount = 12;
    SplittableRandom random = new SplittableRandom(1);
    List<PlanSet> plans =
        IntStream.range(0, 64 * zoneCount).mapToObj(agent -> createCharger(random)).toList();
    long limitWatts = Objective.MAX_CURVE_VALUE;
    Grid grid =
        new Grid(
            IntStream.range(0, zoneCount)
                .mapToObj(
                    zone -> new Grid.Node("feeder" + zone, Grid.NO_NODE, limitWatts, limitWatts))
                .toList(),
            IntStream.range(0, zoneCount).boxed().toList());
    SearchModel model =
        new SearchModel(
            plans,
            plans.size(),
            SearchSettings.create(Objective.of("peak")),
            TreeSettings.create(12, 512, 32, 1),
            grid,
            agent -> agent % zoneCount);
    long defaultWatts = getPeakWatts(model);

    model.runUntilConverged();

    assertThat(computeGap(model, defaultWatts)).isLessThan(0.01);
  }

  @Test
  void smallCongestedZonesMeetTheirLimitsAndARepairPollsOnlyThem() {
    int zoneCount = 40;
    int zoneSize = 60;
    List<Grid.Node> nodes = new ArrayList<>();
    for (int zone = 0; zone < zoneCount; zone++) {
      List<PlanSet> homes = HOMES.subList(zone * zoneSize, (zone + 1) * zoneSize);
      long limitWatts =
          zone % 5 == 0 ? findFeasiblePeakWatts(homes) * 105 / 100 : Objective.MAX_CURVE_VALUE;
      // No selection meets the last three limits, which are proved only after a repair.
      nodes.add(
          new Grid.Node(
              "transformer" + zone,
              Grid.NO_NODE,
              zone >= zoneCount - 3 ? 0 : limitWatts,
              Objective.MAX_CURVE_VALUE));
    }
    Grid grid = new Grid(nodes, IntStream.range(0, zoneCount).boxed().toList());
    SearchModel model = createSmallZoneModel(HOMES, grid, zoneSize);

    int iterationCount = model.runUntilConverged().size();

    assertThat(grid.findViolations(model.getCommittedZoneTotals(), 0))
        .extracting(Grid.Violation::nodeIndex)
        .containsExactly(zoneCount - 3, zoneCount - 2, zoneCount - 1);
    assertThat(model.getLoop().getStopReport().orElseThrow().proofs()).hasSize(3);
    assertThat(model.getPollsPerAgent()).isLessThan(iterationCount - 15);
  }

  @Test
  void smallZonesWithLargeSitesMeetTightLimits() {
    int zoneCount = 100;
    int zoneSize = 20;
    List<PlanSet> homes =
        IntStream.range(0, zoneCount * zoneSize)
            .mapToObj(agent -> scalePlans(HOMES.get(agent), agent % 10 == 0 ? 10 : 1))
            .toList();
    List<Grid.Node> nodes = new ArrayList<>();
    for (int zone = 0; zone < zoneCount; zone++) {
      long peakWatts = findFeasiblePeakWatts(homes.subList(zone * zoneSize, (zone + 1) * zoneSize));
      nodes.add(
          new Grid.Node(
              "transformer" + zone,
              Grid.NO_NODE,
              peakWatts * 101 / 100,
              Objective.MAX_CURVE_VALUE));
    }
    Grid grid = new Grid(nodes, IntStream.range(0, zoneCount).boxed().toList());
    SearchModel model = createSmallZoneModel(homes, grid, zoneSize);

    model.runUntilConverged();

    assertThat(grid.findViolations(model.getCommittedZoneTotals(), 0)).isEmpty();
  }

  private static PlanSet scalePlans(PlanSet plans, int factor) {
    return new PlanSet(
        IntStream.range(0, plans.getPlanCount())
            .mapToObj(
                plan -> IntStream.of(plans.getWatts(plan)).map(watts -> factor * watts).toArray())
            .toArray(int[][]::new),
        IntStream.range(0, plans.getPlanCount()).mapToLong(plans::getLocalCost).toArray(),
        plans.getDefaultIndex());
  }

  private static SearchModel createSmallZoneModel(List<PlanSet> homes, Grid grid, int zoneSize) {
    int homeCount = grid.getZoneCount() * zoneSize;
    var model =
        new SearchModel(
            homes.subList(0, homeCount),
            homeCount,
            SearchSettings.create(Objective.of("peak")),
            TreeSettings.create(12, 512, 32, 1),
            grid,
            agent -> agent / zoneSize,
            IntStream.range(0, grid.getZoneCount()).map(zone -> 5).toArray());
    model.enableDisclosureRule();
    return model;
  }

  /** Returns the peak that a central greedy search on the sum of fourth powers reaches. */
  static long findFeasiblePeakWatts(List<PlanSet> homes) {
    long[] total = new long[Aggregate.getWidth(HomeGenerator.SLOT_COUNT)];
    int[] selections = new int[homes.size()];
    homes.forEach(home -> home.addTo(total, 0, 1));
    for (int step = 0; step < 5 * homes.size(); step++) {
      int agent = step % homes.size();
      PlanSet home = homes.get(agent);
      home.addTo(total, selections[agent], -1);
      selections[agent] =
          IntStream.range(0, home.getPlanCount())
              .boxed()
              .min(
                  Comparator.comparingDouble(
                      plan ->
                          IntStream.range(0, HomeGenerator.SLOT_COUNT)
                              .mapToDouble(
                                  slot ->
                                      Math.pow(
                                          (double)
                                              Math.max(0, total[slot] + home.getWatts(plan)[slot]),
                                          4))
                              .sum()))
              .orElseThrow();
      home.addTo(total, selections[agent], 1);
    }
    return Aggregate.getPeakWatts(total);
  }

  @Test
  void homesWithoutAChoiceEndTheSearch() {
    PlanSet fixed = new PlanSet(new int[][] {HOMES.get(0).getWatts(0)}, new long[1], 0);
    SearchModel model = createModel(Collections.nCopies(13_000, fixed), 64, 1);

    model.runUntilConverged();

    assertThat(getCertificate(model).lowerBoundWatts()).isLessThanOrEqualTo(getPeakWatts(model));
  }

  private static SearchModel createModel(int copyCount, int cohortSize, double joinedShare) {
    return createModel(
        Collections.nCopies(copyCount, HOMES).stream().flatMap(List::stream).toList(),
        cohortSize,
        joinedShare);
  }

  private static SearchModel createModel(List<PlanSet> plans, int cohortSize, double joinedShare) {
    SearchModel model =
        new SearchModel(
            plans,
            (int) (joinedShare * plans.size()),
            SearchSettings.create(Objective.of("peak")),
            TreeSettings.create(12, cohortSize, 32, 1));
    model.enableDisclosureRule();
    return model;
  }

  /** Returns twelve start times of a fast charger. The default is at about 18:00. */
  private static PlanSet createCharger(SplittableRandom random) {
    int firstSlot = random.nextInt(62, 82);
    int windowSlotCount = random.nextInt(8, 32);
    int chargingSlotCount = random.nextInt(6, 16);
    int[][] watts = new int[12][HomeGenerator.SLOT_COUNT];
    for (int plan = 0; plan < watts.length; plan++) {
      int startSlot = firstSlot + (plan == 0 ? 0 : random.nextInt(windowSlotCount));
      for (int slot = startSlot; slot < startSlot + chargingSlotCount; slot++) {
        watts[plan][slot % HomeGenerator.SLOT_COUNT] = 11_000;
      }
    }
    return new PlanSet(watts, new long[watts.length], 0);
  }

  private static double computeGap(SearchModel model, long defaultWatts) {
    long boundWatts = getCertificate(model).lowerBoundWatts();
    return (double) (getPeakWatts(model) - boundWatts) / (double) (defaultWatts - boundWatts);
  }

  private static Certificate getCertificate(SearchModel model) {
    return model.getLoop().getCertificate().orElseThrow();
  }

  private static long getPeakWatts(SearchModel model) {
    return Aggregate.getPeakWatts(model.getCommittedTotal());
  }
}
