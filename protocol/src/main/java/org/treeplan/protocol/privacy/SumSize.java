package org.treeplan.protocol.privacy;

import java.util.Arrays;

/**
 * What a masked sum consists of.
 *
 * @param memberCount the replies that count toward {@code min_movers}
 * @param lateCount those of {@code memberCount} that answer an earlier poll
 * @param moveReplyCount the replies, of any member, that are not updates
 * @param moverCount the members that move, or that change their {@link Part#LOAD} in an update
 * @param anonymousCount what the coordinator knows of the anonymity: the members that are {@link
 *     Change#isAnonymous} in their load, and those whose move keeps it
 * @param parts {@link PartCounts#ZERO} unless a holder has counted them
 */
public record SumSize(
    int memberCount,
    int lateCount,
    int moveReplyCount,
    int moverCount,
    int anonymousCount,
    PartCounts parts) {
  public static final SumSize EMPTY = ofMembers(0, 0);

  /** Creates a size with the counts that the operator knows. */
  public SumSize(
      int memberCount, int lateCount, int moveReplyCount, int moverCount, int anonymousCount) {
    this(memberCount, lateCount, moveReplyCount, moverCount, anonymousCount, PartCounts.ZERO);
  }

  public static SumSize ofMembers(int memberCount, int lateCount) {
    return new SumSize(memberCount, lateCount, 0, 0, 0);
  }

  /** Reverses {@link #toWords}. */
  public static SumSize fromWords(int[] words) {
    if (words.length != EMPTY.toWords().length) {
      throw new IllegalArgumentException(
          "words has length " + words.length + ", expected " + EMPTY.toWords().length);
    }
    return new SumSize(
        words[0],
        words[1],
        words[2],
        words[3],
        words[4],
        new PartCounts(words[5], words[6], words[7], words[8], words[9], words[10], words[11]));
  }

  public int[] toWords() {
    return new int[] {
      memberCount,
      lateCount,
      moveReplyCount,
      moverCount,
      anonymousCount,
      parts.loadMoverCount(),
      parts.loadAnonymousCount(),
      parts.energyMoverCount(),
      parts.lookaheadMoverCount(),
      parts.lookaheadAnonymousCount(),
      parts.nightMoverCount(),
      parts.nightAnonymousCount()
    };
  }

  public boolean isUpdate() {
    return moveReplyCount == 0;
  }

  public SumSize withParts(PartCounts counts) {
    return new SumSize(memberCount, lateCount, moveReplyCount, moverCount, anonymousCount, counts);
  }

  public SumSize add(SumSize other) {
    int[] words = toWords();
    int[] otherWords = other.toWords();
    Arrays.setAll(words, index -> words[index] + otherWords[index]);
    return fromWords(words);
  }
}
