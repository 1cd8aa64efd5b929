package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

/**
 * Forms one zone's pools so that holders will open them under {@link OpeningPolicy#canOpenDelta}.
 * It learns the lookahead movers only of whole pools with {@code min_movers} long plans. If too few
 * members change the lookahead or the delivery day, the next move forbids such changes. See
 * journal/0230-lookahead-movers.md and journal/1902-movers-of-the-day.md.
 */
final class LookaheadGate {
  /** The lookahead movers that a pool is expected to have, per one that is needed. */
  private static final double MARGIN = 2;

  private final int minMovers;

  /** The lookahead movers per mover in the last move that permitted them; NaN before the first. */
  private double lookaheadShare = Double.NaN;

  private LookaheadMode nextMode = LookaheadMode.FREE;

  /**
   * The mode after a pool that was withheld despite enough lookahead movers. It alternates while it
   * opens nothing.
   */
  private LookaheadMode fallbackMode = LookaheadMode.DAY_FIXED;

  /** The movers that a pool with long plans needs, so that enough of them change the day. */
  private int minPoolMoverCount;

  LookaheadGate(int minMovers) {
    this.minMovers = minMovers;
  }

  LookaheadMode selectMode(int longPlanCount) {
    return longPlanCount < minMovers ? LookaheadMode.FIXED : nextMode;
  }

  /** Records the released {@code pools} of a move in {@code mode}. */
  void recordPools(List<Pool> pools, LookaheadMode mode) {
    nextMode = LookaheadMode.FREE;
    if (mode != LookaheadMode.FREE) {
      if (mode == LookaheadMode.NIGHT_FIXED && pools.stream().noneMatch(Pool::opensDelta)) {
        nextMode = fallbackMode;
      } else if (mode == fallbackMode && pools.stream().noneMatch(Pool::opensDelta)) {
        fallbackMode = mode == LookaheadMode.FIXED ? LookaheadMode.DAY_FIXED : LookaheadMode.FIXED;
      }
      return;
    }
    int moverCount = pools.stream().mapToInt(LookaheadGate::countMovers).sum();
    if (moverCount > 0) {
      lookaheadShare =
          (double) pools.stream().mapToInt(Pool::lookaheadMoverCount).sum() / moverCount;
    }
    minPoolMoverCount = minPoolMoverCount * 3 / 4;
    for (Pool pool : pools) {
      if (pool.opensDelta() || pool.lookaheadMoverCount() == 0) {
        continue;
      }
      if (pool.lookaheadMoverCount() < minMovers) {
        nextMode = LookaheadMode.FIXED;
      } else {
        boolean lacksNights = pool.nightMoverCount() > 0 && pool.nightMoverCount() < minMovers;
        LookaheadMode fallback = lacksNights ? LookaheadMode.NIGHT_FIXED : fallbackMode;
        nextMode = nextMode == LookaheadMode.FREE ? fallback : nextMode;
        minPoolMoverCount = Math.max(minPoolMoverCount, 2 * countMovers(pool));
      }
    }
  }

  /** The root may have rejected the move for its lookahead, which must not block other moves. */
  void recordRejection() {
    nextMode = LookaheadMode.FIXED;
  }

  /** Returns whether the count of lookahead movers in {@code pool} says nothing about one home. */
  boolean canCountMovers(List<CheckedSum> pool) {
    return countLongPlans(pool) == 0 || countLongPlans(pool) >= minMovers;
  }

  /** Merges the pools that are likely to have too few lookahead movers. */
  List<List<CheckedSum>> mergePools(List<List<CheckedSum>> pools, LookaheadMode mode) {
    List<List<CheckedSum>> merged = new ArrayList<>();
    List<CheckedSum> remainder = new ArrayList<>();
    List<CheckedSum> lastLongPool = null;
    for (List<CheckedSum> pool : pools) {
      if (countLongPlans(pool) == 0) {
        merged.add(pool);
        continue;
      }
      remainder.addAll(pool);
      if (canCountMovers(remainder)
          && (!mode.permitsLookaheadMoves()
              || (estimateMovers(remainder) >= MARGIN * minMovers
                  && CheckedSum.sumSizes(remainder).moverCount() >= minPoolMoverCount))) {
        merged.add(remainder);
        lastLongPool = remainder;
        remainder = new ArrayList<>();
      }
    }
    if (lastLongPool != null) {
      lastLongPool.addAll(remainder);
    } else if (!remainder.isEmpty()) {
      merged.add(remainder);
    }
    return merged;
  }

  private double estimateMovers(List<CheckedSum> pool) {
    SumSize size = CheckedSum.sumSizes(pool);
    return size.moverCount()
        * (Double.isNaN(lookaheadShare)
            ? (double) countLongPlans(pool) / size.memberCount()
            : lookaheadShare);
  }

  private static int countMovers(Pool pool) {
    return CheckedSum.sumSizes(pool.cohorts()).moverCount();
  }

  private static int countLongPlans(List<CheckedSum> pool) {
    return pool.stream().mapToInt(CheckedSum::longPlanCount).sum();
  }
}
