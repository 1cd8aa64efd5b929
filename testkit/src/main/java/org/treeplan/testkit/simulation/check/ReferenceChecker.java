package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

/** Checks the references of one agent against the {@code versions} that it has submitted. */
record ReferenceChecker(RunRequest request, List<PlanSet> versions) {
  /**
   * Returns whether {@code watts} is the default plan of {@code plans}, minus at most one shift of
   * each other version, in all unfrozen slots of the horizon.
   */
  boolean isReference(int[] watts, PlanSet plans) {
    int[] defaultWatts =
        RoundChecker.fitToHorizon(plans, watts, request).getWatts(plans.getDefaultIndex());
    return addsUpTo(
        watts,
        defaultWatts,
        versions.stream()
            .filter(version -> !version.hasSameContent(plans))
            .map(version -> RoundChecker.fitToHorizon(version, request))
            .toList());
  }

  private boolean addsUpTo(int[] watts, int[] expectedWatts, List<PlanSet> others) {
    int start = request.getFrozenSlotCount();
    if (Arrays.equals(watts, start, watts.length, expectedWatts, start, watts.length)) {
      return true;
    } else if (others.isEmpty()) {
      return false;
    }
    PlanSet other = others.get(0);
    int[] defaultWatts = other.getWatts(other.getDefaultIndex());
    return IntStream.range(0, other.getPlanCount())
        .mapToObj(other::getWatts)
        .map(
            plan ->
                IntStream.range(0, watts.length)
                    .map(slot -> watts[slot] + plan[slot] - defaultWatts[slot])
                    .toArray())
        .anyMatch(sum -> addsUpTo(sum, expectedWatts, others.subList(1, others.size())));
  }
}
