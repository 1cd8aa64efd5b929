package org.treeplan.protocol.message;

import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.token.Token;

/**
 * A member's masked delta and its fresh token.
 *
 * @param basis names the member, the token and the holders from which the reply was computed. A
 *     reply that misses its iteration stays valid for as long as its basis is current
 * @param words in the {@link ReplyLayout}; their nonce is the token's iteration
 * @param maskResiduals per holder, {@link ReplyLayout#computeResidual} of the mask. The relay
 *     verifies the reply against them, and the coordinator compares them with the holders'
 */
public record MaskedReply(long basis, long[] words, Token token, long[] maskResiduals) {
  public static long computeBasis(long teamId, int agent, Token baseToken) {
    return SplitMix.mix(SplitMix.mix(teamId, agent), baseToken.iteration()) + baseToken.tag();
  }
}
