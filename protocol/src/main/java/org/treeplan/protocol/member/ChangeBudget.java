package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.privacy.UpdateSelection;

/**
 * Limits how often a home repeats its changes in one part of a date's plans.
 *
 * <p>A split or a coin hides a change that is not novel in any one combination of totals. But each
 * such total is another equation in the same unknowns, and as many equations as unknowns give every
 * home. So a home's changes must fit into 1 + k/2 linearly independent sets: a home with two plans
 * may alternate k/2 times. Any n totals need n * k changes, which then have about 2n unknowns, and
 * a combination of those totals cancels only half of them (journal/2321-change-budget.md).
 */
final class ChangeBudget {
  private final int setCount;
  private final List<Subspace> sets = new ArrayList<>();

  ChangeBudget(int minMovers) {
    setCount = 1 + minMovers / 2;
  }

  /**
   * Returns whether a date whose history is incomplete may have another total after {@code
   * totalCount}. Any of them may have been a repetition, and a split has twice this many homes.
   */
  static boolean permitsTotal(int minMovers, int totalCount) {
    return totalCount < Math.max(minMovers, UpdateSelection.MIN_SPLIT_SIZE);
  }

  /** Returns whether {@code changeCount} changes fit, whatever they are. */
  boolean fitsAny(int changeCount) {
    return changeCount <= setCount;
  }

  /** Puts {@code change} into the first set that it is independent of; false if there is none. */
  boolean addChange(double[] change) {
    double norm = Subspace.computeNorm(change);
    if (norm == 0) {
      return true;
    }
    double minDistance = Math.min(PlanParts.MIN_RESIDUAL_WATTS, norm / 2);
    for (int index = 0; index < setCount; index++) {
      if (index == sets.size()) {
        sets.add(new Subspace());
      }
      if (sets.get(index).addVector(change, minDistance)) {
        return true;
      }
    }
    return false;
  }
}
