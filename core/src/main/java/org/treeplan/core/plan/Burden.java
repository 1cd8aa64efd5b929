package org.treeplan.core.plan;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** How much an agent's selections have inconvenienced it. Never leaves the agent's host. */
public final class Burden {
  /** The recent burden is the mean over this many days before the delivery day. */
  public static final int RECENT_DAY_COUNT = 7;

  private Burden() {}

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
