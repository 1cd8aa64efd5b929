package org.treeplan.testkit.privacy;

import java.util.Arrays;

/**
 * One member's reply, decrypted with that member's secret.
 *
 * @param maskedChecksum the {@link #computeChecksum checksum} of the slots as they were sent
 */
public record ReplyTruth(int agent, int[] previousWatts, int[] chosenWatts, long maskedChecksum) {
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

  boolean isMover() {
    return !Arrays.equals(previousWatts, chosenWatts);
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
