package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.protocol.privacy.PartCounts;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.privacy.UpdateSelection;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;

/**
 * The 64-bit words of a member's reply. The three sections are opened separately, and each can be
 * verified by itself.
 *
 * <pre>
 * delta:      | an Aggregate | blinding change |      its checksum follows from the tokens
 * statistics: | statistics | counts | check word |    its checksum is zero
 * count:      | counts * COUNT_FACTOR |               it decodes to possible counts
 * spare:      | ignored | ignored |                   their masks hide the hidden counts
 * </pre>
 *
 * <p>A word holds three counts of a {@link SumSize}, in 21 bits each. The operator opens those of
 * movers, anonymous members and move replies per cohort. The hidden words give a holder the {@link
 * PartCounts}: the second has the two counts of the night. The first has those of the lookahead,
 * and the energy movers of an update or the members that move only in the lookahead. Each of the
 * latter adds 1 to both open counts, so the load's counts follow by subtraction. Anonymity is
 * summed in fractions of a member, and rounded down when it is opened.
 */
public final class ReplyLayout {
  public static final int STATISTICS_WIDTH = PlanChooser.STATISTIC_COUNT + 2;

  /** The hidden words per holder, and the spare words of a reply. */
  public static final int HIDDEN_WIDTH = 2;

  private static final int COUNT_BITS = 21;

  /** The units per member of an anonymity count, which is the second count of its word. */
  private static final int ANONYMITY_UNITS = 2 * UpdateSelection.MIN_SPLIT_SIZE;

  /** Odd, so that it has an inverse modulo 2^64, which maps a damaged count word out of range. */
  private static final long COUNT_FACTOR = 0x9E3779B97F4A7C15L;

  private static final long COUNT_FACTOR_INVERSE = 0xF1DE83E19937733DL;

  private ReplyLayout() {}

  public static int getWidth(int slotCount) {
    return getDeltaWidth(slotCount) + STATISTICS_WIDTH + 1 + HIDDEN_WIDTH;
  }

  public static int getDeltaWidth(int slotCount) {
    return Aggregate.getWidth(slotCount) + 1;
  }

  /** Sets every word of a move or a dry run that follows the aggregate. */
  public static void complete(
      long[] words, long blindingChange, long[] statistics, Change change, int minMovers) {
    System.arraycopy(statistics, 0, words, getStatisticsStart(words), statistics.length);
    completeCounts(words, blindingChange, change, minMovers, /* isMove= */ true);
  }

  /** Sets every word of an update that follows the aggregate. */
  public static void completeUpdate(long[] words, long blindingChange, Change change) {
    completeCounts(words, blindingChange, change, /* minMovers= */ 0, /* isMove= */ false);
  }

  private static void completeCounts(
      long[] words, long blindingChange, Change change, int minMovers, boolean isMove) {
    int start = getStatisticsStart(words);
    int countIndex = getCountIndex(words);
    Change hiding = change.isExposed() ? Change.NONE : change;
    boolean isNightMove = isMove && changesOnlyLookahead(hiding);
    words[start - 1] = blindingChange;
    words[countIndex - 2] =
        packCounts(
            hiding.changes(Part.LOAD) || isNightMove,
            isNightMove ? ANONYMITY_UNITS : weighAnonymity(hiding, Part.LOAD, minMovers),
            isMove ? 1 : 0);
    words[countIndex - 1] = -LinearChecksum.compute(words, start, countIndex - 1);
    words[countIndex] = COUNT_FACTOR * words[countIndex - 2];
  }

  /** Returns whether the unmasked {@code words} are those of {@link #completeUpdate}. */
  public static boolean isUpdate(long[] words) {
    return getCount(words[getCountIndex(words) - 2], 2) == 0;
  }

  /** Returns the counts of one member that only its holders open. */
  public static long[] encodeHiddenCounts(Change change, int minMovers, boolean isUpdate) {
    return change.isExposed()
        ? new long[HIDDEN_WIDTH]
        : new long[] {
          packCounts(
              isUpdate ? change.changes(Part.ENERGY) : changesOnlyLookahead(change),
              weighAnonymity(change, Part.LOOKAHEAD, minMovers),
              change.changes(Part.LOOKAHEAD) ? 1 : 0),
          packCounts(
              false,
              weighAnonymity(change, Part.NIGHT, minMovers),
              change.changes(Part.NIGHT) ? 1 : 0)
        };
  }

  /** Returns the hidden words of {@code side} among those of all holders. */
  public static long[] selectHiddenCounts(long[] counts, int side) {
    return Arrays.copyOfRange(counts, side * HIDDEN_WIDTH, (side + 1) * HIDDEN_WIDTH);
  }

  private static boolean changesOnlyLookahead(Change change) {
    return (change.changedParts() & ~Change.getBit(Part.NIGHT)) == Change.getBit(Part.LOOKAHEAD);
  }

  /**
   * A split must have 16 homes. From a {@code minMovers} of 8 on, the movers and the abstainers are
   * that many. Below it, each coin counts 1/16 of {@code minMovers} however it has fallen, so that
   * repeated polls cannot select a split with few movers (journal/2063-sixteen-coins.md).
   */
  private static int weighAnonymity(Change change, Part part, int minMovers) {
    boolean isNovel = change.isAnonymous(part) && change.changes(part);
    if (isNovel || minMovers >= UpdateSelection.MIN_SPLIT_SIZE) {
      return change.isAnonymous(part) ? ANONYMITY_UNITS : 0;
    }
    return change.isAnonymous(part) || change.changes(part) ? minMovers : 0;
  }

  /**
   * Returns a linear function of all words. For an unmasked, intact reply it equals the change of
   * {@link Token#getBlindedChecksum}, which is public. Relays and holders can therefore verify each
   * reply without opening it.
   */
  public static long computeResidual(long[] words) {
    int start = getStatisticsStart(words);
    int countIndex = getCountIndex(words);
    return computeChecksum(words, 0, start)
        + computeChecksum(words, start, countIndex)
        + words[countIndex]
        - COUNT_FACTOR * words[countIndex - 2];
  }

  /** Returns the spare words and sets them to 0. */
  public static long[] takeSpareWords(long[] words) {
    long[] spare = Arrays.copyOfRange(words, words.length - HIDDEN_WIDTH, words.length);
    Arrays.fill(words, words.length - HIDDEN_WIDTH, words.length, 0);
    return spare;
  }

  /**
   * Returns what the hidden counts of {@code side} add to a residual. Equal counts of all {@code
   * sideCount} sides add up to 0.
   */
  public static long computeCountResidual(long[] counts, int side, int sideCount) {
    long count = counts[0] + COUNT_FACTOR * counts[1];
    return side == 0 ? (1 - sideCount) * count : count;
  }

  /** Returns the checksum of a delta or statistics section. */
  public static long computeChecksum(long[] section) {
    return computeChecksum(section, 0, section.length);
  }

  private static long computeChecksum(long[] words, int start, int end) {
    return LinearChecksum.compute(words, start, end - 1) + words[end - 1];
  }

  public static long[] getDeltaSection(long[] words) {
    return Arrays.copyOf(words, getStatisticsStart(words));
  }

  public static void clearDeltaSection(long[] words) {
    Arrays.fill(words, 0, getStatisticsStart(words), 0);
  }

  public static long[] getAggregate(long[] deltaSection) {
    return Arrays.copyOf(deltaSection, deltaSection.length - 1);
  }

  public static long getBlindingChange(long[] deltaSection) {
    return deltaSection[deltaSection.length - 1];
  }

  public static long[] getStatisticsSection(long[] words) {
    return Arrays.copyOfRange(words, getStatisticsStart(words), getCountIndex(words));
  }

  public static long[] getStatistics(long[] statisticsSection) {
    return Arrays.copyOf(statisticsSection, PlanChooser.STATISTIC_COUNT);
  }

  public static int getMoverCount(long[] statisticsSection) {
    return getCount(statisticsSection[PlanChooser.STATISTIC_COUNT], 0);
  }

  public static long getCountWord(long[] words) {
    return words[getCountIndex(words)];
  }

  /** Returns the counts of {@code replyCount} replies, or empty if a word is damaged. */
  public static Optional<SumSize> openCounts(long maskedCount, long[] countMasks, int replyCount) {
    long word = (maskedCount - Arrays.stream(countMasks).sum()) * COUNT_FACTOR_INVERSE;
    return hasCountsUpTo(word, replyCount)
        ? Optional.of(
            new SumSize(0, 0, getCount(word, 2), getCount(word, 0), getAnonymousCount(word)))
        : Optional.empty();
  }

  /**
   * Returns {@code open} with the parts in the hidden {@code words}, or empty if one is damaged.
   */
  public static Optional<SumSize> addHiddenCounts(SumSize open, long[] words, int replyCount) {
    long word = words[0];
    int energyCount = open.isUpdate() ? getCount(word, 0) : 0;
    int nightCount = open.isUpdate() ? 0 : getCount(word, 0);
    return hasCountsUpTo(word, replyCount) && hasCountsUpTo(words[1], replyCount)
        ? Optional.of(
            open.withParts(
                new PartCounts(
                    open.moverCount() - nightCount,
                    open.anonymousCount() - nightCount,
                    energyCount,
                    getCount(word, 2),
                    getAnonymousCount(word),
                    getCount(words[1], 2),
                    getAnonymousCount(words[1]))))
        : Optional.empty();
  }

  private static long packCounts(boolean first, int second, int third) {
    return (first ? 1 : 0) + ((long) second << COUNT_BITS) + ((long) third << (2 * COUNT_BITS));
  }

  private static int getAnonymousCount(long word) {
    return getCount(word, 1) / ANONYMITY_UNITS;
  }

  private static int getCount(long word, int index) {
    return (int) (word >>> (index * COUNT_BITS)) & ((1 << COUNT_BITS) - 1);
  }

  private static boolean hasCountsUpTo(long word, int maxCount) {
    return word >= 0
        && IntStream.of(getCount(word, 0), getAnonymousCount(word), getCount(word, 2))
            .allMatch(count -> count <= maxCount);
  }

  private static int getStatisticsStart(long[] words) {
    return getCountIndex(words) - STATISTICS_WIDTH;
  }

  private static int getCountIndex(long[] words) {
    return words.length - 1 - HIDDEN_WIDTH;
  }
}
