package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.field.SimulatedField;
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
    simulation.addObserver(holders);
    Map<String, Number> figures = new LinkedHashMap<>(field.execute());
    figures.put("mean_holder_sets", (float) holders.summarizeSetCounts().getAverage());
    figures.put("max_holder_sets", holders.summarizeSetCounts().getMax());
    for (int percent : new int[] {0, 1, 5}) {
      figures.put(
          "exposed_percent_with_" + percent + "_percent",
          (float) (100 * holders.computeExposedShare(percent / 100.0, DAY_COUNT)));
    }
    List<RunTruth.CommittedRound> rounds = field.getCluster().getLatestRun().getRounds();
    int[] latecomers =
        IntStream.range(0, plans.size())
            .filter(agent -> rounds.get(0).planIndexes()[agent] < 0)
            .toArray();
    // Round 0 is the constant sum of all homes less the absent ones.
    figures.put(
        "punctual_r_squared",
        regressProfiles(listProfiles(IntStream.range(0, plans.size())), List.of(latecomers), 0));
    figures.put("latecomers", latecomers.length);
    List<int[]> batches = listBatches(rounds, latecomers);
    figures.put("batches", batches.size());
    if (!batches.isEmpty()) {
      List<long[]> profiles = listProfiles(Arrays.stream(latecomers));
      figures.put("constant_latecomer_r_squared", regressProfiles(profiles, batches, 0));
      figures.put("varying_latecomer_r_squared", regressProfiles(profiles, batches, 1));
    }
    return figures;
  }

  /** Returns, as indexes into {@code latecomers}, those that each round counts first. */
  private static List<int[]> listBatches(List<RunTruth.CommittedRound> rounds, int[] latecomers) {
    List<int[]> batches = new ArrayList<>();
    for (int number = 1; number < rounds.size(); number++) {
      short[] before = rounds.get(number - 1).planIndexes();
      short[] after = rounds.get(number).planIndexes();
      batches.add(
          IntStream.range(0, latecomers.length)
              .filter(rank -> before[latecomers[rank]] < 0 && after[latecomers[rank]] >= 0)
              .toArray());
    }
    batches.removeIf(batch -> batch.length == 0);
    return batches;
  }

  /** Returns what is not public: each default plan less the home's standard profile. */
  private List<long[]> listProfiles(IntStream agents) {
    RunTruth run = field.getCluster().getLatestRun();
    return agents
        .mapToObj(
            agent ->
                ReplyTruth.subtractWatts(
                    plans.get(agent).getWatts(plans.get(agent).getDefaultIndex()),
                    run.resolveToken(agent, Token.STANDARD_PROFILE).watts()))
        .toList();
  }

  /**
   * Regresses on the exact sums of {@code batches}. A home's daily variance is {@code
   * varianceRatio} times the variance between homes.
   */
  private float regressProfiles(List<long[]> profiles, List<int[]> batches, int varianceRatio) {
    List<DailySum> sums =
        batches.stream().map(batch -> new DailySum(batch, varianceRatio * batch.length)).toList();
    return (float) ProfileRegression.computeRSquared(profiles, sums, profiles, DAY_COUNT, random);
  }
}
