package org.treeplan.protocol.member;

import java.util.stream.IntStream;

/** The candidate {@code index} of {@code set}, minus the reference of that set. */
record Shift(LoadedPlans set, int index) {
  /** Returns the squared distance to {@code other} in the slots that are not frozen. */
  double computeDistance(Shift other) {
    double sum = 0;
    for (int slot = set.frozenSlotCount(); slot < set.plans().getSlotCount(); slot++) {
      double difference = (double) (getWatts(slot) - other.getWatts(slot));
      sum += difference * difference;
    }
    return sum;
  }

  /** Adds {@code sign} (1 or -1) times this shift to the {@link Aggregate} in {@code words}. */
  void addTo(long[] words, int sign) {
    set.plans().addTo(words, index, sign);
    set.addAnchor(words, set.getDefaultIndex(), -sign);
  }

  /** Returns whether this candidate is {@code anchor} plus {@code counted}, by another shift. */
  boolean undoesOffset(LoadedPlans anchor, Shift counted) {
    return anchor.digest() != set.digest()
        && computeDistance(counted) > 0
        && IntStream.range(
                set.frozenSlotCount(),
                Math.min(set.plans().getSlotCount(), set.source().getStored().getSlotCount()))
            .allMatch(
                slot ->
                    set.plans().getWatts(index)[slot]
                        == anchor.getReferenceWatts(slot) + counted.getWatts(slot));
  }

  long getWatts(int slot) {
    return set.getShiftWatts(index, slot);
  }

  ShiftHistory.Hashes hashParts() {
    return set.source().hashParts(this::getWatts);
  }

  long getChecksum() {
    return set.shiftChecksums()[index];
  }
}
