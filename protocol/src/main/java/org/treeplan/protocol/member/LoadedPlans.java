package org.treeplan.protocol.member;

import java.util.Arrays;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.LinearChecksum;

/**
 * A plan set with what its member derives from it once.
 *
 * @param plans the candidates of {@code source}
 * @param shiftChecksums per plan, without the frozen slots. Tokens take them from here and not from
 *     the delta, so a delta that is computed wrongly does not match its token
 */
record LoadedPlans(
    HorizonPlans source, PlanSet plans, long digest, int frozenSlotCount, long[] shiftChecksums) {
  static LoadedPlans load(PlanSet stored, long digest, RunRequest request) {
    HorizonPlans source = new HorizonPlans(stored, request);
    PlanSet plans = source.createCandidates();
    int frozenCount = request.getFrozenSlotCount();
    long defaultChecksum = computeChecksum(plans, plans.getDefaultIndex(), frozenCount);
    long[] checksums = new long[plans.getPlanCount()];
    Arrays.setAll(checksums, index -> computeChecksum(plans, index, frozenCount) - defaultChecksum);
    return new LoadedPlans(source, plans, digest, frozenCount, checksums);
  }

  int getDefaultIndex() {
    return plans.getDefaultIndex();
  }

  int[] getDefaultWatts() {
    return plans.getWatts(getDefaultIndex());
  }

  int getShiftWatts(int index, int slot) {
    return plans.getWatts(index)[slot] - getDefaultWatts()[slot];
  }

  /** Returns a hash that is the same for equal shifts of any plan sets. */
  int hashShift(int index) {
    return Arrays.hashCode(plans.getWatts(index)) - Arrays.hashCode(getDefaultWatts());
  }

  long computeChecksum(int index, int firstSlot) {
    return computeChecksum(plans, index, firstSlot);
  }

  private static long computeChecksum(PlanSet plans, int index, int firstSlot) {
    long[] aggregate = new long[Aggregate.getWidth(plans.getSlotCount())];
    plans.addTo(aggregate, index, 1);
    Arrays.fill(aggregate, 0, firstSlot, 0);
    return LinearChecksum.compute(aggregate);
  }
}
