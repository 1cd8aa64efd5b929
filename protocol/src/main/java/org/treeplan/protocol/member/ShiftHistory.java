package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.privacy.DifferenceLayout.Part;

/**
 * A member's shifts in the earlier totals of {@code layout}. A total that does not exist differs
 * from every shift. One whose plans are lost differs from none, so the counts stay lower bounds.
 */
record ShiftHistory(DifferenceLayout layout, List<Optional<Hashes>> hashesByTotal) {
  /** The hashes of one shift per {@link Part}. */
  record Hashes(long unfrozenSlots, long lookahead) {
    static final Hashes NO_SHIFT = new Hashes(0, 0);

    long getHash(Part part) {
      return part == Part.LOOKAHEAD ? lookahead : unfrozenSlots;
    }
  }

  /** {@code earlier} are the shifts in the totals after round 0. */
  static ShiftHistory create(DifferenceLayout layout, Stream<Optional<Hashes>> earlier) {
    return new ShiftHistory(
        layout,
        Stream.concat(Stream.of(Optional.of(Hashes.NO_SHIFT)), earlier)
            .limit(layout.getTotalCount())
            .toList());
  }

  /** Returns the words of {@code layout} for a move from {@code current} to {@code next}. */
  long[] encodeMove(Hashes current, Hashes next, SelectionKey key) {
    return layout.encodeReply(
        computeFlags(current),
        computeFlags(next),
        key.hashLoad(Long.hashCode(next.lookahead()), 4)
            - key.hashLoad(Long.hashCode(current.lookahead()), 4));
  }

  private long computeFlags(Hashes shift) {
    long flags = -1;
    for (int index = 0; index < hashesByTotal.size(); index++) {
      Optional<Hashes> earlier = hashesByTotal.get(index);
      for (Part part : layout.parts()) {
        if (earlier.isEmpty() || earlier.get().getHash(part) == shift.getHash(part)) {
          flags &= ~(1L << layout.getFlagIndex(part, index));
        }
      }
    }
    return flags;
  }
}
