package org.treeplan.protocol.message;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.optimize.Signal;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * The messages of one iteration, in the order of their first use. Members are named by their offset
 * in the cohort, and {@code words} follow {@link ReplyLayout}.
 */
public sealed interface AgentMessage {
  /**
   * Parent to child collector: starts an iteration, and through the token checksums tells the
   * decision of the previous one.
   *
   * @param orders one per cohort of the child's subtree, its own first
   * @param deferredJoinerCounts the root opens no join whose member count is in this range
   */
  record Down(
      Optional<Signal> signal,
      Timing timing,
      List<CohortOrder> orders,
      int parentTeam,
      CountRange deferredJoinerCounts)
      implements AgentMessage {}

  /** The counts from {@code start} (inclusive) to {@code end} (exclusive). */
  record CountRange(int start, int end) {
    public static final CountRange EMPTY = new CountRange(0, 0);

    public boolean contains(int count) {
      return count >= start && count < end;
    }
  }

  /**
   * The root's instructions for one cohort.
   *
   * @param tokenChecksum identifies the cohort's working tokens; 0 if the iteration needs none
   * @param polled the members to poll; empty for all that can reply
   */
  record CohortOrder(int team, long tokenChecksum, Optional<BitSet> polled) {}

  /** Collector to root, on a miss in its token cache. */
  record TokenRequest() implements AgentMessage {}

  record CohortTokens(TokenTable tokens) implements AgentMessage {}

  /** Collector to relay, with one token per polled member. */
  record RelayPoll(
      int group, Timing timing, Optional<MemberSignal> signal, BitSet polled, TokenTable tokens)
      implements AgentMessage {}

  record MemberPoll(Optional<MemberSignal> signal, Token token) implements AgentMessage {}

  /** Masked words and a fresh token. {@code digest} is 0 except in a join. */
  record MemberReply(long[] words, byte[] nonce, byte ciphertext, long digest)
      implements AgentMessage {}

  /** A member cannot reply; {@code cold} if only because its key agreement is still running. */
  record Abstention(boolean cold) implements AgentMessage {}

  /**
   * The sum of a group's replies, still masked.
   *
   * @param idleNanos how long the relay waited after most of the replies had arrived
   */
  record RelayReply(int group, Batch batch, long[] words, byte[] nonces, long idleNanos)
      implements AgentMessage {}

  /** Collector to holder: freezes the list of replies, and asks for the masks of the header. */
  record ReplyList(BitSet members, byte[] nonces) implements AgentMessage {}

  /** Holder to collector: its key agreement is still running. */
  record HolderCold() implements AgentMessage {}

  /**
   * Holder to collector. {@code parts} is empty for the header and otherwise echoes the request. A
   * single zero word acknowledges the {@link ForwardParts} of a join.
   */
  record MaskSum(BitSet parts, long[] words) implements AgentMessage {}

  /**
   * Collector to holder: asks for the body masks of its own cohort or of its children's pools. A
   * part is named by its lowest cohort.
   */
  record OpenParts(BitSet parts) implements AgentMessage {}

  /** Collector to holder: these parts stay masked, so their masks go to the parent's holder. */
  record ForwardParts(BitSet parts, int parentTeam) implements AgentMessage {}

  /** Holder to the holder on the same side of the parent cohort. */
  record PooledMask(int part, long[] words) implements AgentMessage {}

  /**
   * Child to parent collector. The reports of one iteration cover disjoint sets of cohorts.
   *
   * @param pool what is still masked; at the root, a pool whose masks were requested in vain
   * @param batches one per cohort that reported; tokens only where a proposal or the pool needs
   *     them
   * @param header the opened header words, summed over the subtree
   * @param statisticsCount the members whose statistics are in {@code header}
   * @param lateReplyCount replies of roles that just missed a timeout of the previous iteration
   * @param failedCohorts cohorts whose team should be replaced
   * @param isLast whether the sender reports nothing further in this iteration
   */
  record Report(
      int cohort,
      List<Proposal> proposals,
      Optional<Pool> pool,
      List<Batch> batches,
      long[] header,
      int statisticsCount,
      int lateReplyCount,
      BitSet failedCohorts,
      boolean isLast)
      implements AgentMessage {}

  /** An approved sum of whole batches. It is accepted or dropped together with their tokens. */
  record Proposal(long[] delta, BitSet cohorts) {}

  /** The body words of batches that are still masked. */
  record Pool(long[] words, int moverCount, BitSet cohorts) {}

  /**
   * The members that replied, and their tokens.
   *
   * @param cold whether keys or tokens were still being set up
   * @param latencyNanos typical time from the poll to a reply, or 0 if all relays or a holder timed
   *     out
   */
  record Batch(
      int cohort,
      BitSet members,
      byte[] ciphertexts,
      long[] digests,
      boolean cold,
      long latencyNanos) {
    public Batch withoutTokens() {
      return new Batch(cohort, members, new byte[0], new long[0], cold, latencyNanos);
    }

    public Batch withoutLatency() {
      return new Batch(cohort, members, ciphertexts, digests, cold, 0);
    }

    public TokenUpdate toUpdate(long iteration) {
      return new TokenUpdate(iteration, members, ciphertexts, digests);
    }
  }
}
