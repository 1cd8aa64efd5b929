package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.field.SimulatedField;
import org.treeplan.testkit.privacy.JoinSums.JoinSum;
import org.treeplan.testkit.privacy.ProfileRegression.DailySum;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.RunTruth;

/** Extrapolates a year's exposure from one simulated run under field conditions. */
final class YearlyExposure {
  private static final int DAY_COUNT = 365;

  private final List<PlanSet> plans;
  private final SimulatedField field;
  private final Random random;

  YearlyExposure(long seed, List<PlanSet> plans, TreeSettings tree) {
    this.plans = plans;
    field = new SimulatedField(seed, plans, tree);
    random = new Random(seed);
  }

  Map<String, Number> computeFigures() {
    Simulation simulation = field.getCluster().getSimulation();
    HolderSets holders = new HolderSets(simulation.getShape());
    JoinSums joins = new JoinSums(field.getCluster());
    simulation.addObserver(holders);
    simulation.addObserver(joins);
    Map<String, Number> figures = new LinkedHashMap<>(field.execute());

    figures.put("mean_holder_sets", (float) holders.summarizeSetCounts().getAverage());
    figures.put("max_holder_sets", holders.summarizeSetCounts().getMax());
    for (int percent : new int[] {0, 1, 5}) {
      figures.put(
          "exposed_percent_with_" + percent + "_percent",
          (float) (100 * holders.computeExposedShare(percent / 100.0, DAY_COUNT)));
    }
    List<JoinSum> late = joins.getSums().stream().filter(JoinSum::isLate).toList();
    figures.put(
        "punctual_r_squared",
        regressPunctualHomes(joins.getSums().stream().filter(sum -> !sum.isLate()).toList()));
    int[] latecomers =
        late.stream()
            .flatMapToInt(sum -> Arrays.stream(sum.joiners()))
            .distinct()
            .sorted()
            .toArray();
    figures.put("latecomers", latecomers.length);
    figures.put("late_sums", late.size());
    if (latecomers.length > 0) {
      figures.put(
          "sums_per_latecomer",
          late.stream().mapToInt(sum -> sum.joiners().length).sum() / (float) latecomers.length);
      figures.put("latecomer_r_squared", regressLatecomers(late, latecomers));
      figures.put("latecomer_r_squared_from_rounds", regressOnRounds(latecomers));
    }
    return figures;
  }

  /** A first sum is the constant sum of all homes less the absent ones. Its cover is ignored. */
  private float regressPunctualHomes(List<JoinSum> sums) {
    return regressProfiles(
        IntStream.range(0, plans.size()),
        List.of(),
        sums.stream().map(sum -> new DailySum(listAbsentHomes(sum), 0, 0)).toList(),
        List.of());
  }

  private float regressLatecomers(List<JoinSum> sums, int[] latecomers) {
    CoverOffsets offsets = new CoverOffsets(field.getCluster(), plans, sums);
    return regressProfiles(
        Arrays.stream(latecomers),
        offsets.computeOffsets(latecomers),
        sums.stream()
            .filter(sum -> sum.joiners().length > 0)
            .map(
                sum ->
                    new DailySum(
                        Arrays.stream(sum.joiners())
                            .map(agent -> Arrays.binarySearch(latecomers, agent))
                            .toArray(),
                        sum.cover().size(),
                        offsets.countTiers(sum)))
            .toList(),
        sums.stream().flatMap(sum -> sum.cover().stream()).toList());
  }

  /**
   * Uses the differences of the rounds that admit joins. All other changes count as independent.
   */
  private float regressOnRounds(int[] latecomers) {
    List<RunTruth.CommittedRound> rounds = field.getCluster().getLatestRun().getRounds();
    List<DailySum> sums = new ArrayList<>();
    List<long[]> cover = new ArrayList<>();
    for (int number = 1; number < rounds.size(); number++) {
      RunTruth.CommittedRound before = rounds.get(number - 1);
      RunTruth.CommittedRound after = rounds.get(number);
      int[] members =
          IntStream.range(0, latecomers.length)
              .filter(
                  rank ->
                      before.planIndexes()[latecomers[rank]] < 0
                          && after.planIndexes()[latecomers[rank]] >= 0)
              .toArray();
      if (members.length > 0) {
        List<long[]> changes =
            IntStream.range(0, plans.size())
                .filter(
                    agent ->
                        before.planIndexes()[agent] >= 0
                            && !Arrays.equals(before.watts()[agent], after.watts()[agent]))
                .mapToObj(
                    agent -> ReplyTruth.subtractWatts(after.watts()[agent], before.watts()[agent]))
                .toList();
        sums.add(new DailySum(members, changes.size(), 0));
        cover.addAll(changes);
      }
    }
    return regressProfiles(Arrays.stream(latecomers), List.of(), sums, cover);
  }

  private int[] listAbsentHomes(JoinSum sum) {
    BitSet absent = new BitSet();
    absent.set(0, plans.size());
    Arrays.stream(sum.joiners()).forEach(absent::clear);
    return absent.stream().toArray();
  }

  /** Estimates what is not public: each default plan less the home's standard profile. */
  private float regressProfiles(
      IntStream agents, List<List<long[]>> offsets, List<DailySum> sums, List<long[]> cover) {
    RunTruth run = field.getCluster().getLatestRun();
    List<long[]> profiles =
        agents
            .mapToObj(
                agent ->
                    ReplyTruth.subtractWatts(
                        plans.get(agent).getWatts(plans.get(agent).getDefaultIndex()),
                        run.resolveToken(agent, Token.STANDARD_PROFILE).watts()))
            .toList();
    return (float)
        ProfileRegression.computeRSquared(profiles, offsets, sums, cover, DAY_COUNT, random);
  }
}
