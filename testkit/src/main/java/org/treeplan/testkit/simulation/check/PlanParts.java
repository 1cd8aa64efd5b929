package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.run.RunRequest;

/**
 * The parts of a plan under one request, restated from docs/privacy.md. A standard profile is
 * public, so its parts are zero.
 */
public final class PlanParts {
  private final Freeze freeze;
  private final int daySlotCount;

  public PlanParts(RunRequest request) {
    freeze = request.getFreeze();
    daySlotCount = request.getDaySlotCount();
  }

  /** Returns the values of {@code part}, which is one number for the energy. */
  public long[] computeValues(Part part, CountedPlan plan) {
    int[] watts = plan.isJoined() ? plan.getWatts() : new int[0];
    return switch (part) {
      case LOAD ->
          IntStream.range(freeze.firstSlot(), daySlotCount)
              .mapToLong(slot -> slot < watts.length ? watts[slot] : 0)
              .toArray();
      case ENERGY -> new long[] {computeEnergy(watts)};
      case LOOKAHEAD ->
          IntStream.range(Math.max(daySlotCount, freeze.firstSlot()), freeze.endSlot())
              .mapToLong(plan::getLookaheadWatts)
              .toArray();
      case NIGHT ->
          IntStream.range(Math.max(daySlotCount, freeze.firstSlot()), freeze.endSlot())
              .mapToLong(slot -> slot < watts.length ? watts[slot] : 0)
              .toArray();
    };
  }

  public long computeEnergy(int[] watts) {
    long sum = 0;
    for (int slot = freeze.firstSlot(); slot < Math.min(watts.length, daySlotCount); slot++) {
      sum += watts[slot];
    }
    return sum;
  }

  public boolean differIn(Part part, CountedPlan first, CountedPlan second) {
    return !first.equals(second)
        && !Arrays.equals(computeValues(part, first), computeValues(part, second));
  }
}
