package org.treeplan.protocol.token;

import org.treeplan.protocol.crypto.SplitMix;

/**
 * Names the plan at which a total counts an agent. Only that agent can read it, in every run of the
 * date.
 *
 * @param nonce see {@link #computeNonce}; 0 at the standard profile
 * @param ciphertext a keyed digest of the counted plan, XOR a pad that depends on the agent's key
 *     for the date and on {@code nonce}
 * @param tag the blinded checksum plus a hash of the other components; 0 at the standard profile
 *     and in a final run
 */
public record Token(long nonce, long ciphertext, long tag) {
  public static final Token STANDARD_PROFILE = new Token(0, 0, 0);

  /**
   * Returns the nonce of the tokens that answer {@code iteration} of the run with key {@code run}.
   */
  public static long computeNonce(long run, long iteration) {
    return SplitMix.mix(run, 0) + iteration;
  }

  /**
   * Returns the iteration that this token answers, if the run with key {@code run} has polled it.
   */
  public long getIteration(long run) {
    return nonce - computeNonce(run, 0);
  }

  /** Returns whether this token names a plan, and not the standard profile. */
  public boolean isJoined() {
    return nonce != 0;
  }

  public Token withBlindedChecksum(long blindedChecksum) {
    return new Token(nonce, ciphertext, blindedChecksum + hashContent());
  }

  public Token withoutTag() {
    return new Token(nonce, ciphertext, 0);
  }

  /**
   * Returns the {@link LinearChecksum} of the plan plus a fresh, secret blinding value. It changes
   * if any component is damaged.
   */
  public long getBlindedChecksum() {
    return tag == 0 ? 0 : tag - hashContent();
  }

  private long hashContent() {
    return SplitMix.mix(ciphertext, nonce);
  }
}
