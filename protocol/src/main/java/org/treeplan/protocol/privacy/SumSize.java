package org.treeplan.protocol.privacy;

import java.util.Arrays;

/**
 * What a masked sum consists of. Only holders know the last three counts.
 *
 * @param memberCount the replies that count toward {@code min_movers}
 * @param lateCount those of {@code memberCount} that answer an earlier poll
 * @param moveReplyCount the replies, of any member, that are not updates
 * @param moverCount the members that change their {@link Part#LOAD}
 * @param anonymousCount the members that are {@link Change#isAnonymous} in their load
 * @param energyOrNightMoverCount in an update, the members that change their {@link Part#ENERGY}.
 *     In a sum of moves, those that change only their {@link Part#LOOKAHEAD}; each of them is also
 *     in {@code moverCount} and {@code anonymousCount}
 */
public record SumSize(
    int memberCount,
    int lateCount,
    int moveReplyCount,
    int moverCount,
    int anonymousCount,
    int energyOrNightMoverCount,
    int lookaheadMoverCount,
    int lookaheadAnonymousCount) {
  public static final SumSize EMPTY = ofMembers(0, 0);

  public static SumSize ofMembers(int memberCount, int lateCount) {
    return new SumSize(memberCount, lateCount, 0, 0, 0, 0, 0, 0);
  }

  /** Reverses {@link #toWords}. */
  public static SumSize fromWords(int[] words) {
    if (words.length != EMPTY.toWords().length) {
      throw new IllegalArgumentException(
          "words has length " + words.length + ", expected " + EMPTY.toWords().length);
    }
    return new SumSize(
        words[0], words[1], words[2], words[3], words[4], words[5], words[6], words[7]);
  }

  public int[] toWords() {
    return new int[] {
      memberCount,
      lateCount,
      moveReplyCount,
      moverCount,
      anonymousCount,
      energyOrNightMoverCount,
      lookaheadMoverCount,
      lookaheadAnonymousCount
    };
  }

  public boolean isUpdate() {
    return moveReplyCount == 0;
  }

  /** Returns the counts that the operator knows. */
  public SumSize withoutHiddenCounts() {
    return new SumSize(memberCount, lateCount, moveReplyCount, moverCount, anonymousCount, 0, 0, 0);
  }

  public SumSize add(SumSize other) {
    int[] words = toWords();
    int[] otherWords = other.toWords();
    Arrays.setAll(words, index -> words[index] + otherWords[index]);
    return fromWords(words);
  }
}
