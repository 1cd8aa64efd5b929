package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.privacy.DifferenceLayout.Part;

/**
 * A member's shifts and loads in the earlier totals of {@code layout}. A total that does not exist
 * differs from every shift. One whose plans are lost differs from none, so the counts stay lower
 * bounds.
 */
record ShiftHistory(DifferenceLayout layout, List<Optional<Entry>> entriesByTotal) {
  /** The linear hashes of one shift or anchor per {@link Part}. */
  record Hashes(long unfrozenSlots, long lookahead) {
    static final Hashes ZERO = new Hashes(0, 0);

    long getHash(Part part) {
      return part == Part.LOOKAHEAD ? lookahead : unfrozenSlots;
    }
  }

  /** What one total counts for the member. */
  record Entry(Hashes anchor, Hashes shift) {
    /** The operator sees the sum of the shifts too, so both it and the load must differ. */
    boolean differsFrom(Entry other, Part part) {
      long shiftChange = shift.getHash(part) - other.shift.getHash(part);
      return shiftChange != 0 && shiftChange != other.anchor.getHash(part) - anchor.getHash(part);
    }
  }

  /** {@code earlier} begins with round 0. */
  static ShiftHistory create(DifferenceLayout layout, Stream<Optional<Entry>> earlier) {
    return new ShiftHistory(layout, earlier.limit(layout.getTotalCount()).toList());
  }

  /** Returns the words of {@code layout} for a move from {@code current} to {@code next}. */
  long[] encodeMove(Hashes anchor, Hashes current, Hashes next, SelectionKey key) {
    return layout.encodeReply(
        computeFlags(new Entry(anchor, current)),
        computeFlags(new Entry(anchor, next)),
        key.hashLoad(Long.hashCode(current.lookahead()), 4),
        key.hashLoad(Long.hashCode(next.lookahead()), 4));
  }

  private long computeFlags(Entry counted) {
    long flags = -1;
    for (int index = 0; index < entriesByTotal.size(); index++) {
      Optional<Entry> earlier = entriesByTotal.get(index);
      for (Part part : layout.parts()) {
        if (earlier.isEmpty() || !counted.differsFrom(earlier.get(), part)) {
          flags &= ~(1L << layout.getFlagIndex(part, index));
        }
      }
    }
    return flags;
  }
}
