package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;

/** A limit that cannot be met keeps no other limit from being met, and no home from moving. */
@Execution(ExecutionMode.CONCURRENT)
class InfeasibleLimitTest {
  private static final int SLOT_COUNT = HomeGenerator.SLOT_COUNT;
  private static final int ZONE_COUNT = 30;
  private static final int ZONE_SIZE = 20;
  private static final long UNLIMITED = Objective.MAX_CURVE_VALUE;
  private static final SearchSettings PEAK = SearchSettings.create(Objective.of("peak"));

  /** The first {@code infeasibleCount} nodes are meant to be infeasible. */
  private record City(List<PlanSet> homes, Grid grid, SearchModel model, int infeasibleCount) {}

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void feasibleTransformersAndASmallCapAreMetBesideInfeasibleOnes(int seed) {
    City city = createCity(seed);
    List<PlanSet> homes = city.homes();
    Grid grid = city.grid();
    SearchModel model = city.model();
    int infeasibleCount = city.infeasibleCount();
    long defaultWatts = Aggregate.getPeakWatts(model.getCommittedTotal());
    long unconstrainedWatts = SampledSearchTest.findFeasiblePeakWatts(homes);

    model.runUntilConverged();

    assertThat(grid.findViolations(model.getCommittedZoneTotals(), 0))
        .allMatch(violation -> violation.nodeIndex() < infeasibleCount);
    assertThat(Aggregate.getPeakWatts(model.getCommittedTotal()) - unconstrainedWatts)
        .isLessThan((defaultWatts - unconstrainedWatts) / 10);

    Limits cap = addCap(Limits.NONE, model.getCommittedTotal(), 76, 84, 15_000);
    model.startAmendment(cap);
    model.runUntilConverged();

    assertThat(cap.findViolations(model.getCommittedTotal())).isEmpty();
    assertThat(grid.findViolations(model.getCommittedZoneTotals(), 0))
        .allMatch(violation -> violation.nodeIndex() < infeasibleCount);
  }

  /** A central search that keeps the earlier cap reduces these periods by 220-280 kW. */
  @ParameterizedTest
  @CsvSource({"0, 60, 700000", "1, 68, 5000000"})
  void anInfeasibleReductionKeepsAnEarlierCapAndStillReduces(int seed, int firstSlot, long watts) {
    List<PlanSet> homes = generateHomes(seed, 1800);
    var model = new SearchModel(homes, homes.size(), PEAK, TreeSettings.create(12, 512, 32, seed));
    model.enableDisclosureRule();
    model.runUntilConverged();
    Limits earlierCap = addCap(Limits.NONE, model.getCommittedTotal(), 76, 84, 100_000);
    model.startAmendment(earlierCap);
    model.runUntilConverged();
    long[] before = model.getCommittedTotal();

    model.startAmendment(addCap(earlierCap, before, firstSlot, 72, watts));
    model.runUntilConverged();

    long[] after = model.getCommittedTotal();
    assertThat(earlierCap.findViolations(after)).isEmpty();
    assertThat(
            IntStream.range(firstSlot, 72)
                .mapToLong(slot -> before[slot] - after[slot])
                .average()
                .orElseThrow())
        .isGreaterThan(150_000);
  }

  /** Of seeds 0-11, this one and seed 9 fail. */
  @Test
  @ExpectedToFail(
      value = "the peak ends 1.5% of the saving higher",
      withExceptions = AssertionError.class)
  void thePeakIsWithinOnePercentOfACentralSearch() {
    thePeakOfEachHistoryIsWithinOnePercent(10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @EnabledIfSystemProperty(named = "treeplan.historyCount", matches = "\\d+")
  void thePeakOfEachHistoryIsWithinOnePercent(int seed) {
    City city = createCity(seed);
    long defaultWatts = Aggregate.getPeakWatts(city.model().getCommittedTotal());

    city.model().runUntilConverged();

    long centralWatts = findCentralPeakWatts(city);
    assertThat(Aggregate.getPeakWatts(city.model().getCommittedTotal()) - centralWatts)
        .isLessThan((defaultWatts - centralWatts) / 100);
  }

  /** Improves the committed selection by single moves that raise no node's shortfall. */
  private static long findCentralPeakWatts(City city) {
    int[] selections = city.model().getCommittedSelections();
    List<long[]> zoneTotals = city.model().getCommittedZoneTotals();
    long[] total = city.model().getCommittedTotal();
    for (int step = 0; step < 14 * selections.length; step++) {
      int agent = step % selections.length;
      int pass = step / selections.length;
      PlanSet home = city.homes().get(agent);
      Grid.Node node = city.grid().nodes().get(agent / ZONE_SIZE);
      long[] zoneTotal = zoneTotals.get(agent / ZONE_SIZE);
      long peakWatts = Aggregate.getPeakWatts(total);
      double widthWatts = 0.05 * Math.pow(0.7, pass) * peakWatts;
      home.addTo(total, selections[agent], -1);
      home.addTo(zoneTotal, selections[agent], -1);
      double[] bestCost = {Double.MAX_VALUE, 0};
      for (int plan = 0; plan < home.getPlanCount(); plan++) {
        int[] watts = home.getWatts(plan);
        double[] cost = new double[2];
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
          cost[0] += (double) node.computeShortfallWatts(slot, zoneTotal[slot] + watts[slot]);
          cost[1] += Math.exp((double) (total[slot] + watts[slot] - peakWatts) / widthWatts);
        }
        if (Arrays.compare(cost, bestCost) < 0) {
          bestCost = cost;
          selections[agent] = plan;
        }
      }
      home.addTo(total, selections[agent], 1);
      home.addTo(zoneTotal, selections[agent], 1);
    }
    return Aggregate.getPeakWatts(total);
  }

  private static City createCity(int seed) {
    var random = new SplittableRandom(seed);
    List<PlanSet> homes = generateHomes(seed, ZONE_COUNT * ZONE_SIZE);
    int infeasibleCount = 1 + random.nextInt(ZONE_COUNT / 3);
    List<Grid.Node> nodes = new ArrayList<>();
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      long peakWatts =
          SampledSearchTest.findFeasiblePeakWatts(
              homes.subList(zone * ZONE_SIZE, (zone + 1) * ZONE_SIZE));
      nodes.add(createNode("t" + zone, peakWatts, zone < infeasibleCount, random));
    }
    Grid grid = new Grid(nodes, IntStream.range(0, ZONE_COUNT).boxed().toList());
    var model =
        new SearchModel(
            homes,
            homes.size(),
            PEAK,
            TreeSettings.create(12, 512, 32, seed),
            grid,
            agent -> agent / ZONE_SIZE,
            IntStream.range(0, ZONE_COUNT).map(zone -> 5).toArray());
    model.enableDisclosureRule();
    return new City(homes, grid, model, infeasibleCount);
  }

  /** An infeasible node has too low a limit, or six hours of other load above its limit. */
  private static Grid.Node createNode(
      String id, long peakWatts, boolean isInfeasible, SplittableRandom random) {
    boolean hasOtherLoad = isInfeasible && random.nextBoolean();
    double share =
        isInfeasible && !hasOtherLoad ? random.nextDouble(0.5, 0.9) : random.nextDouble(1.03, 1.3);
    long[] otherWatts = new long[SLOT_COUNT];
    if (hasOtherLoad) {
      int firstSlot = random.nextInt(70);
      Arrays.fill(otherWatts, firstSlot, firstSlot + 24, random.nextLong(2, 5) * peakWatts);
    }
    return new Grid.Node(id, Grid.NO_NODE, (long) (share * peakWatts), UNLIMITED)
        .withSlots(new SlotLimits(new long[0], new long[0], otherWatts));
  }

  private static Limits addCap(
      Limits limits, long[] total, int firstSlot, int endSlot, long watts) {
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.setAll(upperWatts, slot -> Math.min(UNLIMITED, limits.getUpperWatts(slot)));
    IntStream.range(firstSlot, endSlot).forEach(slot -> upperWatts[slot] = total[slot] - watts);
    return new Limits(new long[0], upperWatts);
  }

  private static List<PlanSet> generateHomes(int seed, int count) {
    return IntStream.range(0, count)
        .mapToObj(agent -> HomeGenerator.generateHome(seed, agent))
        .toList();
  }
}
