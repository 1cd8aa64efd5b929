package org.treeplan.protocol.privacy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Decides which sums may be opened. The coordinator plans by these rules, and each holder enforces
 * them by itself.
 */
public record OpeningPolicy(int minMovers) {

  /** More openings let linear combinations isolate a member (journal/0002-privacy.md). */
  private static final double OPENINGS_PER_MEMBER = 0.4;

  public boolean isPrivate() {
    return minMovers > 1;
  }

  /** Slow homes are a known group, so their late replies do not count as members of a sum. */
  public boolean canOpenStatistics(SumSize size) {
    return size.memberCount() - (isPrivate() ? size.lateCount() : 0) >= minMovers;
  }

  public boolean canOpenMoves(SumSize size) {
    return canOpenStatistics(size) && hidesMovers(size);
  }

  /** Offsets that keep their energy hide each other, but not the energy of any other one. */
  public boolean canOpenOffsets(SumSize size) {
    return hidesMovers(size)
        || (size.neutralCount() >= Math.max(minMovers, size.memberCount())
            && hidesLookahead(size.lookaheadMoverCount()))
        || (size.exposedCount() > 0 && size.exposedCount() == size.memberCount());
  }

  private boolean hidesMovers(SumSize size) {
    return size.moverCount() >= minMovers && hidesLookahead(size.lookaheadMoverCount());
  }

  /**
   * A run extends short plans by a public rule, so their share can be subtracted from a sum's
   * lookahead. Returns whether the remainder is empty or has enough movers of its own.
   */
  public boolean hidesLookahead(int lookaheadMoverCount) {
    return lookaheadMoverCount == 0 || lookaheadMoverCount >= minMovers;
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
