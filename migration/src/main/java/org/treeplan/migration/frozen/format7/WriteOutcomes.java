package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Whether each of the latest {@link #MAX_COUNT} operator requests was applied or refused. The bound
 * is a count, so that a wrong clock expires nothing.
 */
final class WriteOutcomes {
  static final int MAX_COUNT = 100_000;

  /** The ids from the oldest, and the indexes of those that were refused. */
  record Snapshot(long[] ids, BitSet refusedIndexes) {}

  private final Map<Long, Boolean> isAppliedById = new LinkedHashMap<>();

  WriteOutcomes() {}

  WriteOutcomes(Snapshot snapshot) {
    for (int index = 0; index < snapshot.ids().length; index++) {
      recordOutcome(snapshot.ids()[index], !snapshot.refusedIndexes().get(index));
    }
  }

  /** Returns whether request {@code id} was applied, or empty if it has no outcome. */
  Optional<Boolean> findOutcome(long id) {
    return Optional.ofNullable(isAppliedById.get(id));
  }

  void recordOutcome(long id, boolean isApplied) {
    isAppliedById.put(id, isApplied);
    if (isAppliedById.size() > MAX_COUNT) {
      isAppliedById.remove(isAppliedById.keySet().iterator().next());
    }
  }

  Snapshot createSnapshot() {
    long[] ids = new long[isAppliedById.size()];
    BitSet refusedIndexes = new BitSet();
    int index = 0;
    for (Map.Entry<Long, Boolean> outcome : isAppliedById.entrySet()) {
      refusedIndexes.set(index, !outcome.getValue());
      ids[index++] = outcome.getKey();
    }
    return new Snapshot(ids, refusedIndexes);
  }
}
