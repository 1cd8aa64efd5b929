package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.protocol.privacy.DifferenceLayout.Part;

/**
 * Lower bounds on the homes of a zone whose shift differs from that in an earlier total, in one
 * {@link Part} of the horizon. A {@link SelectionSketch} cannot tell, because it is made before the
 * frozen slots are known.
 *
 * @param lowerBounds by {@link DifferenceLayout#getFlagIndex}
 * @param lookaheadHash 0 while no lookahead differs from the total at which the counting began
 */
public record DifferenceCounts(DifferenceLayout layout, int[] lowerBounds, long lookaheadHash) {
  public static final DifferenceCounts NONE = create(DifferenceLayout.NONE);

  public static DifferenceCounts create(DifferenceLayout layout) {
    return new DifferenceCounts(layout, new int[layout.getFlagCount()], 0);
  }

  /** Raises the bounds to the sum of one iteration's replies, before any of its moves is added. */
  public DifferenceCounts recordReplies(long[] words) {
    int[] next = new int[lowerBounds.length];
    Arrays.setAll(next, flag -> Math.max(lowerBounds[flag], layout.countFlagsBefore(words, flag)));
    return new DifferenceCounts(layout, next, lookaheadHash);
  }

  public DifferenceCounts addMoves(long[] words) {
    int[] next = new int[lowerBounds.length];
    Arrays.setAll(
        next,
        flag ->
            lowerBounds[flag]
                + layout.countFlagsAfter(words, flag)
                - layout.countFlagsBefore(words, flag));
    return new DifferenceCounts(
        layout, next, lookaheadHash + DifferenceLayout.getLookaheadHashChange(words));
  }

  /** Returns whether enough homes differ in {@code part} from each earlier total. */
  public boolean hidesPart(Part part, OpeningPolicy policy) {
    return !policy.isPrivate()
        || !layout.parts().contains(part)
        || (part == Part.LOOKAHEAD && lookaheadHash == 0)
        || IntStream.range(0, layout.getTotalCount())
            .map(totalIndex -> lowerBounds[layout.getFlagIndex(part, totalIndex)])
            .allMatch(count -> count >= policy.minMovers());
  }
}
