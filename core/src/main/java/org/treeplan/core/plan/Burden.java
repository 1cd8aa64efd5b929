package org.treeplan.core.plan;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;

/** How much an agent's selections have inconvenienced it. Never leaves the agent's host. */
public final class Burden {
  /** The recent burden is the mean over this many days before the delivery day. */
  public static final int RECENT_DAY_COUNT = 7;

  /** Multiples of the golden ratio's fraction spread evenly, so an agent's rest days do too. */
  private static final double DRAW_STEP = (Math.sqrt(5) - 1) / 2;

  private Burden() {}

  /**
   * Returns true on a share {@code weight * recentBurden} of all days.
   *
   * @param privatePhase the agent's constant from 0 to 1, which keeps agents from resting together
   */
  public static boolean isRestDay(
      double weight, double recentBurden, double privatePhase, long epochDay) {
    double draw = privatePhase + epochDay * DRAW_STEP;
    return draw - Math.floor(draw) < weight * recentBurden;
  }

  /**
   * Returns the plans as a resting agent chooses among them: by their burden before any price. They
   * must not be counted in a total.
   */
  public static PlanSet createRestingPlans(PlanSet plans) {
    return new PlanSet(
        IntStream.range(0, plans.getPlanCount()).mapToObj(plans::getWatts).toArray(int[][]::new),
        IntStream.range(0, plans.getPlanCount())
            .mapToLong(index -> computeBurden(plans, index) > 0 ? Aggregate.LOCAL_COST_SCALE : 0)
            .toArray(),
        plans.getDefaultIndex(),
        Optional.of(1.0));
  }

  /**
   * Returns from 0 for the default plan to 1 for the plan with the highest local cost, so the unit
   * of an agent's costs has no effect. If all costs are equal, every change of power counts as 1.
   */
  public static double computeBurden(PlanSet plans, int planIndex) {
    int defaultIndex = plans.getDefaultIndex();
    LongSummaryStatistics costs =
        IntStream.range(0, plans.getPlanCount()).mapToLong(plans::getLocalCost).summaryStatistics();
    if (costs.getMin() == costs.getMax()) {
      return Arrays.equals(plans.getWatts(planIndex), plans.getWatts(defaultIndex)) ? 0 : 1;
    }
    double extraCost = (double) (plans.getLocalCost(planIndex) - plans.getLocalCost(defaultIndex));
    return extraCost <= 0 ? 0 : extraCost / (costs.getMax() - plans.getLocalCost(defaultIndex));
  }
}
