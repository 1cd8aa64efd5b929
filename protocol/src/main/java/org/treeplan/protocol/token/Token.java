package org.treeplan.protocol.token;

import org.treeplan.protocol.crypto.SplitMix;

/**
 * An agent's selection, readable only by that agent.
 *
 * @param iteration the id of the poll that produced it, or 0 at the standard profile
 * @param ciphertext the plan index XOR a pad that depends on the agent's key and {@code iteration}
 * @param digest a keyed digest of the plan set that the index refers to
 * @param tag the blinded checksum plus a hash of the other components; 0 at the standard profile
 *     and in a token of ledger format 3
 */
public record Token(long iteration, byte ciphertext, long digest, long tag) {
  public static final Token STANDARD_PROFILE = new Token(0, (byte) 0, 0, 0);

  public boolean isJoined() {
    return iteration != 0;
  }

  /** Returns whether this token is a join or a revision, given its agent's {@code base} token. */
  public boolean hasOtherPlansThan(Token base) {
    return !base.isJoined() || digest != base.digest;
  }

  public Token withBlindedChecksum(long blindedChecksum) {
    return new Token(iteration, ciphertext, digest, blindedChecksum + hashContent());
  }

  /**
   * Returns the {@link LinearChecksum} of the plan plus a fresh, secret blinding value. It changes
   * if any component is damaged.
   */
  public long getBlindedChecksum() {
    return tag == 0 ? 0 : tag - hashContent();
  }

  private long hashContent() {
    return SplitMix.mix(SplitMix.mix(digest, iteration), ciphertext);
  }
}
