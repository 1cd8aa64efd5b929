package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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

  /** Two hours: the slots on each side of a slot in which another start time or duration shows. */
  private static final int WINDOW_RADIUS_SLOTS = 8;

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
   * Returns whether {@code steps} repeat one change vector more than {@code setCount} times in or
   * around the {@code changedSlots}, as a toggled load does and a new start time does not. The
   * repeaters of a sum may all have other slots, so they cannot hide such a load
   * (journal/3160-repeaters-of-other-slots.md).
   *
   * <p>Other revisions make the vectors independent. So the test is made without the slots that
   * have used at most half of their sets, and again without those far from a slot that exceeds
   * them.
   */
  static boolean hasToggledLoad(List<SeenPlans.Step> steps, int[] changedSlots, int setCount) {
    int slotCount = steps.get(steps.size() - 1).next().length;
    IntStream repeatedSlots =
        Arrays.stream(changedSlots).filter(slot -> findSlotSet(steps, slot) > setCount / 2);
    return !fitsBudget(steps, repeatedSlots.toArray(), setCount)
        || Arrays.stream(changedSlots)
            .filter(slot -> findSlotSet(steps, slot) > setCount)
            .anyMatch(slot -> !fitsBudget(steps, listWindowSlots(slot, slotCount), setCount));
  }

  private static int[] listWindowSlots(int slot, int slotCount) {
    return IntStream.range(
            Math.max(0, slot - WINDOW_RADIUS_SLOTS),
            Math.min(slotCount, slot + WINDOW_RADIUS_SLOTS + 1))
        .toArray();
  }

  /** Returns whether {@code steps}, restricted to {@code slots}, fit into {@code setCount} sets. */
  private static boolean fitsBudget(List<SeenPlans.Step> steps, int[] slots, int setCount) {
    ChangeBudget budget = new ChangeBudget(setCount);
    for (SeenPlans.Step step : steps) {
      double[] change =
          Arrays.stream(slots)
              .mapToDouble(slot -> (double) step.next()[slot] - step.previous()[slot])
              .toArray();
      if (!budget.addChange(change)) {
        return false;
      }
    }
    return true;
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
