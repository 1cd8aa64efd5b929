package org.treeplan.core.optimize;

import org.treeplan.core.plan.PlanSet;

/** A member's choice among its own plans. Thread-safe. */
public final class PlanChooser {
  /**
   * The first statistic is the member's regret: the most by which it can lower its weighted load.
   */
  public static final int STATISTIC_COUNT = 1;

  /** A regret is reported in this unit, rounded up. */
  public static final int REGRET_UNIT = 1 << 10;

  public static final int NO_PLAN = -1;

  private final MemberChooser chooser;

  /** {@code privateNoiseSeed} draws the noise of a {@link LogitRule}, which lasts for the run. */
  public PlanChooser(PlanSet plans, SearchSettings settings, long privateNoiseSeed) {
    chooser =
        settings.isClassic()
            ? ClassicChooser.create(plans, settings.objective())
            : new PriceChooser(
                plans, settings.objective().weights(), new GumbelNoise(privateNoiseSeed));
  }

  /** Converts a weighted load to {@link #REGRET_UNIT}, rounding up. */
  public static long toRegretUnits(long weightedLoad) {
    return -Math.floorDiv(-weightedLoad, REGRET_UNIT);
  }

  /**
   * Returns the index of the plan to propose, and overwrites the start of {@code statistics}.
   *
   * @param inheritedIndex the plan in the result that an amendment starts from, or {@link #NO_PLAN}
   */
  public int choosePlan(
      MemberSignal signal,
      int workingIndex,
      int inheritedIndex,
      long privateRandomSeed,
      long[] statistics) {
    return chooser.choosePlan(signal, workingIndex, inheritedIndex, privateRandomSeed, statistics);
  }
}
