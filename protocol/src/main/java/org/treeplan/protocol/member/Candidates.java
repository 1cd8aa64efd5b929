package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.CoverChooser;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;

/**
 * Chooses among the plans of a set that agree with what a home does in the frozen slots. Arguments
 * and results are indexes into the whole set. Not thread-safe.
 *
 * <p>A home that has left its inherited load never returns to it. The homes that differ between an
 * amendment and its base therefore include all movers of an opened sum.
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
  private @Nullable Subset changed;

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

  Candidates withIndexes(int[] indexes) {
    return new Candidates(plans, indexes, search, inheritedWatts);
  }

  boolean hasIndexes(int[] indexes) {
    return Arrays.equals(indexes, agreeing.indexes());
  }

  /** The {@code statistics} cover the inherited plan too, so that a bound holds for all plans. */
  int chooseMove(MemberSignal signal, int workingIndex, long seed, long[] statistics) {
    return agreeing
        .indexes()[
        agreeing
            .chooser()
            .choosePlan(signal, agreeing.getRank(workingIndex), inheritedRank, seed, statistics)];
  }

  /** Returns the persistent cover for {@code directionSeed}, or else random cover. */
  int chooseCover(
      MemberSignal signal, int workingIndex, double share, long seed, OptionalLong directionSeed) {
    Subset subset = isInherited(workingIndex) ? agreeing : getChangedPlans();
    int rank = subset.getRank(workingIndex);
    int chosenRank =
        directionSeed.isPresent()
            ? CoverChooser.chooseExtremePlan(subset.plans(), rank, directionSeed.getAsLong())
            : CoverChooser.chooseMove(subset.plans(), signal, rank, share, seed);
    return subset.indexes()[chosenRank];
  }

  /**
   * Returns the plan nearest to the inherited load. Without one, returns a random plan with
   * probability {@code share}, and otherwise the default or the first plan.
   */
  int chooseJoin(double share, long seed) {
    return inheritedWatts.length == 0
        ? agreeing.indexes()[CoverChooser.chooseJoin(agreeing.plans(), share, seed)]
        : Arrays.stream(agreeing.indexes())
            .boxed()
            .min(Comparator.comparingLong(this::computeDistanceWatts))
            .orElseThrow();
  }

  private boolean isInherited(int index) {
    return inheritedWatts.length > 0 && Arrays.equals(plans.getWatts(index), inheritedWatts);
  }

  private Subset getChangedPlans() {
    if (changed == null) {
      changed =
          inheritedWatts.length == 0
              ? agreeing
              : createSubset(
                  Arrays.stream(agreeing.indexes()).filter(index -> !isInherited(index)).toArray());
    }
    return changed;
  }

  private Subset createSubset(int[] indexes) {
    PlanSet selected = plans.selectPlans(indexes, search.objective().frozenSlotCount());
    return new Subset(indexes, selected, new PlanChooser(selected, search));
  }

  private long computeDistanceWatts(int index) {
    int[] watts = plans.getWatts(index);
    return IntStream.range(0, watts.length)
        .mapToLong(slot -> Math.abs(watts[slot] - inheritedWatts[slot]))
        .sum();
  }
}
