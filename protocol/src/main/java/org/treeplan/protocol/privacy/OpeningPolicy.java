package org.treeplan.protocol.privacy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Decides which sums may be opened. The coordinator plans by these rules, and each holder enforces
 * them by itself.
 */
public record OpeningPolicy(int minMovers) {

  /**
   * Fewer other changes let regression recover a latecomer (journal/0100-who-holds-the-masks.md).
   */
  private static final int JOIN_COVER_COUNT = 512;

  /** More openings let linear combinations isolate a member (journal/0002-privacy.md). */
  private static final double OPENINGS_PER_MEMBER = 0.4;

  public boolean isPrivate() {
    return minMovers > 1;
  }

  /**
   * Slow homes are a known group, so their late replies do not count as members of a sum. The joins
   * of round 0, with a {@code participantCount} of 0, are kept for a retry and are never late.
   */
  public boolean canOpenStatistics(SumSize size, int participantCount) {
    boolean isFirstJoin = participantCount == 0 && size.joinCount() >= size.memberCount();
    return size.memberCount() - (isPrivate() && !isFirstJoin ? size.lateCount() : 0) >= minMovers;
  }

  public boolean canOpenDelta(SumSize size, int participantCount) {
    return hidesLookahead(size)
        && size.moverCount()
            >= (size.joinCount() > 0 ? getMinJoinMovers(participantCount) : minMovers);
  }

  /**
   * A run extends short plans by a public rule, so their share can be subtracted from a sum's
   * lookahead. Returns whether the remainder is empty or has enough movers of its own.
   */
  public boolean hidesLookahead(SumSize size) {
    return size.lookaheadMoverCount() == 0 || size.lookaheadMoverCount() >= minMovers;
  }

  /**
   * Returns the fewest movers in a sum with a join, when {@code participantCount} homes take part.
   */
  public int getMinJoinMovers(int participantCount) {
    return isPrivate()
        ? Math.max(minMovers, 1 + Math.min(JOIN_COVER_COUNT, participantCount / 3))
        : 1;
  }

  /** Returns whether cohorts of {@code memberCount} members must be drawn again. */
  public boolean needsRedraw(int openingCount, int memberCount) {
    return isPrivate() && openingCount >= OPENINGS_PER_MEMBER * memberCount;
  }

  /**
   * Splits the sums of a zone's cohorts into pools of consecutive ones. Only a sole pool can have
   * fewer movers than {@code poolMoverCount}, which the root chooses.
   */
  public <T> List<List<T>> formPools(
      List<T> sums, ToIntFunction<T> moverCounts, int poolMoverCount) {
    long threshold = isPrivate() ? Math.max(minMovers, poolMoverCount) : 0;
    List<List<T>> pools = new ArrayList<>();
    List<T> remainder = new ArrayList<>();
    int moverCount = 0;
    for (T sum : sums) {
      remainder.add(sum);
      moverCount += moverCounts.applyAsInt(sum);
      if (moverCount >= threshold) {
        pools.add(remainder);
        remainder = new ArrayList<>();
        moverCount = 0;
      }
    }
    if (!pools.isEmpty()) {
      pools.get(pools.size() - 1).addAll(remainder);
    } else if (!remainder.isEmpty()) {
      pools.add(remainder);
    }
    return pools;
  }
}
