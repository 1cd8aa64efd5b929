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
 * @param storedDigest that of the plan set with its default plan as the reference
 * @param defaultShift the default plan minus the reference, as an {@link Aggregate}; empty if the
 *     two are the same
 * @param shiftChecksums per plan, without the frozen slots. Tokens take them from here and not from
 *     the delta, so a delta that is computed wrongly does not match its token
 */
record LoadedPlans(
    HorizonPlans source,
    PlanSet plans,
    long digest,
    long storedDigest,
    int frozenSlotCount,
    long[] defaultShift,
    long[] shiftChecksums) {
  private static final long[] NO_SHIFT = {};

  static LoadedPlans load(PlanSet stored, long digest, RunRequest request) {
    return load(PlanChain.of(stored), digest, digest, request);
  }

  static LoadedPlans load(PlanChain chain, long digest, long storedDigest, RunRequest request) {
    HorizonPlans source = new HorizonPlans(chain, request);
    PlanSet plans = source.createCandidates();
    int frozenCount = request.getFrozenSlotCount();
    long[] defaultShift = NO_SHIFT;
    if (chain.parent().isPresent()) {
      defaultShift = new long[Aggregate.getWidth(plans.getSlotCount())];
      plans.addTo(defaultShift, plans.getDefaultIndex(), 1);
      source.addReference(defaultShift, -1);
    }
    long[] checksums = new long[plans.getPlanCount()];
    LoadedPlans loaded =
        new LoadedPlans(source, plans, digest, storedDigest, frozenCount, defaultShift, checksums);
    long referenceChecksum = loaded.computeAnchorChecksum(plans.getDefaultIndex(), frozenCount);
    Arrays.setAll(
        checksums,
        index -> computeChecksum(loaded.createAggregate(index), frozenCount) - referenceChecksum);
    return loaded;
  }

  int getDefaultIndex() {
    return plans.getDefaultIndex();
  }

  long getReferenceWatts(int slot) {
    return plans.getWatts(getDefaultIndex())[slot]
        - (defaultShift.length == 0 ? 0 : defaultShift[slot]);
  }

  long getShiftWatts(int index, int slot) {
    return plans.getWatts(index)[slot] - getReferenceWatts(slot);
  }

  ShiftHistory.Hashes hashReference() {
    return source.hashParts(this::getReferenceWatts);
  }

  /** Returns a hash that is the same for equal shifts of any plan sets. */
  int hashShift(int index) {
    int hash = 0;
    for (int slot = 0; slot < plans.getSlotCount(); slot++) {
      hash = 31 * hash + (int) getShiftWatts(index, slot);
    }
    return hash;
  }

  /**
   * Adds {@code sign} (1 or -1) times plan {@code index} without the {@code defaultShift}. For the
   * default plan, that is the reference.
   */
  void addAnchor(long[] words, int index, int sign) {
    plans.addTo(words, index, sign);
    for (int word = 0; word < defaultShift.length; word++) {
      words[word] -= sign * defaultShift[word];
    }
  }

  /** Returns the checksum of what {@link #addAnchor} adds, from {@code firstSlot} on. */
  long computeAnchorChecksum(int index, int firstSlot) {
    long[] aggregate = new long[Aggregate.getWidth(plans.getSlotCount())];
    addAnchor(aggregate, index, 1);
    return computeChecksum(aggregate, firstSlot);
  }

  private long[] createAggregate(int index) {
    long[] aggregate = new long[Aggregate.getWidth(plans.getSlotCount())];
    plans.addTo(aggregate, index, 1);
    return aggregate;
  }

  private static long computeChecksum(long[] aggregate, int firstSlot) {
    Arrays.fill(aggregate, 0, firstSlot, 0);
    return LinearChecksum.compute(aggregate);
  }
}
