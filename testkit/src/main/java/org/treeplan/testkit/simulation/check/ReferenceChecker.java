package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

/** Checks the references of one agent against the {@code versions} that it has submitted. */
record ReferenceChecker(RunRequest request, List<PlanSet> versions) {
  /**
   * Returns whether {@code watts} is the default plan of {@code plans}, minus at most one change
   * for each other version, in all unfrozen slots of the horizon.
   */
  boolean isReference(int[] watts, PlanSet plans) {
    PlanSet named = RoundChecker.fitToHorizon(plans, watts, request);
    List<PlanSet> others =
        versions.stream()
            .filter(version -> !version.hasSameContent(plans))
            .map(version -> RoundChecker.fitToHorizon(version, request))
            .toList();
    List<PlanSet> all = Stream.concat(Stream.of(named), others.stream()).toList();
    return addsUpTo(watts, getDefaultWatts(named), others, all);
  }

  private boolean addsUpTo(
      int[] watts, int[] expectedWatts, List<PlanSet> others, List<PlanSet> all) {
    if (areEqual(watts, expectedWatts)) {
      return true;
    } else if (others.isEmpty()) {
      return false;
    }
    PlanSet other = others.get(0);
    return Stream.concat(
            streamPlans(other),
            all.stream()
                .filter(revised -> !revised.equals(other) && keepsLoad(revised, other, all))
                .map(ReferenceChecker::getDefaultWatts))
        .map(plan -> addChange(watts, plan, other))
        .anyMatch(sum -> addsUpTo(sum, expectedWatts, others.subList(1, others.size()), all));
  }

  /**
   * Returns whether {@code revised} offers the default plan of {@code anchor} plus a shift of
   * another version. It can then keep that reference, whatever its own default plan is.
   */
  private boolean keepsLoad(PlanSet revised, PlanSet anchor, List<PlanSet> all) {
    return all.stream()
        .filter(counted -> !counted.equals(revised))
        .anyMatch(
            counted ->
                IntStream.range(0, Math.min(counted.getPlanCount(), revised.getPlanCount()))
                    .anyMatch(
                        index ->
                            counted.getLocalCost(index) == revised.getLocalCost(index)
                                && areEqual(
                                    addChange(
                                        getDefaultWatts(anchor), counted.getWatts(index), counted),
                                    revised.getWatts(index))));
  }

  private boolean areEqual(int[] first, int[] second) {
    int start = request.getFrozenSlotCount();
    return Arrays.equals(first, start, first.length, second, start, first.length);
  }

  /** Returns {@code watts} plus {@code plan}, minus the default plan of {@code plans}. */
  private static int[] addChange(int[] watts, int[] plan, PlanSet plans) {
    int[] defaultWatts = getDefaultWatts(plans);
    return IntStream.range(0, watts.length)
        .map(slot -> watts[slot] + plan[slot] - defaultWatts[slot])
        .toArray();
  }

  private static Stream<int[]> streamPlans(PlanSet plans) {
    return IntStream.range(0, plans.getPlanCount()).mapToObj(plans::getWatts);
  }

  private static int[] getDefaultWatts(PlanSet plans) {
    return plans.getWatts(plans.getDefaultIndex());
  }
}
