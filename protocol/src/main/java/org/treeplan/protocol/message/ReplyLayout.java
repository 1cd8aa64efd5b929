package org.treeplan.protocol.message;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.privacy.LoadSketch;
import org.treeplan.protocol.privacy.SelectionSketch;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.privacy.ZoneLoads;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.Token;

/**
 * The 64-bit words of a member's reply. The three sections are opened separately, and each can be
 * verified by itself.
 *
 * <pre>
 * delta:      | an Aggregate | DifferenceLayout | LoadSketch | SelectionSketch | blinding |
 *                                                                 its checksum follows from the tokens
 * statistics: | statistics | mover flags | check word |           its checksum is zero
 * count:      | mover flags * COUNT_FACTOR |                      it decodes to a possible count
 * spare:      | ignored |                                         its masks hide the lookahead counts
 * </pre>
 *
 * <p>The flags are bit 0 for a mover, bit 21 for an offset that keeps its energy and bit 42 for an
 * exposed site; see {@link SumSize}. The blinding word is the change of the token's blinding, less
 * the checksum of the counts and the sketches.
 */
public final class ReplyLayout {
  public static final int STATISTICS_WIDTH = PlanChooser.STATISTIC_COUNT + 2;

  private static final int COUNT_BITS = 21;

  /** Odd, so that it has an inverse modulo 2^64, which maps a damaged count word out of range. */
  private static final long COUNT_FACTOR = 0x9E3779B97F4A7C15L;

  private static final long COUNT_FACTOR_INVERSE = 0xF1DE83E19937733DL;

  private ReplyLayout() {}

  public static int getWidth(int slotCount) {
    return getDeltaWidth(slotCount) + STATISTICS_WIDTH + 2;
  }

  public static int getDeltaWidth(int slotCount) {
    return Aggregate.getWidth(slotCount)
        + DifferenceLayout.WIDTH
        + LoadSketch.WIDTH
        + SelectionSketch.WIDTH
        + 1;
  }

  /** Adds the words of {@link DifferenceLayout#encodeReply}. */
  public static void addDifferenceCounts(long[] words, long[] counts) {
    addSketchTerms(words, getAggregateEnd(getStatisticsStart(words)), counts);
  }

  /** Adds the {@link LoadSketch} of the delivery day's watts in {@code words}. */
  public static void addLoadSketch(long[] words, int daySlotCount, long key) {
    addSketchTerms(
        words,
        getAggregateEnd(getStatisticsStart(words)) + DifferenceLayout.WIDTH,
        LoadSketch.encodeDelta(words, daySlotCount, key));
  }

  private static void addSketchTerms(long[] words, int start, long[] terms) {
    for (int index = 0; index < terms.length; index++) {
      addSketchTerm(words, start + index, terms[index]);
    }
  }

  /** Adds {@code sign} (1 or -1) times the load with {@code loadHash} to the sketch. */
  public static void addToSketch(long[] words, long loadHash, int sign) {
    long[] terms = new long[SelectionSketch.WIDTH];
    SelectionSketch.addLoad(terms, loadHash, sign);
    addSketchTerms(words, getStatisticsStart(words) - 1 - terms.length, terms);
  }

  private static void addSketchTerm(long[] words, int index, long term) {
    words[index] += term;
    words[getStatisticsStart(words) - 1] -= LinearChecksum.getCoefficient(index) * term;
  }

  /** Sets every word that follows the sketch. */
  public static void complete(
      long[] words, long blindingChange, long[] statistics, boolean moved, boolean isExposed) {
    complete(words, blindingChange, statistics, moved, isExposed, false);
  }

  /** Also sets the flag of an offset that keeps its energy. */
  public static void complete(
      long[] words,
      long blindingChange,
      long[] statistics,
      boolean moved,
      boolean isExposed,
      boolean isNeutral) {
    int start = getStatisticsStart(words);
    int countIndex = words.length - 2;
    words[start - 1] += blindingChange;
    System.arraycopy(statistics, 0, words, start, statistics.length);
    words[countIndex - 2] =
        (moved ? 1 : 0)
            + (isNeutral ? 1L << COUNT_BITS : 0)
            + (isExposed ? 1L << (2 * COUNT_BITS) : 0);
    words[countIndex - 1] = -LinearChecksum.compute(words, start, countIndex - 1);
    words[countIndex] = COUNT_FACTOR * words[countIndex - 2];
  }

  /**
   * Returns a linear function of all words. For an unmasked, intact reply it equals the change of
   * {@link Token#getBlindedChecksum}, which is public. Relays and holders can therefore verify each
   * reply without opening it.
   */
  public static long computeResidual(long[] words) {
    int start = getStatisticsStart(words);
    int countIndex = words.length - 2;
    return computeChecksum(words, 0, start)
        + computeChecksum(words, start, countIndex)
        + words[countIndex]
        - COUNT_FACTOR * words[countIndex - 2];
  }

  /** Returns the spare word and sets it to 0. */
  public static long takeSpareWord(long[] words) {
    long word = words[words.length - 1];
    words[words.length - 1] = 0;
    return word;
  }

  /**
   * Returns what the lookahead count of {@code side} adds to a residual. Equal counts of all {@code
   * sideCount} sides add up to 0.
   */
  public static long computeCountResidual(long count, int side, int sideCount) {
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
    return Arrays.copyOf(deltaSection, getAggregateEnd(deltaSection.length));
  }

  public static long[] getDifferenceCounts(long[] deltaSection) {
    int start = getAggregateEnd(deltaSection.length);
    return Arrays.copyOfRange(deltaSection, start, start + DifferenceLayout.WIDTH);
  }

  public static long[] getLoadSketch(long[] deltaSection) {
    int start = getAggregateEnd(deltaSection.length) + DifferenceLayout.WIDTH;
    return Arrays.copyOfRange(deltaSection, start, start + LoadSketch.WIDTH);
  }

  /** Returns the sketches of a batch that has these delta sections. */
  public static ZoneLoads getBatchLoads(Map<Integer, long[]> wordsByZone) {
    ZoneLoads loads = ZoneLoads.ROUND_ZERO;
    for (Map.Entry<Integer, long[]> zone : wordsByZone.entrySet()) {
      loads =
          loads.updateZone(
              zone.getKey(), sketch -> sketch.addOffsets(getLoadSketch(zone.getValue())));
    }
    return loads;
  }

  public static long[] getSketch(long[] deltaSection) {
    int end = deltaSection.length - 1;
    return Arrays.copyOfRange(deltaSection, end - SelectionSketch.WIDTH, end);
  }

  public static long getBlindingChange(long[] deltaSection) {
    return computeChecksum(deltaSection) - LinearChecksum.compute(getAggregate(deltaSection));
  }

  public static long[] getStatisticsSection(long[] words) {
    return Arrays.copyOfRange(words, getStatisticsStart(words), words.length - 2);
  }

  public static long[] getStatistics(long[] statisticsSection) {
    return Arrays.copyOf(statisticsSection, PlanChooser.STATISTIC_COUNT);
  }

  public static int getMoverCount(long[] statisticsSection) {
    return getLowCount(statisticsSection[PlanChooser.STATISTIC_COUNT]);
  }

  public static long getCountWord(long[] words) {
    return words[words.length - 2];
  }

  /** Returns the movers among {@code memberCount} members, or empty if a word is damaged. */
  public static Optional<SumSize> openMoverCounts(
      long maskedCount, long[] countMasks, int memberCount) {
    long counts = (maskedCount - Arrays.stream(countMasks).sum()) * COUNT_FACTOR_INVERSE;
    int moverCount = getLowCount(counts);
    int neutralCount = getLowCount(counts >>> COUNT_BITS);
    int exposedCount = (int) (counts >>> (2 * COUNT_BITS));
    return moverCount + neutralCount <= memberCount && exposedCount <= memberCount
        ? Optional.of(new SumSize(0, moverCount, exposedCount, 0, 0, neutralCount))
        : Optional.empty();
  }

  private static int getLowCount(long counts) {
    return (int) counts & ((1 << COUNT_BITS) - 1);
  }

  private static int getAggregateEnd(int deltaWidth) {
    return deltaWidth - 1 - SelectionSketch.WIDTH - LoadSketch.WIDTH - DifferenceLayout.WIDTH;
  }

  private static int getStatisticsStart(long[] words) {
    return words.length - 2 - STATISTICS_WIDTH;
  }
}
