package org.treeplan.testkit.history;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.testkit.history.Operation.CountedLoad;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.PlanCatalog.Plan;

/**
 * Finds the plan of an agent's files that explains its counted load. It ignores the frozen slots,
 * which hold what the home was told. {@link AmendmentChecker} compares them with the base.
 *
 * @param hasPrices whether a short plan keeps the morning of an earlier choice as its lookahead
 * @param hasZones whether the run has a grid. A zone with few long plans counts only their day,
 *     although the run has a lookahead
 */
record PlanMatcher(RunState run, boolean hasPrices, boolean hasZones) {
  /** Plan {@code index} of one of the agent's plan sets. */
  record Match(int index, long localCost, CountedLoad load) {}

  /** Finds the newest version whose plan {@code index} equals {@code watts}. */
  Optional<Match> findPlan(List<List<Plan>> versions, int index, long[] watts) {
    return versions.stream()
        .filter(plans -> index >= 0 && index < plans.size())
        .filter(
            plans -> {
              int[] plan = plans.get(index).watts();
              return isCounted(versions, plan, watts)
                  || (hasZones
                      && plan.length > run.slotCount()
                      && isCounted(versions, Arrays.copyOf(plan, run.slotCount()), watts));
            })
        .reduce((older, newer) -> newer)
        .map(
            plans ->
                new Match(
                    index,
                    plans.get(index).localCost(),
                    plans.equals(versions.get(versions.size() - 1))
                        ? CountedLoad.LATEST_PLAN
                        : CountedLoad.EARLIER_PLAN));
  }

  private boolean isCounted(List<List<Plan>> versions, int[] plan, long[] watts) {
    int firstSlot = run.frozenSlotCount();
    return watts.length >= run.slotCount()
        && IntStream.range(firstSlot, Math.min(plan.length, watts.length))
            .allMatch(slot -> watts[slot] == plan[slot])
        && (hasPrices
            ? versions.stream()
                .flatMap(List::stream)
                .anyMatch(
                    other ->
                        repeatsMorning(
                            watts,
                            plan.length,
                            slot -> slot < firstSlot ? watts[slot] : other.watts()[slot]))
            : repeatsMorning(watts, plan.length, slot -> watts[slot]));
  }

  private boolean repeatsMorning(long[] watts, int ownSlotCount, IntToLongFunction morning) {
    return IntStream.range(ownSlotCount, watts.length)
        .allMatch(slot -> watts[slot] == morning.applyAsLong(run.toDaySlot(slot)));
  }
}
