package org.treeplan.protocol.message;

import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.token.Token;

/**
 * A member's masked move and its fresh token, or its masked offset. The token of an offset is that
 * of the new anchor, and its blinded checksum is the change of the agent's.
 *
 * @param basis names the member, the token and the holders from which the reply was computed. A
 *     reply that misses its iteration stays valid for as long as its basis is current
 * @param words in the {@link ReplyLayout}; their nonce is the token's iteration
 * @param maskResiduals per holder, {@link ReplyLayout#computeResidual} of the mask. The relay
 *     verifies the reply against them, and the coordinator compares them with the holders'
 * @param lookaheadCounts per holder, 1 for a lookahead mover plus a mask of that holder alone. The
 *     operator knows whose plans are long, so it must not learn a cohort's count
 */
public record MaskedReply(
    long basis, long[] words, Token token, long[] maskResiduals, long[] lookaheadCounts) {
  public static long computeBasis(long holderSetId, int agent, Token baseToken) {
    return SplitMix.mix(SplitMix.mix(holderSetId, agent), baseToken.iteration()) + baseToken.tag();
  }

  /** Returns the basis of an offset, which no move changes. */
  public static long computeOffsetBasis(long holderSetId, int agent, Token baseToken, Poll poll) {
    return SplitMix.mix(SplitMix.mix(holderSetId, agent), baseToken.getAnchorDigest())
        + (poll.hasRounds() ? 1 : 4L * poll.fixedLookaheadZones().hashCode())
        + (poll.grant().grant().includesLookahead() ? 2 : 0);
  }
}
