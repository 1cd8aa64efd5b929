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
 * has used form a path, which the search follows from each match. It tries no pair twice, and none
 * for a digest whose {@link PlanHints hint} holds.
 */
final class PlanSearch {
  /**
   * A home that keeps waiting adds one plan set and one splice per run, so diagonals come first.
   */
  private static final int SIDE_STEP = 4;

  /** A search of fewer plan sets is too quick to be worth a hint. */
  private static final int MIN_HINTED_VERSION_COUNT = 3;

  /** No result depends on them, so the agents of a process share one bounded table. */
  private static final PlanHints HINTS = new PlanHints();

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
    for (long digest : digests) {
      HINTS
          .findLocation(digest)
          .filter(hint -> hint.versionRank() < versions.size() && hint.groupRank() < groupCount)
          .flatMap(
              hint -> {
                PlanSet plans = versions.get(versions.size() - 1 - hint.versionRank());
                return listSplices.apply(plans, groupCount - 1 - hint.groupRank()).stream()
                    .filter(splice -> hint.planIndex() < plans.getPlanCount())
                    .map(splice -> splice.createPlan(slots, plans, hint.planIndex()))
                    .filter(plan -> key.computeDigest(plan) == digest)
                    .findAny();
              })
          .ifPresent(plan -> found.put(digest, plan));
    }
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
          if (digests.contains(digest)
              && found.put(digest, plan) == null
              && versions.size() >= MIN_HINTED_VERSION_COUNT) {
            HINTS.putLocation(
                digest,
                new PlanHints.Location(
                    versions.size() - 1 - pair.versionIndex(),
                    groupCount - 1 - pair.groupIndex(),
                    index));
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
