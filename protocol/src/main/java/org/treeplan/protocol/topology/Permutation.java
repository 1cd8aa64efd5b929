package org.treeplan.protocol.topology;

import java.util.Objects;
import org.treeplan.protocol.crypto.SplitMix;

/**
 * A seeded permutation of the integers below {@code size} that needs no table, so a home's memory
 * does not grow with the roster. It is a Feistel network with cycle walking.
 */
record Permutation(int size, long seed) {
  private static final int ROUND_COUNT = 8;

  int apply(int index) {
    return walk(index, 0, 1);
  }

  int invert(int value) {
    return walk(value, ROUND_COUNT - 1, -1);
  }

  private int walk(int start, int firstRound, int roundStep) {
    int halfBits = Math.max(2, (Integer.SIZE + 1 - Integer.numberOfLeadingZeros(size - 1)) / 2);
    int mask = (1 << halfBits) - 1;
    int value = Objects.checkIndex(start, size);
    do {
      int left = value >> halfBits;
      int right = value & mask;
      for (int count = 0, round = firstRound; count < ROUND_COUNT; count++, round += roundStep) {
        int mixed = left ^ ((int) SplitMix.mix(seed, (long) right * ROUND_COUNT + round) & mask);
        left = right;
        right = mixed;
      }
      value = (right << halfBits) | left;
    } while (value >= size);
    return value;
  }
}
