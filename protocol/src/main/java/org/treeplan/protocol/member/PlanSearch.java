package org.treeplan.protocol.member;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiFunction;
import org.treeplan.core.plan.PlanSet;

/**
 * Finds the plans of many digests in one pass over the pairs of a plan set and a group of splices.
 * A day of amendments has 10,000 pairs. Both lists are in order of time, so the pairs that a home
 * has used form a path, which the search follows from each match. It tries no pair twice.
 */
final class PlanSearch {
  /**
   * A home that keeps waiting adds one plan set and one splice per run, so diagonals come first.
   */
  private static final int SIDE_STEP = 4;

  /** {@code distance} is the length of the steps from the nearest match. */
  private record Pair(int versionIndex, int groupIndex, int distance) {}

  private PlanSearch() {}

  /**
   * Returns the plans of those {@code digests} that it finds.
   *
   * @param listSplices returns the splices of a plan set in a group below {@code groupCount}
   */
  static Map<Long, CountedPlan> findPlans(
      Set<Long> digests,
      TokenKey key,
      RunSlots slots,
      List<PlanSet> versions,
      int groupCount,
      BiFunction<PlanSet, Integer, List<Splice>> listSplices) {
    Map<Long, CountedPlan> found = new HashMap<>();
    BitSet tried = new BitSet();
    PriorityQueue<Pair> pending = new PriorityQueue<>(Comparator.comparingInt(Pair::distance));
    pending.add(new Pair(0, 0, 0));
    while (found.size() < digests.size() && !pending.isEmpty()) {
      Pair pair = pending.remove();
      int number = pair.versionIndex() * groupCount + pair.groupIndex();
      if (pair.versionIndex() >= versions.size()
          || pair.groupIndex() >= groupCount
          || tried.get(number)) {
        continue;
      }
      tried.set(number);
      int foundCount = found.size();
      PlanSet plans = versions.get(pair.versionIndex());
      for (Splice splice : listSplices.apply(plans, pair.groupIndex())) {
        for (int index = 0; index < plans.getPlanCount(); index++) {
          CountedPlan plan = splice.createPlan(slots, plans, index);
          long digest = key.computeDigest(plan);
          if (digests.contains(digest)) {
            found.put(digest, plan);
          }
        }
      }
      int distance = found.size() > foundCount ? 0 : pair.distance();
      pending.add(new Pair(pair.versionIndex() + 1, pair.groupIndex() + 1, distance + 1));
      pending.add(new Pair(pair.versionIndex() + 1, pair.groupIndex(), distance + SIDE_STEP));
      pending.add(new Pair(pair.versionIndex(), pair.groupIndex() + 1, distance + SIDE_STEP));
    }
    return found;
  }
}
