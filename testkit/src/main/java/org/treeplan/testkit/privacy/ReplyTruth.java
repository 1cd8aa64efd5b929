package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.protocol.run.RunRequest;

/**
 * One member's reply, decrypted with that member's secret.
 *
 * @param index its rank among the replies of its run
 * @param previousWatts zeros before the first join
 * @param isLong whether the chosen plan goes past midnight
 * @param maskedChecksum the {@link #computeChecksum checksum} of the slots as they were sent
 */
public record ReplyTruth(
    int index,
    int agent,
    Kind kind,
    HolderSet holderSet,
    int[] previousWatts,
    int[] chosenWatts,
    boolean isLong,
    long maskedChecksum) {
  /** A dry run's reply is a {@code MOVE} with a zero delta. */
  public enum Kind {
    JOIN,
    REVISION,
    MOVE
  }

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

  boolean isJoin() {
    return kind != Kind.MOVE;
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

  /** Returns whether this is the offset of a site that a sum cannot hide. */
  boolean isExposed() {
    return isJoin() && !(HomeLoad.isProtected(chosenWatts) && HomeLoad.isProtected(previousWatts));
  }

  boolean isMover() {
    return !Arrays.equals(previousWatts, chosenWatts);
  }

  /**
   * Returns whether this delta remains after the extension of short plans is subtracted from a sum.
   */
  boolean isLookaheadMover(RunRequest request) {
    int daySlotCount = request.getDaySlotCount();
    if (chosenWatts.length == daySlotCount || (request.countsUnderPrices() && !isLong)) {
      return false;
    }
    long[] delta = computeDelta();
    int[] daySlots = request.getHorizon().mapToDaySlots();
    IntPredicate differsFromMorning = slot -> delta[slot] != delta[daySlots[slot]];
    IntPredicate isUnexplained =
        request.countsUnderPrices() && kind == Kind.MOVE
            ? slot -> delta[slot] != 0
            : differsFromMorning;
    return IntStream.range(daySlotCount, delta.length).anyMatch(isUnexplained);
  }

  long[] computeDelta() {
    return subtractWatts(chosenWatts, previousWatts);
  }

  long computeDeltaChecksum() {
    return isMover() ? computeChecksum(computeDelta(), chosenWatts.length) : 0;
  }

  long computeMaskChecksum() {
    return maskedChecksum - computeDeltaChecksum();
  }
}
