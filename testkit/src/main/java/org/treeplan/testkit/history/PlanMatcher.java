package org.treeplan.testkit.history;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.testkit.history.Operation.CountedLoad;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.PlanCatalog.Plan;

/**
 * Finds the plan of an agent's files that explains its counted load. It ignores the frozen slots of
 * an amendment, which {@link AmendmentChecker} compares with its base.
 *
 * @param hasPrices whether a short plan repeats its default plan's morning instead of its own
 */
record PlanMatcher(RunState run, boolean hasPrices, int[] daySlots) {
  /** Plan {@code index} of one of the agent's plan sets. */
  record Match(int index, long localCost, CountedLoad load) {}

  /** Finds a version whose plan {@code index} equals {@code watts}. */
  Optional<Match> findPlan(List<List<Plan>> versions, int index, long[] watts) {
    return versions.stream()
        .filter(plans -> index >= 0 && index < plans.size())
        .filter(plans -> isEqual(watts, extendPlan(plans, index)))
        .map(
            plans ->
                new Match(
                    index,
                    plans.get(index).localCost(),
                    plans.equals(versions.get(versions.size() - 1))
                        ? CountedLoad.LATEST_PLAN
                        : CountedLoad.EARLIER_PLAN))
        .findFirst();
  }

  /**
   * Finds a version whose plan {@code index} differs from its default plan like {@code watts} from
   * an anchor: {@code profileWatts}, or the default plan of another version.
   */
  Optional<Match> findShift(
      List<List<Plan>> versions, int index, Optional<long[]> profileWatts, long[] watts) {
    for (List<Plan> plans : versions) {
      if (index < 0 || index >= plans.size()) {
        continue;
      }
      long[] selected = extendPlan(plans, index);
      long[] defaultWatts = extendPlan(plans, 0);
      long[] anchor =
          IntStream.range(0, watts.length)
              .mapToLong(slot -> watts[slot] - selected[slot] + defaultWatts[slot])
              .toArray();
      long shiftCost = plans.get(index).localCost() - plans.get(0).localCost();
      if (profileWatts.filter(profile -> isEqual(anchor, profile)).isPresent()) {
        return Optional.of(new Match(index, shiftCost, CountedLoad.SHIFTED_PROFILE));
      }
      Optional<Match> other =
          findPlan(versions.stream().filter(version -> !version.equals(plans)).toList(), 0, anchor);
      if (other.isPresent()) {
        return Optional.of(
            new Match(index, other.get().localCost() + shiftCost, CountedLoad.SHIFTED_PLAN));
      }
    }
    return Optional.empty();
  }

  private long[] extendPlan(List<Plan> plans, int index) {
    int[] own = plans.get(index).watts();
    int[] morning = plans.get(hasPrices ? 0 : index).watts();
    return IntStream.range(0, daySlots.length)
        .mapToLong(slot -> slot < own.length ? own[slot] : morning[daySlots[slot]])
        .toArray();
  }

  private boolean isEqual(long[] watts, long[] expected) {
    return watts.length >= run.slotCount()
        && IntStream.range(run.amends() == null ? 0 : run.frozenSlotCount(), watts.length)
            .allMatch(slot -> watts[slot] == expected[slot]);
  }
}
