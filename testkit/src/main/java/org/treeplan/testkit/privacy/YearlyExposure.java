package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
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
    HolderSets holders = new HolderSets(simulation);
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
        regressProfiles(
            IntStream.range(0, plans.size()), List.of(new DailySum(latecomers, List.of()))));
    figures.put("latecomers", latecomers.length);
    for (boolean varies : new boolean[] {false, true}) {
      List<DailySum> sums =
          IntStream.range(1, rounds.size())
              .mapToObj(
                  number ->
                      findUpdate(rounds.get(number - 1), rounds.get(number), latecomers, varies))
              .filter(sum -> sum.members().length > 0)
              .toList();
      figures.put("updates", sums.size());
      if (!sums.isEmpty()) {
        figures.put(
            (varies ? "varying" : "constant") + "_latecomer_r_squared",
            regressProfiles(Arrays.stream(latecomers), sums));
      }
    }
    return figures;
  }

  /**
   * Returns the update of {@code latecomers} that {@code after} adds. This takes its sum as known,
   * although the round also has moves. A latecomer that {@code varies} differs from day to day as
   * much as homes differ.
   */
  private DailySum findUpdate(
      RunTruth.CommittedRound before,
      RunTruth.CommittedRound after,
      int[] latecomers,
      boolean varies) {
    IntPredicate isAdded =
        agent -> before.planIndexes()[agent] < 0 && after.planIndexes()[agent] >= 0;
    return new DailySum(
        IntStream.range(0, latecomers.length)
            .filter(rank -> isAdded.test(latecomers[rank]))
            .toArray(),
        varies ? List.of(listProfiles(Arrays.stream(latecomers).filter(isAdded))) : List.of());
  }

  /** Returns what is not public: each default plan less the home's standard profile. */
  private List<long[]> listProfiles(IntStream agents) {
    RunTruth run = field.getCluster().getLatestRun();
    return agents
        .mapToObj(
            agent ->
                ReplyTruth.subtractWatts(
                    plans.get(agent).getWatts(plans.get(agent).getDefaultIndex()),
                    run.resolveToken(agent, Token.STANDARD_PROFILE).getWatts()))
        .toList();
  }

  private float regressProfiles(IntStream agents, List<DailySum> sums) {
    return (float) ProfileRegression.computeRSquared(listProfiles(agents), sums, DAY_COUNT, random);
  }
}
