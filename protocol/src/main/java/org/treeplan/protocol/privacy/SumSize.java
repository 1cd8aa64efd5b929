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
 * @param neutralCount the offsets that change a load, but not its energy
 */
public record SumSize(
    int memberCount,
    int moverCount,
    int exposedCount,
    int lookaheadMoverCount,
    int lateCount,
    int neutralCount) {
  public static final SumSize EMPTY = new SumSize(0, 0, 0, 0, 0);

  public SumSize(
      int memberCount, int moverCount, int exposedCount, int lookaheadMoverCount, int lateCount) {
    this(memberCount, moverCount, exposedCount, lookaheadMoverCount, lateCount, 0);
  }

  /** Reverses {@link #toWords}. */
  public static SumSize fromWords(int[] words) {
    if (words.length != EMPTY.toWords().length) {
      throw new IllegalArgumentException(
          "words has length " + words.length + ", expected " + EMPTY.toWords().length);
    }
    return new SumSize(words[0], words[1], words[2], words[3], words[4], words[5]);
  }

  public int[] toWords() {
    return new int[] {
      memberCount, moverCount, exposedCount, lookaheadMoverCount, lateCount, neutralCount
    };
  }

  public SumSize add(SumSize other) {
    return new SumSize(
        memberCount + other.memberCount,
        moverCount + other.moverCount,
        exposedCount + other.exposedCount,
        lookaheadMoverCount + other.lookaheadMoverCount,
        lateCount + other.lateCount,
        neutralCount + other.neutralCount);
  }
}
