package org.treeplan.migration.frozen.format7;

import java.util.Arrays;
import java.util.Optional;

/**
 * Finds a non-negative number by a name that is stored elsewhere. It keeps only the names' hashes,
 * and checks each candidate, so a number whose name has changed needs no removal. Not thread-safe.
 */
final class NumberIndex {
  /** Says whether a number currently has a name. */
  interface Matcher {
    boolean hasName(int number, String name);
  }

  private final Matcher matcher;

  /**
   * Open addressing. A used slot has a hash in its upper half, and the number plus 1 in the lower.
   */
  private long[] slots = new long[16];

  private int usedCount;

  NumberIndex(Matcher matcher) {
    this.matcher = matcher;
  }

  void addNumber(String name, int number) {
    if (2 * ++usedCount > slots.length) {
      long[] previous = slots;
      slots = new long[2 * previous.length];
      Arrays.stream(previous).filter(slot -> slot != 0).forEach(this::insertSlot);
    }
    insertSlot((long) computeHash(name) << Integer.SIZE | (number + 1));
  }

  Optional<Integer> findNumber(String name) {
    int hash = computeHash(name);
    int mask = slots.length - 1;
    for (int index = hash & mask; slots[index] != 0; index = (index + 1) & mask) {
      int number = (int) slots[index] - 1;
      if (getHash(slots[index]) == hash && matcher.hasName(number, name)) {
        return Optional.of(number);
      }
    }
    return Optional.empty();
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int index = getHash(slot) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
  }

  private static int getHash(long slot) {
    return (int) (slot >> Integer.SIZE);
  }

  /**
   * Consecutive names have nearly consecutive hash codes, which would form one long run of slots.
   */
  private static int computeHash(String name) {
    return (int) SplitMix.mix(name.hashCode(), 0);
  }
}
