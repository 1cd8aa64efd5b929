package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ZoneCover;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.SumSize;
import org.treeplan.protocol.run.RunRequest;

/**
 * Keeps one zone live under {@link OpeningPolicy#hidesLookahead}. If too few members change the
 * lookahead, the next move forbids such changes, and the next join asks for more of them. See
 * journal/0230-lookahead-movers.md.
 */
final class LookaheadGate {
  /** The lookahead movers that a repeated join aims for, per one that is needed. */
  private static final double COVER_MARGIN = 2;

  private final OpeningPolicy policy;
  private double joinFactor = 1;
  private boolean wasMoveWithheld;

  LookaheadGate(OpeningPolicy policy) {
    this.policy = policy;
  }

  /** Returns the next {@link ZoneCover#lookaheadFactor}. */
  double getFactor(IterationKind kind) {
    if (kind == IterationKind.JOIN) {
      return joinFactor;
    }
    return wasMoveWithheld ? 0 : 1;
  }

  /** Records the {@code size} of all replies to a poll with {@code cover}. */
  void recordMoves(ZoneCover cover, SumSize size) {
    wasMoveWithheld = cover.lookaheadFactor() > 0 && !policy.hidesLookahead(size);
  }

  /**
   * Returns whether a sum of joins hides its lookahead. If not, the next attempt has more cover or,
   * once all members have been asked, omits the joins that need it.
   */
  boolean recordJoins(RunRequest request, Poll poll, ZoneCover cover, SumSize size) {
    // The default plans of a repeated round 0 cancel against the earlier sum, except for absent
    // members.
    boolean needsMovers =
        !poll.hasRounds()
            && poll.grant().grant().includesLookahead()
            && cover.lookaheadFactor() > 0;
    // Under prices, a short plan's join changes the lookahead, and its cover by short plans does
    // not.
    needsMovers |=
        poll.hasRounds()
            && request.includesLookahead()
            && request.countsUnderPrices()
            && size.joinCount() < policy.minMovers();
    boolean isHidden =
        policy.hidesLookahead(size) && !(needsMovers && size.lookaheadMoverCount() == 0);
    double share = cover.share() * joinFactor;
    if (isHidden || joinFactor == 0) {
      joinFactor = 1;
    } else if (share > 0 && share < 1) {
      joinFactor *= COVER_MARGIN * policy.minMovers() / (1 + size.lookaheadMoverCount());
    } else if (poll.hasRounds()) {
      joinFactor = share == 0 && joinFactor == 1 ? COVER_MARGIN : 0;
    }
    return isHidden;
  }

  /**
   * Returns the least cover share of a late join. Many joiners need no cover, except in the
   * lookahead.
   */
  double computeMinCoverShare(int activeCount) {
    return joinFactor > 1 ? Math.min(1, policy.minMovers() / (activeCount + 1.0)) : 0;
  }

  /** Merges the pools that have too few lookahead movers. At most one such pool remains. */
  List<List<Batch>> mergePools(List<List<Batch>> pools) {
    List<List<Batch>> merged = new ArrayList<>();
    List<Batch> remainder = new ArrayList<>();
    for (List<Batch> pool : pools) {
      if (policy.hidesLookahead(Batch.sumSizes(pool))) {
        merged.add(new ArrayList<>(pool));
        continue;
      }
      remainder.addAll(pool);
      if (policy.hidesLookahead(Batch.sumSizes(remainder))) {
        merged.add(remainder);
        remainder = new ArrayList<>();
      }
    }
    if (!remainder.isEmpty()) {
      List<Batch> last = remainder;
      merged.stream()
          .filter(pool -> Batch.sumSizes(pool).lookaheadMoverCount() > 0)
          .min(Comparator.comparingInt(List::size))
          .ifPresentOrElse(pool -> pool.addAll(last), () -> merged.add(last));
    }
    return merged;
  }
}
