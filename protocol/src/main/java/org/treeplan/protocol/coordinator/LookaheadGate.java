package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;

/**
 * Forms one zone's pools so that holders will open them under {@link OpeningPolicy#canOpenDelta}.
 * It learns the lookahead movers only of whole pools with {@code min_movers} long plans. If too few
 * members change the lookahead, the next move forbids such changes. See
 * journal/0230-lookahead-movers.md.
 */
final class LookaheadGate {
  /** The lookahead movers that a pool is expected to have, per one that is needed. */
  private static final double MARGIN = 2;

  private final int minMovers;

  /** The lookahead movers per mover in the last move that permitted them; NaN before the first. */
  private double lookaheadShare = Double.NaN;

  private boolean wasMoveWithheld;

  LookaheadGate(int minMovers) {
    this.minMovers = minMovers;
  }

  boolean forbidsMoves(int longPlanCount) {
    return wasMoveWithheld || longPlanCount < minMovers;
  }

  /** Records the released {@code pools} of a move. */
  void recordPools(List<Pool> pools, boolean wasForbidden) {
    int moverCount =
        pools.stream().mapToInt(pool -> CheckedSum.sumSizes(pool.cohorts()).moverCount()).sum();
    int lookaheadCount = pools.stream().mapToInt(Pool::lookaheadMoverCount).sum();
    if (!wasForbidden && moverCount > 0) {
      lookaheadShare = (double) lookaheadCount / moverCount;
    }
    wasMoveWithheld =
        !wasForbidden
            && pools.stream()
                .anyMatch(pool -> !pool.opensDelta() && pool.lookaheadMoverCount() > 0);
  }

  /** The root may have rejected the move for its lookahead, which must not block other moves. */
  void recordRejection() {
    wasMoveWithheld = true;
  }

  /** Returns whether the count of lookahead movers in {@code pool} says nothing about one home. */
  boolean canCountMovers(List<CheckedSum> pool) {
    return countLongPlans(pool) == 0 || countLongPlans(pool) >= minMovers;
  }

  /** Merges the pools that are likely to have too few lookahead movers. */
  List<List<CheckedSum>> mergePools(List<List<CheckedSum>> pools, boolean isForbidden) {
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
          && (isForbidden || estimateMovers(remainder) >= MARGIN * minMovers)) {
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

  private static int countLongPlans(List<CheckedSum> pool) {
    return pool.stream().mapToInt(CheckedSum::longPlanCount).sum();
  }
}
