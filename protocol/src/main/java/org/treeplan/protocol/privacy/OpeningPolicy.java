package org.treeplan.protocol.privacy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Decides which sums of one zone may be opened. The coordinator plans by these rules, and each
 * holder enforces them by itself.
 */
public record OpeningPolicy(int minMovers) {

  /** More openings let linear combinations isolate a member (journal/0002-privacy.md). */
  private static final double OPENINGS_PER_MEMBER = 0.4;

  public boolean isPrivate() {
    return minMovers > 1;
  }

  /**
   * Slow homes are a known group, so their late replies do not count as members of a sum. An update
   * has no statistics.
   */
  public boolean canOpenStatistics(SumSize size) {
    return size.isUpdate()
        || size.memberCount() - (isPrivate() ? size.lateCount() : 0) >= minMovers;
  }

  /**
   * Returns whether each {@link Part} has no mover or enough of them. An update is made anonymous
   * by its {@link UpdateSelection}, and the energy of moves is exempt.
   */
  public boolean canOpenDelta(SumSize size) {
    PartCounts parts = size.parts();
    int nightMoverCount = parts.lookaheadMoverCount() == 0 ? 0 : parts.nightMoverCount();
    if (size.isUpdate()) {
      return IntStream.of(
              size.moverCount(),
              parts.energyMoverCount(),
              parts.lookaheadMoverCount(),
              nightMoverCount)
          .allMatch(count -> count == 0 || count >= minMovers);
    }
    return canOpenStatistics(size)
        && hidesMovers(size.moverCount(), size.anonymousCount())
        && hidesPart(parts.loadMoverCount(), parts.loadAnonymousCount())
        && hidesPart(parts.lookaheadMoverCount(), parts.lookaheadAnonymousCount())
        && hidesPart(nightMoverCount, parts.nightAnonymousCount());
  }

  private boolean hidesPart(int moverCount, int anonymousCount) {
    return moverCount == 0 || hidesMovers(moverCount, anonymousCount);
  }

  private boolean hidesMovers(int moverCount, int anonymousCount) {
    return moverCount >= minMovers && (!isPrivate() || anonymousCount >= minMovers);
  }

  /** Returns whether cohorts of {@code memberCount} members must be drawn again. */
  public boolean needsRedraw(int openingCount, int memberCount) {
    return isPrivate() && openingCount >= OPENINGS_PER_MEMBER * memberCount;
  }

  /**
   * Splits the sums of a zone's cohorts into pools of consecutive ones. Only a sole pool can have
   * too low an anonymity count, or fewer movers than {@code poolMoverCount}, which the root
   * chooses.
   */
  public <T> List<List<T>> formPools(List<T> sums, Function<T, SumSize> sizes, int poolMoverCount) {

    List<List<T>> pools = new ArrayList<>();
    List<T> remainder = new ArrayList<>();
    SumSize size = SumSize.EMPTY;
    for (T sum : sums) {
      remainder.add(sum);
      size = size.add(sizes.apply(sum));
      if (!isPrivate()
          || (size.moverCount() >= poolMoverCount
              && hidesMovers(size.moverCount(), size.anonymousCount()))) {
        pools.add(remainder);
        remainder = new ArrayList<>();
        size = SumSize.EMPTY;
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
