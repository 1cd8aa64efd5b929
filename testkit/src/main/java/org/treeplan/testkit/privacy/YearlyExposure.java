package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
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

  YearlyExposure(long seed, List<PlanSet> plans) {
    this.plans = plans;
    field = new SimulatedField(seed, plans);
    random = new Random(seed);
  }

  Map<String, Number> computeFigures() {
    Simulation simulation = field.getCluster().getSimulation();
    HolderSets holders = new HolderSets(simulation.getShape());
    JoinSums joins = new JoinSums(field.getCluster());
    simulation.addObserver(holders);
    simulation.addObserver(joins);
    field.execute();

    Map<String, Number> figures = new LinkedHashMap<>();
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
    }
    return figures;
  }

  /** A first sum is the constant sum of all homes less the absent ones. Its cover is ignored. */
  private float regressPunctualHomes(List<JoinSum> sums) {
    return regressProfiles(
        IntStream.range(0, plans.size()),
        sums.stream().map(sum -> new DailySum(listAbsentHomes(sum), 0)).toList(),
        List.of());
  }

  private float regressLatecomers(List<JoinSum> sums, int[] latecomers) {
    return regressProfiles(
        Arrays.stream(latecomers),
        sums.stream()
            .filter(sum -> sum.joiners().length > 0)
            .map(
                sum ->
                    new DailySum(
                        Arrays.stream(sum.joiners())
                            .map(agent -> Arrays.binarySearch(latecomers, agent))
                            .toArray(),
                        sum.cover().size()))
            .toList(),
        sums.stream().flatMap(sum -> sum.cover().stream()).toList());
  }

  private int[] listAbsentHomes(JoinSum sum) {
    BitSet absent = new BitSet();
    absent.set(0, plans.size());
    Arrays.stream(sum.joiners()).forEach(absent::clear);
    return absent.stream().toArray();
  }

  /** Estimates what is not public: each default plan less the home's standard profile. */
  private float regressProfiles(IntStream agents, List<DailySum> sums, List<long[]> cover) {
    RunTruth run = field.getCluster().getLatestRun();
    List<long[]> profiles =
        agents
            .mapToObj(
                agent ->
                    ReplyTruth.subtractWatts(
                        plans.get(agent).getWatts(plans.get(agent).getDefaultIndex()),
                        run.resolveToken(agent, Token.STANDARD_PROFILE).watts()))
            .toList();
    return (float) ProfileRegression.computeRSquared(profiles, sums, cover, DAY_COUNT, random);
  }
}
