package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunRequest;

/** Decides which of the late replies that the relays keep may still be summed. */
final class ReplyValidity {
  private @Nullable Poll previous;
  private BitSet previousSkippedCohorts = new BitSet();
  private long firstValidIteration;

  /** Voids all held replies, which were chosen without knowledge of a new seen total. */
  void voidReplies() {
    previous = null;
  }

  /** Returns the rules of the next iteration. */
  Message.RelayRules createRules(
      RunRequest request, Poll poll, long waitNanos, BitSet skippedCohorts) {
    // An iteration that awaits everyone does so to get all regrets at the same prices.
    // A home that has left an idle run would never learn that its kept move was approved.
    boolean followsIdle = previous != null && previous.kind().isRollCall();
    boolean followsUpdateRollCall =
        previous != null && previous.kind() == IterationKind.UPDATE_ROLL_CALL;
    boolean needsFreshReplies =
        poll.kind() == IterationKind.MOVE
            ? waitNanos > 0 || followsIdle
            : poll.kind() == IterationKind.UPDATE && !followsUpdateRollCall;
    // A reply that is held for a skipped cohort answers prices of several iterations ago.
    previousSkippedCohorts.andNot(skippedCohorts);
    needsFreshReplies |= !previousSkippedCohorts.isEmpty();
    previousSkippedCohorts = (BitSet) skippedCohorts.clone();
    if (previous == null || needsFreshReplies || !haveEquivalentReplies(previous, poll)) {
      firstValidIteration = poll.iteration();
    }
    previous = poll;
    return new Message.RelayRules(
        request.getSlotCount(), firstValidIteration, request.tree().closeFraction(), waitNanos);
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
