package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Curvature;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;

/**
 * What a small zone's prices show. Their logarithms, times their width, estimate the zone's working
 * total up to a constant.
 */
class PriceExposureTest {
  private static final int ZONE_COUNT = 50;
  private static final int ZONE_SIZE = 12;
  private static final int MIN_MOVERS = 5;
  private static final double LIMIT_SHARE = 0.6;

  /** An estimate is NaN in a slot without a price. */
  private record Poll(List<Integer> selections, double[] estimatedWatts) {}

  /** Between one home's change and that of the prices, wherever two totals differ by it alone. */
  private static List<Double> correlations = List.of();

  @BeforeAll
  static void measureRuns() {
    correlations =
        LongStream.rangeClosed(1, 8)
            .parallel()
            .boxed()
            .flatMap(PriceExposureTest::measureRun)
            .toList();
  }

  @Test
  void underTwoPercentOfTheTotalsThatDifferByOneHomeShowItsChange() {
    assertThat(correlations).hasSizeGreaterThan(200);
    assertThat(countShownChanges()).isLessThan(correlations.size() / 50);
  }

  @Test
  @ExpectedToFail(
      value = "the root only estimates the homes in a difference",
      withExceptions = AssertionError.class)
  void noTotalsThatDifferByOneHomeShowItsChange() {
    assertThat(countShownChanges()).isZero();
  }

  private static long countShownChanges() {
    return correlations.stream().filter(correlation -> correlation > 0.8).count();
  }

  private static Stream<Double> measureRun(long seed) {
    List<PlanSet> homes =
        IntStream.range(0, ZONE_COUNT * ZONE_SIZE)
            .mapToObj(agent -> HomeGenerator.generateHome(seed, agent))
            .toList();
    SearchModel model = createModel(homes, seed);
    List<List<Poll>> polls = Stream.<List<Poll>>generate(ArrayList::new).limit(ZONE_COUNT).toList();
    while (!model.getLoop().isStopped()) {
      List<Integer> selections = Arrays.stream(model.getWorkingSelections()).boxed().toList();
      for (int zone = 0; zone < ZONE_COUNT; zone++) {
        Curvature curvature = model.getLoop().getZoneSignals().get(zone).curvature();
        if (curvature.prices().length > 0) {
          polls.get(zone).add(new Poll(selectZone(selections, zone), estimateWatts(curvature)));
        }
      }
      model.runIteration();
    }
    return IntStream.range(0, ZONE_COUNT)
        .boxed()
        .flatMap(zone -> correlatePairs(selectZone(homes, zone), polls.get(zone)).stream());
  }

  private static double[] estimateWatts(Curvature curvature) {
    float[] prices = curvature.prices();
    return Vectors.createVector(
        prices.length,
        slot -> prices[slot] > 0 ? curvature.widthWatts() * Math.log(prices[slot]) : Double.NaN);
  }

  /** Returns a correlation for the closest polls of each two selections that differ by one home. */
  private static List<Double> correlatePairs(List<PlanSet> homes, List<Poll> polls) {
    List<Double> found = new ArrayList<>();
    Set<List<List<Integer>>> seenPairs = new HashSet<>();
    for (int later = 0; later < polls.size(); later++) {
      for (int earlier = later - 1; earlier >= 0; earlier--) {
        Poll from = polls.get(earlier);
        Poll to = polls.get(later);
        int[] movers =
            IntStream.range(0, ZONE_SIZE)
                .filter(home -> !from.selections().get(home).equals(to.selections().get(home)))
                .toArray();
        if (movers.length == 1 && seenPairs.add(List.of(from.selections(), to.selections()))) {
          int[] fromWatts = homes.get(movers[0]).getWatts(from.selections().get(movers[0]));
          int[] toWatts = homes.get(movers[0]).getWatts(to.selections().get(movers[0]));
          found.add(
              computeCorrelation(
                  Vectors.createVector(
                      toWatts.length,
                      slot -> to.estimatedWatts()[slot] - from.estimatedWatts()[slot]),
                  Vectors.createVector(toWatts.length, slot -> toWatts[slot] - fromWatts[slot])));
        }
      }
    }
    return found;
  }

  private static double computeCorrelation(double[] estimate, double[] change) {
    int[] slots =
        IntStream.range(0, change.length).filter(slot -> !Double.isNaN(estimate[slot])).toArray();
    double[] left = centerSlots(estimate, slots);
    double[] right = centerSlots(change, slots);
    double norms = Math.sqrt(Vectors.computeDot(left, left) * Vectors.computeDot(right, right));
    return norms == 0 ? 0 : Vectors.computeDot(left, right) / norms;
  }

  private static double[] centerSlots(double[] values, int[] slots) {
    double mean = Arrays.stream(slots).mapToDouble(slot -> values[slot]).average().orElse(0);
    return Arrays.stream(slots).mapToDouble(slot -> values[slot] - mean).toArray();
  }

  private static SearchModel createModel(List<PlanSet> homes, long seed) {
    List<Grid.Node> nodes = new ArrayList<>();
    for (int zone = 0; zone < ZONE_COUNT; zone++) {
      long peakWatts = SearchCommand.computeDefaultPeakWatts(selectZone(homes, zone));
      nodes.add(
          new Grid.Node(
              "transformer" + zone,
              Grid.NO_NODE,
              (long) (LIMIT_SHARE * peakWatts),
              Objective.MAX_CURVE_VALUE));
    }
    SearchModel model =
        new SearchModel(
            homes,
            homes.size(),
            SearchSettings.create(Objective.of("peak")),
            TreeSettings.create(12, 512, 32, seed),
            new Grid(nodes, IntStream.range(0, ZONE_COUNT).boxed().toList()),
            agent -> agent / ZONE_SIZE,
            IntStream.range(0, ZONE_COUNT).map(zone -> MIN_MOVERS).toArray());
    model.enableDisclosureRule();
    return model;
  }

  private static <T> List<T> selectZone(List<T> values, int zone) {
    return values.subList(zone * ZONE_SIZE, (zone + 1) * ZONE_SIZE);
  }
}
