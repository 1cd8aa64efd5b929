package org.treeplan.protocol.message;

import java.util.Arrays;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.Aggregate;

/**
 * The 64-bit words of a member's reply. Header and body are opened separately, and each has a word
 * that must open to zero.
 *
 * <pre>
 * body:   | delta (an Aggregate) | zero |
 * header: | statistics | moved flag | zero |
 * </pre>
 */
public final class ReplyLayout {
  public static final int HEADER_WIDTH = PlanChooser.STATISTIC_COUNT + 2;

  private ReplyLayout() {}

  public static int getWidth(int slotCount) {
    return Aggregate.getWidth(slotCount) + 1 + HEADER_WIDTH;
  }

  public static void setHeader(long[] words, long[] statistics, boolean moved) {
    System.arraycopy(statistics, 0, words, words.length - HEADER_WIDTH, statistics.length);
    words[words.length - 2] = moved ? 1 : 0;
  }

  /** Returns the header; without the statistics unless {@code withStatistics} is set. */
  public static long[] getHeader(long[] words, boolean withStatistics) {
    long[] header = Arrays.copyOfRange(words, words.length - HEADER_WIDTH, words.length);
    if (!withStatistics) {
      Arrays.fill(header, 0, PlanChooser.STATISTIC_COUNT, 0);
    }
    return header;
  }

  public static long[] getBody(long[] words) {
    return Arrays.copyOf(words, words.length - HEADER_WIDTH);
  }

  /** Returns whether the check word of an opened header or body is zero. */
  public static boolean isOpened(long[] part) {
    return part[part.length - 1] == 0;
  }

  public static int getMoverCount(long[] header) {
    return (int) header[PlanChooser.STATISTIC_COUNT];
  }

  public static long[] getStatistics(long[] header) {
    return Arrays.copyOf(header, PlanChooser.STATISTIC_COUNT);
  }

  public static long[] getDelta(long[] body) {
    return Arrays.copyOf(body, body.length - 1);
  }
}
