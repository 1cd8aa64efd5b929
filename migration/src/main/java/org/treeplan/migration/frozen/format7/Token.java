package org.treeplan.migration.frozen.format7;

/**
 * Names the plan at which a total counts an agent. Only that agent can read it, in every run of the
 * date.
 *
 * @param nonce see {@code computeNonce}; 0 at the standard profile
 * @param ciphertext a keyed digest of the counted plan, XOR a pad that depends on the agent's key
 *     for the date and on {@code nonce}
 * @param tag the blinded checksum plus a hash of the other components; 0 at the standard profile
 *     and in a final run
 */
public record Token(long nonce, long ciphertext, long tag) {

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
