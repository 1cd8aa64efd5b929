package org.treeplan.testkit.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;

class SearchModelTest {
  private static final SearchSettings PEAK = SearchSettings.create(Objective.of("peak"));
  private static final List<PlanSet> HOMES =
      IntStream.range(0, 4096).mapToObj(index -> HomeGenerator.generateHome(7, index)).toList();
  private static final double BOUND = computeBound(HOMES);

  @Test
  void reachesTheBoundAndProvesIt() {
    SearchModel model = createModel(HOMES, HOMES.size(), PEAK);
    double targetWatts = BOUND + 0.01 * (getPeak(model) - BOUND);

    List<long[]> totals = model.runUntilConverged();

    assertThat((double) Aggregate.getPeakWatts(totals.get(14))).isLessThan(targetWatts);
    assertThat(getPeak(model)).isLessThan(1.004 * BOUND);
    Certificate certificate = model.getLoop().getCertificate().orElseThrow();
    assertThat((double) certificate.lowerBoundWatts()).isBetween(0.997 * BOUND, getPeak(model));
    assertThat(certificate.coveredAgentCount()).isEqualTo(HOMES.size());
  }

  @Test
  void convergesWhenMembersAndSubtreesAreDropped() {
    SearchModel model = createModel(HOMES, HOMES.size(), PEAK);
    model.setDropRate(0.2);
    model.runUntilConverged();
    assertThat(getPeak(model)).isLessThan(1.006 * BOUND);
  }

  @Test
  void reachesOnePercentGapInTenIterationsDespiteDropsAndATakeover() {
    int copyCount = 10;
    List<PlanSet> plans =
        Collections.nCopies(copyCount, HOMES).stream().flatMap(List::stream).toList();
    double bound = copyCount * BOUND;
    for (int seed = 0; seed < 5; seed++) {
      SearchModel model =
          new SearchModel(plans, plans.size(), PEAK, TreeSettings.create(12, 512, 32, seed));
      double targetWatts = bound + 0.01 * (getPeak(model) - bound);
      model.setDropRate(0.1);
      for (int iteration = 0; iteration < 10; iteration++) {
        if (iteration == seed + 1) {
          model.restoreLoop();
        }
        model.runIteration();
      }
      assertThat(getPeak(model)).as("peak at seed %s", seed).isLessThan(targetWatts);
    }
  }

  @Test
  void recoversAfterLateJoinsAndVoidsTheOldCertificate() {
    SearchModel model = createModel(HOMES, HOMES.size() * 2 / 3, PEAK);
    model.runUntilConverged();
    model.joinRemainingAgents();
    assertThat(model.getLoop().getCertificate()).isEmpty();
    model.runUntilConverged();
    assertThat(getPeak(model)).isLessThan(1.004 * BOUND);
  }

  @Test
  void countsLateRepliesAndCertifiesSlowHomes() {
    SearchModel model = createModel(HOMES, HOMES.size(), PEAK);
    model.setReplyDelays(agent -> agent % 4 == 0 ? 1 + agent / 4 % 30 : 0);
    model.runUntilConverged();
    assertThat(getPeak(model)).isLessThan(1.004 * BOUND);

    Certificate certificate = model.getLoop().getCertificate().orElseThrow();
    assertThat(certificate.coveredAgentCount()).isEqualTo(HOMES.size());
    assertThat((double) certificate.lowerBoundWatts()).isBetween(0.99 * BOUND, getPeak(model));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 100})
  void recoversFromAnOutageWithoutAResumption(int absentPercent) {
    SearchModel model = createModel(HOMES, HOMES.size(), PEAK);
    double targetWatts = BOUND + 0.01 * (getPeak(model) - BOUND);
    model.setAbsentAgents(agent -> agent % 100 < absentPercent);
    IntStream.range(0, 50).forEach(iteration -> model.runIteration());
    assertThat(getPeak(model)).isGreaterThan(targetWatts);

    model.setAbsentAgents(agent -> false);
    IntStream.range(0, 20).forEach(iteration -> model.runIteration());
    assertThat(getPeak(model)).isLessThan(targetWatts);
  }

  @Test
  void stopsOnASmallRosterWithinSeventyFivePolls() {
    assertThat(createModel(HOMES, HOMES.size(), PEAK).runUntilConverged().size()).isLessThan(75);
  }

  @Test
  void stopsAsOptimalWithinSixtyPollsAndResumesBriefly() {
    List<PlanSet> plans = Collections.nCopies(10, HOMES).stream().flatMap(List::stream).toList();
    SearchModel model =
        new SearchModel(plans, plans.size(), PEAK, TreeSettings.create(12, 512, 32, 1));

    assertThat(model.runUntilConverged().size()).isLessThanOrEqualTo(60);
    assertThat(model.getLoop().getStopReport().map(StopReport::reason))
        .contains(StopReason.OPTIMAL);

    model.getLoop().resume();

    assertThat(model.runUntilConverged()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 45})
  void stopsAtMaxIterationsWithACertificate(int maxIterations) {
    SearchModel model =
        createModel(HOMES, HOMES.size(), new SearchSettings(PEAK.objective(), maxIterations, true));
    assertThat(model.runUntilConverged()).hasSize(maxIterations);
    assertThat(model.getLoop().getCertificate()).isPresent();
  }

  @Test
  void resumesFromEncodedCheckpoints() {
    SearchModel model = createModel(HOMES, HOMES.size(), PEAK);
    while (!model.getLoop().isStopped()) {
      model.runIteration();
      model.restoreLoop();
    }
    assertThat(getPeak(model)).isLessThan(1.006 * BOUND);
  }

  @Test
  void amendmentMeetsACapAndMovesFewHomes() {
    SearchModel model =
        new SearchModel(HOMES, HOMES.size(), PEAK, TreeSettings.create(12, 512, 32, 1));
    model.runUntilConverged();
    int[] inherited = model.getCommittedSelections();
    long[] upperWatts = new long[96];
    Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
    Arrays.fill(upperWatts, 8, 16, (long) (0.9 * getPeak(model)));
    Limits cap = new Limits(new long[0], upperWatts);
    assertThat(cap.findViolations(model.getCommittedTotal())).isNotEmpty();

    model.startAmendment(cap);
    model.runUntilConverged();

    int[] amended = model.getCommittedSelections();
    assertThat(cap.findViolations(model.getCommittedTotal())).isEmpty();
    assertThat(
            IntStream.range(0, amended.length)
                .filter(agent -> amended[agent] != inherited[agent])
                .count())
        .isLessThan(HOMES.size() / 5);
  }

  @Test
  void isDeterministic() {
    assertThat(solvePlans(HOMES, PEAK)).isEqualTo(solvePlans(HOMES, PEAK));
  }

  @Test
  void comfortPhaseLowersTheLocalCost() {
    long[] without =
        solvePlans(HOMES, new SearchSettings(PEAK.objective(), PEAK.maxIterations(), false));
    long[] with = solvePlans(HOMES, PEAK);
    assertThat(Aggregate.getLocalCost(with)).isLessThan(Aggregate.getLocalCost(without));
    assertThat(Aggregate.getMovedCount(with)).isLessThan(Aggregate.getMovedCount(without));
  }

  @Test
  void handlesNegativeTotalsSinglePlanHomesAndLargeSites() {
    List<PlanSet> plans = new ArrayList<>(HOMES);
    plans.add(createPlanSet(createPulse(96, 0, 96, -50_000_000)));
    plans.add(
        createPlanSet(createPulse(96, 70, 80, 2_000_000), createPulse(96, 46, 56, 2_000_000)));
    SearchModel model = createModel(plans, plans.size(), PEAK);
    double defaultPeak = getPeak(model);
    model.runUntilConverged();
    double bound = computeBound(plans);
    assertThat(getPeak(model)).isNegative().isLessThan(bound + 0.005 * (defaultPeak - bound));
  }

  @Test
  void approachesTheBoundWithFewDistinctPlanSets() {
    int copyCount = 1000;
    List<PlanSet> distinct = HOMES.subList(120, 160);
    List<PlanSet> plans =
        Collections.nCopies(copyCount, distinct).stream().flatMap(List::stream).toList();
    SearchModel model =
        new SearchModel(plans, plans.size(), PEAK, TreeSettings.create(12, 512, 32, 1));

    double defaultPeak = getPeak(model);
    model.runUntilConverged();
    double bound = copyCount * computeBound(distinct);
    assertThat(getPeak(model)).isLessThan(bound + 0.0015 * (defaultPeak - bound));
  }

  @Test
  void mergesProposalsWhenThereAreManyCohorts() {
    SearchModel model =
        new SearchModel(HOMES, HOMES.size(), PEAK, TreeSettings.create(12, 8, 1, 1));
    model.runUntilConverged();
    assertThat(getPeak(model)).isLessThan(1.004 * BOUND);
  }

  @Property(tries = 20, seed = "1")
  void spreadsIdenticalHomesEvenly(@ForAll long seed, @ForAll boolean isPeak) {
    PlanSet home =
        createPlanSet(
            IntStream.range(0, 4)
                .mapToObj(block -> createPulse(24, 6 * block, 6 * block + 6, 4000))
                .toArray(int[][]::new));
    SearchSettings search = SearchSettings.create(Objective.of(isPeak ? "peak" : "variance"));
    SearchModel model =
        new SearchModel(
            Collections.nCopies(61, home), 61, search, TreeSettings.create(12, 512, 2, seed));
    model.runUntilConverged();
    assertThat(getPeak(model)).isEqualTo(16 * 4000);
  }

  @Property(tries = 300, seed = "1")
  void certificateNeverExceedsTheExhaustiveOptimum(
      @ForAll long seed,
      @ForAll @IntRange(max = 3) int absentCount,
      @ForAll @IntRange(max = 9) int digitCount) {
    Random random = new Random(seed);
    int maxWatts = (int) Math.pow(10, digitCount);
    int slotCount = 1 + random.nextInt(5);
    List<PlanSet> plans =
        Stream.generate(
                () ->
                    createPlanSet(
                        Stream.generate(
                                () -> random.ints(slotCount, -maxWatts, maxWatts + 1).toArray())
                            .limit(1 + random.nextInt(4))
                            .toArray(int[][]::new)))
            .limit(7)
            .toList();
    SearchModel model =
        new SearchModel(
            plans, plans.size(), PEAK, TreeSettings.create(2, 1 + random.nextInt(3), 1, seed));
    model.setAbsentAgents(agent -> agent < absentCount);
    long optimum = findOptimalPeak(plans, absentCount, 0, new long[Aggregate.getWidth(slotCount)]);

    while (!model.getLoop().isStopped()) {
      model.runIteration();
      model
          .getLoop()
          .getCertificate()
          .ifPresent(proof -> assertThat(proof.lowerBoundWatts()).isLessThanOrEqualTo(optimum));
    }

    assertThat(model.getLoop().getCertificate().orElseThrow().coveredAgentCount())
        .isEqualTo(plans.size() - absentCount);
  }

  private static long findOptimalPeak(
      List<PlanSet> plans, int fixedCount, int agent, long[] total) {
    if (agent == plans.size()) {
      return Aggregate.getPeakWatts(total);
    }
    long best = Long.MAX_VALUE;
    for (int plan = 0; plan < (agent < fixedCount ? 1 : plans.get(agent).getPlanCount()); plan++) {
      plans.get(agent).addTo(total, plan, 1);
      best = Math.min(best, findOptimalPeak(plans, fixedCount, agent + 1, total));
      plans.get(agent).addTo(total, plan, -1);
    }
    return best;
  }

  /** Uses the ratio of min_movers to cohort_size, and about the cohort count, of 40,000 homes. */
  private static SearchModel createModel(
      List<PlanSet> plans, int joinedCount, SearchSettings search) {
    return new SearchModel(plans, joinedCount, search, TreeSettings.create(12, 64, 4, 1));
  }

  private static long[] solvePlans(List<PlanSet> plans, SearchSettings search) {
    SearchModel model = createModel(plans, plans.size(), search);
    model.runUntilConverged();
    return model.getCommittedTotal();
  }

  private static double getPeak(SearchModel model) {
    return (double) Aggregate.getPeakWatts(model.getCommittedTotal());
  }

  private static double computeBound(List<PlanSet> plans) {
    return PeakBound.computeBound(plans.stream().map(Workload::listWatts).toList());
  }

  private static PlanSet createPlanSet(int[]... watts) {
    return new PlanSet(watts, new long[watts.length], 0);
  }

  private static int[] createPulse(int slotCount, int startSlot, int endSlot, int watts) {
    int[] pulse = new int[slotCount];
    Arrays.fill(pulse, startSlot, endSlot, watts);
    return pulse;
  }
}
