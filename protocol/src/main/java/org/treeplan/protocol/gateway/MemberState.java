package org.treeplan.protocol.gateway;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.admission.Offer;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.timing.Timeouts;

/** What a relay remembers about one member between iterations. */
final class MemberState {
  final int host;

  long polledIteration;
  long polledBasis;
  long polledNanos;

  /** When the poll of {@link #polledIteration} was first sent. */
  long firstPolledNanos;

  /** Of the latest answer; negative before the first. */
  long latencyNanos = -1;

  /** The time of the first poll since the member's last answer, if {@link #isSilent}. */
  long silentSinceNanos;

  boolean isSilent;
  long answeredIteration;
  MemberStatus status = MemberStatus.UNKNOWN;

  /** An answer that has not been reported, or whose move is not in a sum yet. */
  Message.@Nullable MemberAnswer heldAnswer;

  /** The answer with the member's current offset. It is kept until a batch is released. */
  Message.@Nullable MemberAnswer heldOffset;

  /** How often the held offset has been summed, and in which iteration last. */
  int summedCount;

  long summedIteration;

  /** The member's row in the open poll, if that includes it. */
  RelayIteration.@Nullable Row row;

  MemberState(int host) {
    this.host = host;
  }

  /** A slow member is not asked again until its reply would be stale or has probably been lost. */
  boolean needsPoll(long basis, long firstValidIteration, long nowNanos) {
    return answeredIteration == polledIteration
        || basis != polledBasis
        || polledIteration < firstValidIteration
        || nowNanos - polledNanos >= Timeouts.REPOLL_NANOS;
  }

  void recordPoll(long iteration, long basis, long nowNanos) {
    firstPolledNanos = iteration == polledIteration ? firstPolledNanos : nowNanos;
    polledIteration = iteration;
    polledBasis = basis;
    polledNanos = nowNanos;
    silentSinceNanos = isSilent ? silentSinceNanos : nowNanos;
    isSilent = true;
  }

  void holdAnswer(Message.MemberAnswer answer, long nowNanos) {
    // The time of an earlier poll is not kept, so the silence is only a lower bound.
    latencyNanos =
        answer.iteration() == polledIteration
            ? nowNanos - firstPolledNanos
            : Math.max(latencyNanos, nowNanos - silentSinceNanos);
    heldAnswer = answer;
    answeredIteration = answer.iteration();
    status = answer.status();
    isSilent = false;
    if (answer.offer().filter(Offer::isReplied).isPresent()) {
      heldOffset = answer;
      summedCount = 0;
    } else if (heldOffset != null && !hasSameOffer(heldOffset, answer)) {
      heldOffset = null;
    }
  }

  /** A held reply may come from plans or from a key that has been replaced. */
  void discardAnswers() {
    heldAnswer = null;
    heldOffset = null;
  }

  private static boolean hasSameOffer(Message.MemberAnswer held, Message.MemberAnswer answer) {
    return held.offer().equals(answer.offer().map(Offer::toReplied))
        && Arrays.equals(held.member().publicKey(), answer.member().publicKey());
  }
}
