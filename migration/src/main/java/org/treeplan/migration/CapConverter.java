package org.treeplan.migration;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.migration.frozen.format7.RunRequest;

/** Recovers the caps on the total, which format 7 kept only within a run's upper limit. */
final class CapConverter {
  private static final long NO_CAP = Objective.MAX_CURVE_VALUE;

  /** Those of the newest final run. */
  private final Map<String, long[]> capsByDate = new HashMap<>();

  /** Returns the cap of each slot, or none. Call it for all runs, in the order of opening. */
  long[] computeTotalCaps(RunRequest request, boolean isFinal) {
    Limits limits = request.search().objective().limits();
    long[] inherited =
        request.findBase().map(base -> capsByDate.get(request.date())).orElse(new long[0]);
    long[] caps = new long[request.getDaySlotCount()];
    Arrays.setAll(
        caps,
        slot -> {
          boolean isReduced =
              request
                  .terms()
                  .reduction()
                  .filter(cap -> cap.nodeId().isEmpty())
                  .filter(cap -> slot >= cap.firstSlot() && slot < cap.endSlot())
                  .isPresent();
          long limitWatts = limits.getUpperWatts(slot);
          long inheritedWatts = slot < inherited.length ? inherited[slot] : NO_CAP;
          // A higher limit has lifted the cap.
          return isReduced ? limitWatts : limitWatts <= inheritedWatts ? inheritedWatts : NO_CAP;
        });
    long[] result = Arrays.stream(caps).allMatch(watts -> watts == NO_CAP) ? new long[0] : caps;
    if (isFinal && request.getKind().selectsPlans()) {
      capsByDate.put(request.date(), result);
    }
    return result;
  }
}
