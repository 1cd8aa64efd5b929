package org.treeplan.protocol.member;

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

  long getWatts(int slot) {
    return set.getShiftWatts(index, slot);
  }

  ShiftHistory.Hashes hashParts() {
    return set.source().hashParts(this);
  }

  long getChecksum() {
    return set.shiftChecksums()[index];
  }
}
