package org.treeplan.protocol.privacy;

/**
 * What a masked sum consists of.
 *
 * @param moverCount the members whose move is not zero, or whose offset changes their energy
 * @param exposedCount the offsets of sites that have accepted exposure, and those that change no
 *     slot
 * @param lookaheadMoverCount the members whose delta in the lookahead does not follow from their
 *     delta in the delivery day. Only holders know it
 * @param lateCount those of {@code memberCount} whose reply answers an earlier poll
 */
public record SumSize(
    int memberCount, int moverCount, int exposedCount, int lookaheadMoverCount, int lateCount) {
  public static final SumSize EMPTY = new SumSize(0, 0, 0, 0, 0);

  /** Reverses {@link #toWords}. */
  public static SumSize fromWords(int[] words) {
    if (words.length != EMPTY.toWords().length) {
      throw new IllegalArgumentException(
          "words has length " + words.length + ", expected " + EMPTY.toWords().length);
    }
    return new SumSize(words[0], words[1], words[2], words[3], words[4]);
  }

  public int[] toWords() {
    return new int[] {memberCount, moverCount, exposedCount, lookaheadMoverCount, lateCount};
  }

  public SumSize add(SumSize other) {
    return new SumSize(
        memberCount + other.memberCount,
        moverCount + other.moverCount,
        exposedCount + other.exposedCount,
        lookaheadMoverCount + other.lookaheadMoverCount,
        lateCount + other.lateCount);
  }
}
