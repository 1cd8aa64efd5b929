package org.treeplan.core.plan;

/**
 * One slot's metered load against its baseline and its plan, in the terms of a UFTP settlement.
 * Flexibility is negative if it lowers the load.
 */
public record Flexibility(long baselineWatts, long plannedWatts, long actualWatts) {
  public long getOrderedWatts() {
    return plannedWatts - baselineWatts;
  }

  /** Returns the change from the baseline, as far as it lies between 0 and the ordered change. */
  public long getDeliveredWatts() {
    long orderedWatts = getOrderedWatts();
    return Math.max(
        Math.min(0, orderedWatts),
        Math.min(Math.max(0, orderedWatts), actualWatts - baselineWatts));
  }

  /** Returns by how much the load has missed the plan on the side of the baseline. */
  public long getDeficiencyWatts() {
    return Math.max(0, Long.signum(getOrderedWatts()) * (plannedWatts - actualWatts));
  }
}
