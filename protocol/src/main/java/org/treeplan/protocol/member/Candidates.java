package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;

/**
 * Chooses among the plans of a set that agree with what a home does in the frozen slots. Arguments
 * and results are indexes into the whole set. Not thread-safe.
 *
 * <p>A home that has left its inherited load returns to it only if the signal's rule permits that.
 */
final class Candidates {
  /** The plans at the ascending {@code indexes}, without the frozen slots. */
  private record Subset(int[] indexes, PlanSet plans, PlanChooser chooser) {
    int getRank(int index) {
      return Arrays.binarySearch(indexes, index);
    }
  }

  private final PlanSet plans;
  private final SearchSettings search;
  private final int[] inheritedWatts;
  private final Subset agreeing;
  private final int inheritedRank;

  /**
   * Selects the plans at the ascending {@code indexes}.
   *
   * @param inheritedWatts the home's load in the amended result, or empty
   */
  Candidates(PlanSet plans, int[] indexes, SearchSettings search, int[] inheritedWatts) {
    this.plans = plans;
    this.search = search;
    this.inheritedWatts = inheritedWatts;
    agreeing = createSubset(indexes);
    inheritedRank =
        IntStream.range(0, indexes.length)
            .filter(rank -> isInherited(indexes[rank]))
            .findFirst()
            .orElse(PlanChooser.NO_PLAN);
  }

  /** The {@code statistics} cover the inherited plan too, so that a bound holds for all plans. */
  int chooseMove(MemberSignal signal, int workingIndex, long seed, long[] statistics) {
    return agreeing
        .indexes()[
        agreeing
            .chooser()
            .choosePlan(signal, agreeing.getRank(workingIndex), inheritedRank, seed, statistics)];
  }

  boolean hasIndex(int index) {
    return agreeing.getRank(index) >= 0;
  }

  /** Returns whether the home would leave its default plan for plan {@code index} at some price. */
  boolean acceptsLocalCost(int index) {
    return !plans.refusesHigherLocalCost()
        || plans.getLocalCost(index) <= plans.getLocalCost(plans.getDefaultIndex());
  }

  boolean isPriced() {
    return search.objective().isPrice();
  }

  IntStream streamIndexes() {
    return Arrays.stream(agreeing.indexes());
  }

  private boolean isInherited(int index) {
    return inheritedWatts.length > 0 && Arrays.equals(plans.getWatts(index), inheritedWatts);
  }

  private Subset createSubset(int[] indexes) {
    PlanSet selected = plans.selectPlans(indexes, search.objective().frozenSlotCount());
    return new Subset(indexes, selected, new PlanChooser(selected, search));
  }
}
