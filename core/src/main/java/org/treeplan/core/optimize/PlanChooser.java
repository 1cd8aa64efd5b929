package org.treeplan.core.optimize;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/** A member's choice among its own plans. */
public final class PlanChooser {
  public static final int STATISTIC_COUNT = 2;
  static final int SIZE_STATISTIC = 0;
  static final int FLEXIBLE_STATISTIC = 1;

  private final PlanSet plans;
  private final double size;

  public PlanChooser(PlanSet plans) {
    this.plans = plans;
    size =
        Math.sqrt(
            IntStream.range(0, plans.getPlanCount())
                .mapToDouble(plan -> computeSquaredDistance(plan, plans.getDefaultIndex()))
                .max()
                .orElseThrow());
  }

  /** Returns the index of the plan to propose, and overwrites the start of {@code statistics}. */
  public int choosePlan(
      MemberSignal signal, int workingIndex, long privateRandomSeed, long[] statistics) {
    statistics[SIZE_STATISTIC] = Math.round(size);
    statistics[FLEXIBLE_STATISTIC] = size > 0 ? 1 : 0;
    double weight = signal.meanSize() > 0 ? signal.meanSize() / Math.max(size, 1) : 1;
    double damping =
        Math.max(
            1, signal.damping() * weight * new SplittableRandom(privateRandomSeed).nextDouble());
    int[] working = plans.getWatts(workingIndex);
    int bestIndex = workingIndex;
    double bestScore = 0;
    for (int plan = 0; plan < plans.getPlanCount(); plan++) {
      int[] watts = plans.getWatts(plan);
      double score = damping * computeSquaredDistance(plan, workingIndex) / 2;
      for (int slot = 0; slot < watts.length; slot++) {
        score += (double) signal.prices()[slot] * (watts[slot] - working[slot]);
      }
      if (score < bestScore) {
        bestScore = score;
        bestIndex = plan;
      }
    }
    return bestIndex;
  }

  private double computeSquaredDistance(int firstIndex, int secondIndex) {
    int[] first = plans.getWatts(firstIndex);
    int[] second = plans.getWatts(secondIndex);
    double sum = 0;
    for (int slot = 0; slot < first.length; slot++) {
      double difference = first[slot] - second[slot];
      sum += difference * difference;
    }
    return sum;
  }
}
