package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.testkit.simulation.check.CountedPlan;

/**
 * One member's unmasked reply, as the audit keeps it.
 *
 * @param index its rank among the replies of its run
 * @param changedParts those in which the reply changes the home's plan
 * @param isLong whether the chosen plan goes past midnight
 * @param isExposed whether it is the update of a site that a sum cannot hide
 * @param maskedChecksum the {@link #computeChecksum checksum} of the slots as they were sent
 */
public record ReplyTruth(
    int index,
    int agent,
    boolean isUpdate,
    HolderSet holderSet,
    CountedPlan previous,
    CountedPlan next,
    Set<Part> changedParts,
    boolean isLong,
    boolean isExposed,
    long deltaChecksum,
    long maskedChecksum) {

  /** By side, the holders that the member was told, and the parties that own their keys. */
  public record HolderSet(int[] agents, int[] parties) {}

  /**
   * Returns a linear checksum of the first {@code slotCount} words: that of a sum is the sum of the
   * checksums.
   */
  static long computeChecksum(long[] words, int slotCount) {
    long checksum = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      checksum = checksum * 0x9E3779B97F4A7C15L + words[slot];
    }
    return checksum;
  }

  static long[] subtractWatts(int[] minuend, int[] subtrahend) {
    long[] delta = new long[minuend.length];
    Arrays.setAll(delta, slot -> (long) minuend[slot] - subtrahend[slot]);
    return delta;
  }

  int getMaskTerm(int holder) {
    return Terms.getMaskTerm(
        index,
        IntStream.range(0, holderSet.agents().length)
            .filter(side -> holderSet.agents()[side] == holder)
            .findFirst()
            .orElseThrow());
  }

  /** Returns the {@link Terms} whose sum is the masked reply. */
  IntStream streamTerms() {
    return IntStream.rangeClosed(0, holderSet.agents().length)
        .map(
            side ->
                side < holderSet.agents().length
                    ? Terms.getMaskTerm(index, side)
                    : Terms.getDeltaTerm(index));
  }

  boolean isMover() {
    return !changedParts.isEmpty();
  }

  boolean isLookaheadMover() {
    return changedParts.contains(Part.LOOKAHEAD);
  }

  /** Returns the change of the plan, in which a standard profile counts as zero. */
  long[] computeDelta() {
    int[] watts = next.getWatts();
    return subtractWatts(
        watts,
        previous.isJoined() || !next.isJoined() ? previous.getWatts() : new int[watts.length]);
  }

  long computeMaskChecksum() {
    return maskedChecksum - deltaChecksum;
  }
}
