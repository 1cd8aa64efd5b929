package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.UpdateSelection;
import org.treeplan.protocol.run.TreeSettings;

/**
 * Limits how often a home repeats its changes in one part or slot of a date's plans.
 *
 * <p>A split or a coin hides a change that is not novel in any one combination of totals. But each
 * such total is another equation in the same unknowns, and as many equations as unknowns give every
 * home. So a home's changes must fit into 1 + k/2 linearly independent sets: a home with two plans
 * may alternate k/2 times. Any n totals need n * k changes, which then have about 2n unknowns, and
 * a combination of those totals cancels only half of them (journal/2321-change-budget.md).
 */
final class ChangeBudget {
  /** Stands for the standard profile among the values of a slot. */
  private static final int PROFILE_VALUE = Integer.MIN_VALUE;

  private final int setCount;
  private final List<Subspace> sets = new ArrayList<>();

  ChangeBudget(int setCount) {
    this.setCount = setCount;
  }

  /**
   * Returns the number of sets of a home. Each run that a restore has lost, and each seen plan that
   * the home has lost, may have filled one. One set remains, so that new plans are still counted,
   * until the lost runs alone fail {@link #permitsTotal}.
   */
  static int countSets(int minMovers, int lostRunCount, int lostPlanCount) {
    return permitsTotal(minMovers, lostRunCount)
        ? Math.max(1, 1 + minMovers / 2 - lostRunCount - lostPlanCount)
        : 0;
  }

  /**
   * Returns whether another total may follow {@code totalCount} that may all be repetitions. A
   * split has twice as many homes.
   */
  static boolean permitsTotal(int minMovers, int totalCount) {
    return totalCount < Math.max(minMovers, UpdateSelection.MIN_SPLIT_SIZE);
  }

  /**
   * Returns the number, from 1, of the set that the latest change of {@code slot} takes in that
   * slot alone; 0 without one. Each distinct value of the slot is an unknown of its own, whatever
   * the other slots are. So a set is independent if its steps form no cycle among those values.
   */
  static int findSlotSet(List<SeenPlans.Step> steps, int slot) {
    List<Map<Integer, Integer>> forests = new ArrayList<>();
    int number = 0;
    for (SeenPlans.Step step : steps) {
      if (step.changesSlot(slot)) {
        int previous = step.isJoin() ? PROFILE_VALUE : step.previous()[slot];
        number = 0;
        do {
          if (number == forests.size()) {
            forests.add(new HashMap<>());
          }
        } while (!connectValues(forests.get(number++), previous, step.next()[slot]));
      }
    }
    return number;
  }

  /**
   * Returns the {@link Change#minRepeaterCount} of an update that needs {@code slotSetCount} sets
   * of a slot, which is more than the home has. It is the {@code minMovers} under which the home
   * would have them, up to the default: each total is one equation, however many homes it changes
   * (journal/3081-slot-budget-by-sum-size.md).
   */
  static int computeMinRepeaterCount(int minMovers, int slotSetCount) {
    int maxSetCount = countSets(Math.max(minMovers, TreeSettings.DEFAULT_MIN_MOVERS), 0, 0);
    return slotSetCount > maxSetCount ? Change.EXCEEDS_BUDGET : 2 * (slotSetCount - 1);
  }

  /** Joins the trees of two values in a disjoint-set forest; false if they are in one tree. */
  private static boolean connectValues(Map<Integer, Integer> parents, int previous, int next) {
    int previousRoot = findRoot(parents, previous);
    int nextRoot = findRoot(parents, next);
    if (previousRoot != nextRoot) {
      parents.put(nextRoot, previousRoot);
    }
    return previousRoot != nextRoot;
  }

  private static int findRoot(Map<Integer, Integer> parents, int value) {
    int root = value;
    for (Integer parent = parents.get(root); parent != null; parent = parents.get(root)) {
      root = parent;
    }
    return root;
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
