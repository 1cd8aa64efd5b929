package org.treeplan.protocol.message;

import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.token.Token;

/**
 * A member's masked delta and its fresh token.
 *
 * @param basis names the member, the token and the holders from which the reply was computed. A
 *     move that misses its iteration stays valid for as long as its basis is current
 * @param words in the {@link ReplyLayout}; their nonce is the token's iteration
 * @param maskResiduals per holder, {@link ReplyLayout#computeResidual} of the mask. The relay
 *     verifies the reply against them, and the coordinator compares them with the holders'
 * @param hiddenCounts per holder, {@link ReplyLayout#encodeHiddenCounts} plus a mask of that holder
 *     alone. The operator knows whose plans are long, so it must not learn a cohort's counts
 */
public record MaskedReply(
    long basis, long[] words, Token token, long[] maskResiduals, long[] hiddenCounts) {
  /** Returns the basis of the reply of {@code agent} to {@code poll}. */
  public static long computeBasis(
      Poll poll, long holderSetId, LookaheadMode mode, int agent, Token baseToken) {
    long rules =
        4L * poll.seenCount()
            + (poll.kind().asksForUpdate() ? 2 : 0)
            + (mode == LookaheadMode.DAY_ONLY ? 1 : 0);
    return SplitMix.mix(SplitMix.mix(holderSetId + rules, agent), baseToken.nonce())
        + baseToken.tag();
  }

  /** Binds an update to the change that its member states, so a damaged statement voids it. */
  public static long bindChange(long basis, Change change) {
    return SplitMix.mix(SplitMix.mix(basis, change.changedParts()), change.anonymousParts())
        + (change.isExposed() ? 1 : 0)
        + 2L * change.minRepeaterCount();
  }
}
