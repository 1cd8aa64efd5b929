package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The words of a reply from which the root derives {@link DifferenceCounts}. One flag per part and
 * earlier total states whether the home differs from that total. A sum of replies has these fields
 * of {@code fieldBits} each, and then a {@link SelectionSketch}:
 *
 * <pre>
 * | flags before the move | flags after it | change of the lookahead's sketch |
 * </pre>
 */
public record DifferenceLayout(List<Part> parts, int fieldBits) {
  /** What an observer can isolate from the difference of two totals. */
  public enum Part {
    UNFROZEN_SLOTS,
    LOOKAHEAD
  }

  private static final int FLAG_WIDTH = 7;
  public static final int WIDTH = FLAG_WIDTH + SelectionSketch.WIDTH;
  static final DifferenceLayout NONE = create(1, false, false);

  /** {@code hasFrozenShifts} tells whether earlier totals can differ in the run's frozen slots. */
  public static DifferenceLayout create(
      int agentCount, boolean hasFrozenShifts, boolean hasLookahead) {
    return new DifferenceLayout(
        Stream.of(Part.values())
            .filter(part -> part == Part.LOOKAHEAD ? hasLookahead : hasFrozenShifts)
            .toList(),
        Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(agentCount)));
  }

  /** Returns how many earlier totals fit, including round 0, which is the first. */
  public int getTotalCount() {
    int maxFlagCount = Math.min(Long.SIZE, FLAG_WIDTH * getFieldsPerWord() / 2);
    return parts.isEmpty() ? 0 : maxFlagCount / parts.size();
  }

  public int getFlagIndex(Part part, int totalIndex) {
    return parts.indexOf(part) * getTotalCount() + totalIndex;
  }

  /** Returns the {@link #WIDTH} words of one reply, given the keyed hashes of its lookahead. */
  public long[] encodeReply(long flagsBefore, long flagsAfter, long hashBefore, long hashAfter) {
    long[] words = new long[WIDTH];
    int flagCount = getFlagCount();
    for (int flag = 0; flag < flagCount; flag++) {
      addToField(words, flag, (flagsBefore >> flag) & 1);
      addToField(words, flagCount + flag, (flagsAfter >> flag) & 1);
    }

    System.arraycopy(
        SelectionSketch.encodeChange(hashBefore, hashAfter),
        0,
        words,
        FLAG_WIDTH,
        SelectionSketch.WIDTH);
    return words;
  }

  public static long getLookaheadHashChange(long[] words) {
    return words[WIDTH - 1];
  }

  static long[] getLookaheadSketch(long[] words) {
    return Arrays.copyOfRange(words, FLAG_WIDTH, WIDTH);
  }

  int getFlagCount() {
    return parts.size() * getTotalCount();
  }

  int countFlagsBefore(long[] words, int flag) {
    return getField(words, flag);
  }

  int countFlagsAfter(long[] words, int flag) {
    return getField(words, getFlagCount() + flag);
  }

  private void addToField(long[] words, int field, long value) {
    words[field / getFieldsPerWord()] += value << getBitOffset(field);
  }

  private int getField(long[] words, int field) {
    return (int) (words[field / getFieldsPerWord()] >>> getBitOffset(field))
        & ((1 << fieldBits) - 1);
  }

  private int getBitOffset(int field) {
    return field % getFieldsPerWord() * fieldBits;
  }

  private int getFieldsPerWord() {
    return Long.SIZE / fieldBits;
  }
}
