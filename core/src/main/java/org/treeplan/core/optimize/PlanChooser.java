package org.treeplan.core.optimize;

import org.treeplan.core.plan.PlanSet;

/** A member's choice among its own plans. Thread-safe. */
public final class PlanChooser {
  /** The only statistic is the member's regret at the bound weights: see {@link Certifier}. */
  public static final int STATISTIC_COUNT = 1;

  private final MemberChooser chooser;

  public PlanChooser(PlanSet plans, SearchSettings settings) {
    chooser = SearchStrategy.create(settings).createChooser().bindPlans(plans);
  }

  /** Returns the index of the plan to propose, and overwrites the start of {@code statistics}. */
  public int choosePlan(
      MemberSignal signal, int workingIndex, long privateRandomSeed, long[] statistics) {
    return chooser.choosePlan(signal, workingIndex, privateRandomSeed, statistics);
  }
}
