package org.treeplan.protocol.gateway;

import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.timing.Timeouts;

/** What a relay remembers about one member between iterations. */
final class MemberState {
  final int host;

  long polledIteration;
  long polledBasis;
  long polledNanos;

  /**
   * Names the tokens and rules of the latest poll, which all since {@link #viewIteration} share.
   */
  private long viewId;

  private long viewIteration;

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

  /** Whether a roll call has kept {@link #heldAnswer}, and had it in time. */
  boolean isHeldAnswerPrompt;

  /** The member's row in the open poll, if that includes it. */
  RelayIteration.@Nullable Row row;

  MemberState(int host) {
    this.host = host;
  }

  /** A slow member is not asked again until its reply would be stale or has probably been lost. */
  boolean needsPoll(long basis, long currentViewId, long firstValidIteration, long nowNanos) {
    return answeredIteration == polledIteration
        || basis != polledBasis
        || currentViewId != viewId
        || polledIteration < firstValidIteration
        || nowNanos - polledNanos >= Timeouts.REPOLL_NANOS;
  }

  /**
   * Returns whether the answer to {@code iteration} is about the view with {@code currentViewId}.
   */
  boolean hasView(long iteration, long currentViewId) {
    return currentViewId == viewId && iteration >= viewIteration;
  }

  void recordPoll(long iteration, long basis, long currentViewId, long nowNanos) {
    viewIteration = currentViewId == viewId ? viewIteration : iteration;
    viewId = currentViewId;
    firstPolledNanos = iteration == polledIteration ? firstPolledNanos : nowNanos;
    polledIteration = iteration;
    polledBasis = basis;
    polledNanos = nowNanos;
    silentSinceNanos = isSilent ? silentSinceNanos : nowNanos;
    isSilent = true;
  }

  /** The time for which the latest poll has waited at the gateway is no latency of the member. */
  void recordDeparture(long nowNanos) {
    firstPolledNanos = firstPolledNanos == polledNanos ? nowNanos : firstPolledNanos;
    silentSinceNanos = silentSinceNanos == polledNanos ? nowNanos : silentSinceNanos;
    polledNanos = nowNanos;
  }

  /** Returns the time since the latest poll, or an earlier unanswered one, left the gateway. */
  long getWaitedNanos(long nowNanos) {
    return Math.max(nowNanos - firstPolledNanos, isSilent ? nowNanos - silentSinceNanos : 0);
  }

  void holdAnswer(Message.MemberAnswer answer, long nowNanos) {
    // The time of an earlier poll is not kept, so the silence is only a lower bound.
    latencyNanos =
        answer.iteration() == polledIteration
            ? nowNanos - firstPolledNanos
            : Math.max(latencyNanos, nowNanos - silentSinceNanos);
    heldAnswer = answer;
    isHeldAnswerPrompt = false;
    answeredIteration = answer.iteration();
    status = answer.status();
    isSilent = false;
  }
}
