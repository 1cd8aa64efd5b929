package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.privacy.DifferenceLayout.Part;

/**
 * Lower bounds on the homes of a zone whose shift differs from that in an earlier total, in one
 * {@link Part} of the horizon. A {@link SelectionSketch} cannot tell, because it is made before the
 * frozen slots are known.
 *
 * @param lowerBounds by {@link DifferenceLayout#getFlagIndex}
 * @param lookaheadSketch 0 while no lookahead differs from the total at which the counting began
 * @param previousLookaheadSketch that before the last iteration that has changed it
 */
public record DifferenceCounts(
    DifferenceLayout layout,
    int[] lowerBounds,
    long[] lookaheadSketch,
    long[] previousLookaheadSketch) {
  public static final DifferenceCounts NONE = create(DifferenceLayout.NONE);

  public static DifferenceCounts create(DifferenceLayout layout) {
    long[] sketch = new long[SelectionSketch.WIDTH];
    return new DifferenceCounts(layout, new int[layout.getFlagCount()], sketch, sketch);
  }

  /** Raises the bounds to the sum of one iteration's replies, before any of its moves is added. */
  public DifferenceCounts recordReplies(long[] words) {
    int[] next = new int[lowerBounds.length];
    Arrays.setAll(next, flag -> Math.max(lowerBounds[flag], layout.countFlagsBefore(words, flag)));
    return new DifferenceCounts(layout, next, lookaheadSketch, previousLookaheadSketch);
  }

  public DifferenceCounts addMoves(long[] words) {
    int[] next = new int[lowerBounds.length];
    Arrays.setAll(
        next,
        flag ->
            lowerBounds[flag]
                + layout.countFlagsAfter(words, flag)
                - layout.countFlagsBefore(words, flag));
    long[] nextSketch =
        Aggregate.sum(List.of(lookaheadSketch, DifferenceLayout.getLookaheadSketch(words)));
    return new DifferenceCounts(
        layout,
        next,
        nextSketch,
        Arrays.equals(nextSketch, lookaheadSketch) ? previousLookaheadSketch : lookaheadSketch);
  }

  /** Returns whether enough homes differ in {@code part} from each earlier total. */
  public boolean hidesPart(Part part, OpeningPolicy policy) {
    return !policy.isPrivate()
        || !layout.parts().contains(part)
        || (part == Part.LOOKAHEAD && Arrays.stream(lookaheadSketch).allMatch(word -> word == 0))
        || IntStream.range(0, layout.getTotalCount())
            .map(totalIndex -> lowerBounds[layout.getFlagIndex(part, totalIndex)])
            .allMatch(count -> count >= policy.minMovers());
  }
}
