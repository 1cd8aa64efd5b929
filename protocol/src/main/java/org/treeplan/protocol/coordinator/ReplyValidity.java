package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.timing.Timeouts;

/** Decides which of the late replies that the relays keep may still be summed. */
final class ReplyValidity {
  private @Nullable Poll previous;
  private BitSet previousSkippedCohorts = new BitSet();
  private long firstValidIteration;

  /** An update depends on no prices, so its replies outlive the moves between its roll calls. */
  private long firstValidUpdateIteration;

  private boolean needsFreshMoves;

  /** Voids all held replies, which were chosen without knowledge of a new seen total. */
  void voidReplies() {
    previous = null;
  }

  /** Voids the held moves, but not the held updates. */
  void voidMoveReplies() {
    needsFreshMoves = true;
  }

  /** Returns the rules of the next iteration. */
  Message.RelayRules createRules(
      RunRequest request,
      Poll poll,
      long waitNanos,
      BitSet skippedCohorts,
      boolean overlapsUpdate) {
    IterationKind kind = poll.kind();
    boolean voidsAll =
        previous == null
            || !haveEquivalentReplies(previous, poll)
            || (kind == IterationKind.UPDATE && previous.kind() != IterationKind.UPDATE_ROLL_CALL);
    // An iteration that awaits everyone does so to get all regrets at the same prices.
    needsFreshMoves |= kind == IterationKind.MOVE && waitNanos > 0;
    if (!(overlapsUpdate && kind.asksForUpdate())) {
      // A reply that is held for a skipped cohort answers prices of several iterations ago.
      previousSkippedCohorts.andNot(skippedCohorts);
      needsFreshMoves |= !previousSkippedCohorts.isEmpty();
      previousSkippedCohorts = (BitSet) skippedCohorts.clone();
    }
    if (voidsAll || (needsFreshMoves && kind == IterationKind.MOVE)) {
      firstValidIteration = poll.iteration();
      needsFreshMoves = false;
    }
    firstValidUpdateIteration = voidsAll ? poll.iteration() : firstValidUpdateIteration;
    // A home that has left an idle run would never learn that its kept move was approved.
    needsFreshMoves |= kind.isRollCall() && !overlapsUpdate;
    previous = poll;
    return new Message.RelayRules(
            request.getSlotCount(),
            kind.asksForUpdate() ? firstValidUpdateIteration : firstValidIteration,
            request.tree().closeFraction(),
            waitNanos)
        .withWait(
            waitNanos, overlapsUpdate && kind == IterationKind.UPDATE ? Timeouts.RESEND_NANOS : 0);
  }

  static boolean haveEquivalentReplies(Poll first, Poll second) {
    return !isAfterOtherCoordinator(first, second)
        && (first.kind() == IterationKind.DRY_RUN) == (second.kind() == IterationKind.DRY_RUN)
        && first.grant().grant().includesLookahead() == second.grant().grant().includesLookahead();
  }

  /** An epoch in between may be another coordinator's, with polls of any kind. */
  private static boolean isAfterOtherCoordinator(Poll first, Poll second) {
    return second.grant().grant().epoch() - first.grant().grant().epoch() > 1;
  }
}
