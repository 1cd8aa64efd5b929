package org.treeplan.protocol.coordinator;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.ZoneCover;
import org.treeplan.protocol.run.RunRequest;

/** Decides which of the late replies that the relays keep may still be summed. */
final class ReplyValidity {
  private @Nullable Poll previous;
  private long firstValidIteration;
  private long releasedJoinIteration;
  private boolean needsFreshJoins;

  void recordJoinRelease(long iteration) {
    releasedJoinIteration = iteration;
  }

  /** Makes the next sum of joins poll its members again, so that prompt ones are not late in it. */
  void requestFreshJoins() {
    needsFreshJoins = true;
  }

  /** Returns the rules of the next iteration. */
  Message.RelayRules createRules(RunRequest request, Poll poll, long waitNanos) {
    // An iteration that awaits everyone does so to get all regrets at the same prices.
    boolean needsFreshReplies =
        waitNanos > 0
            && (poll.kind() == IterationKind.MOVE
                || (poll.kind() == IterationKind.JOIN && request.search().isClassic()));
    // A kept join that changes the lookahead would block the other joins again.
    needsFreshReplies |=
        poll.kind() == IterationKind.JOIN
            && poll.hasRounds()
            && poll.covers().stream().anyMatch(cover -> cover.lookaheadFactor() == 0);
    if (poll.kind() == IterationKind.JOIN) {
      needsFreshReplies |= needsFreshJoins;
      needsFreshJoins = false;
    }
    if (previous == null || needsFreshReplies || !haveEquivalentReplies(previous, poll)) {
      firstValidIteration = poll.iteration();
    }
    previous = poll;
    return new Message.RelayRules(
        request.getSlotCount(),
        firstValidIteration,
        releasedJoinIteration,
        request.tree().closeFraction(),
        waitNanos);
  }

  static boolean haveEquivalentReplies(Poll first, Poll second) {
    // An epoch in between may be another coordinator's, with polls of any kind.
    return second.grant().grant().epoch() - first.grant().grant().epoch() <= 1
        && (first.kind() == IterationKind.DRY_RUN) == (second.kind() == IterationKind.DRY_RUN)
        && first.grant().grant().includesLookahead() == second.grant().grant().includesLookahead()
        && (first.hasRounds()
            || IntStream.range(0, Math.max(first.covers().size(), second.covers().size()))
                .allMatch(zone -> haveSimilarCover(first.getCover(zone), second.getCover(zone))));
  }

  /** The share varies with the joiner count, which must not void the joins of slow homes. */
  private static boolean haveSimilarCover(ZoneCover first, ZoneCover second) {
    return (first.share() < 1) == (second.share() < 1)
        && second.share() <= 1.25 * first.share()
        && first.lookaheadFactor() == second.lookaheadFactor();
  }
}
