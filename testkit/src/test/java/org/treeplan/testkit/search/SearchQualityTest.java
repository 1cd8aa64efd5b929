package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import org.treeplan.testkit.simulation.check.GroupLimit;
import org.treeplan.testkit.simulation.check.SelectionSpace;

/** Results that are truthful, but worse than they should be. */
class SearchQualityTest {
  private static final int SLOT_COUNT = HomeGenerator.SLOT_COUNT;

  @Test
  void largeSitesMoveAgainAfterAMissedLimit() {
    LongStream.of(3, 11).forEach(SearchQualityTest::assertLimitIsMet);
  }

  /** These are the hardest of seeds 1-100. Each has needed over 200 iterations with some gains. */
  @Test
  void aFeasibleLimitIsMetWithSixLargeSites() {
    LongStream.of(7, 24, 28, 32, 47, 66).forEach(SearchQualityTest::assertLimitIsMet);
  }

  @Test
  @ExpectedToFail(
      value = "the retries end before the limit is met",
      withExceptions = AssertionError.class)
  void aSmallRosterMeetsACapAtThePeakOfAnEarlierSearch() {
    for (long seed = 1; seed <= 10; seed++) {
      List<PlanSet> homes = generateHomes(seed).subList(0, 240);
      long peakWatts =
          Aggregate.getPeakWatts(solvePlans(homes, Limits.NONE, seed).getCommittedTotal());
      Limits limits = createLimits(0, SLOT_COUNT, (double) peakWatts);

      SearchModel model = solvePlans(homes, limits, seed);

      assertThat(limits.findViolations(model.getCommittedTotal())).as("seed %s", seed).isEmpty();
    }
  }

  @Test
  void liftingACapMovesFewHomesUnlessThePeakFallsByOnePercent() {
    LongStream.rangeClosed(1, 20).forEach(SearchQualityTest::assertFewHomesMove);
  }

  @Test
  void sixHundredHomesEndWithinOnePercent() {
    assertThat(LongStream.rangeClosed(1, 10).mapToObj(SearchQualityTest::computeGap))
        .allMatch(gap -> gap < 0.01);
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 5000})
  void halfOfTheHomesMoveIfAllHaveTheSameTwoPlans(int homeCount) {
    int[][] watts = new int[2][SLOT_COUNT];
    Arrays.fill(watts[0], 72, 80, 3000);
    Arrays.fill(watts[1], 8, 16, 3000);
    List<PlanSet> homes = Collections.nCopies(homeCount, new PlanSet(watts, new long[2], 0));

    SearchModel model = solvePlans(homes, Limits.NONE, 1);

    assertThat(Aggregate.getPeakWatts(model.getCommittedTotal())).isLessThan(1530L * homeCount);
  }

  private static double computeGap(long seed) {
    List<PlanSet> homes = generateHomes(seed);
    long[] initial = new long[Aggregate.getWidth(SLOT_COUNT)];
    homes.forEach(home -> home.addTo(initial, home.getDefaultIndex(), 1));
    double boundWatts = PeakBound.computeBound(homes.stream().map(Workload::listWatts).toList());
    long peakWatts =
        Aggregate.getPeakWatts(solvePlans(homes, Limits.NONE, seed).getCommittedTotal());
    return (peakWatts - boundWatts) / (Aggregate.getPeakWatts(initial) - boundWatts);
  }

  private static void assertLimitIsMet(long seed) {
    List<PlanSet> homes = new ArrayList<>(generateHomes(seed));
    SplittableRandom random = new SplittableRandom(seed);
    IntStream.range(0, 6).forEach(site -> homes.set(site, createSite(random)));
    double boundWatts = PeakBound.computeBound(homes.stream().map(Workload::listWatts).toList());
    long[] feasibleWatts =
        SelectionSpace.createForPlans(homes, SLOT_COUNT, SLOT_COUNT)
            .minimizeShortfall(List.of(createCap(0, SLOT_COUNT, boundWatts)))
            .get(0);
    Limits limits =
        createLimits(0, SLOT_COUNT, 1.03 * Arrays.stream(feasibleWatts).max().orElseThrow());

    SearchModel model = solvePlans(homes, limits, seed);

    assertThat(limits.findViolations(model.getCommittedTotal())).as("seed %s", seed).isEmpty();
  }

  private static void assertFewHomesMove(long seed) {
    SearchModel model = solvePlans(generateHomes(seed), Limits.NONE, seed);
    model.startAmendment(
        createLimits(
            84, 92, 0.95 * Arrays.stream(model.getCommittedTotal(), 84, 92).max().orElseThrow()));
    model.runUntilConverged();
    long cappedPeakWatts = Aggregate.getPeakWatts(model.getCommittedTotal());
    int[] before = model.getCommittedSelections();

    model.startAmendment(Limits.NONE);
    model.runUntilConverged();

    int[] after = model.getCommittedSelections();
    long movedCount =
        IntStream.range(0, after.length).filter(agent -> before[agent] != after[agent]).count();
    if (movedCount > after.length / 10) {
      assertThat((double) Aggregate.getPeakWatts(model.getCommittedTotal()))
          .as("seed %s moves %s homes", seed, movedCount)
          .isLessThan(0.99 * cappedPeakWatts);
    }
  }

  private static SearchModel solvePlans(List<PlanSet> homes, Limits limits, long seed) {
    SearchModel model =
        new SearchModel(
            homes,
            homes.size(),
            SearchSettings.create(Objective.of("peak").withLimits(limits)),
            TreeSettings.create(12, 512, 32, seed));
    model.runUntilConverged();
    return model;
  }

  private static List<PlanSet> generateHomes(long seed) {
    return IntStream.range(0, 600)
        .mapToObj(agent -> HomeGenerator.generateHome(seed, agent))
        .toList();
  }

  /** Returns eight start times of one load of 300-450 kW. The default is 18:00. */
  private static PlanSet createSite(SplittableRandom random) {
    int loadWatts = random.nextInt(300_000, 450_000);
    int slotCount = random.nextInt(8, 14);
    int[][] watts = new int[8][SLOT_COUNT];
    for (int plan = 0; plan < watts.length; plan++) {
      int firstSlot = plan == 0 ? 72 : random.nextInt(SLOT_COUNT - slotCount);
      Arrays.fill(watts[plan], firstSlot, firstSlot + slotCount, loadWatts);
    }
    return new PlanSet(watts, new long[watts.length], 0);
  }

  private static Limits createLimits(int firstSlot, int endSlot, double upperWatts) {
    return new Limits(new long[0], createCap(firstSlot, endSlot, upperWatts).upperWatts());
  }

  private static GroupLimit createCap(int firstSlot, int endSlot, double upperWatts) {
    return GroupLimit.createCap(agent -> true, SLOT_COUNT, firstSlot, endSlot, (long) upperWatts);
  }
}
