package org.treeplan.migration.frozen.run;

/**
 * An agent's recorded plan, readable only by that agent: an anchor plus a shift. The anchor is the
 * default plan of one plan set, or the standard profile. The shift is a candidate minus the default
 * plan of its own set.
 *
 * @param iteration the id of the poll that selected the candidate, or 0 for a shift of zero
 * @param ciphertext the plan index XOR a pad that depends on the agent's key and {@code iteration}
 * @param digest a keyed digest of the candidate's plan set; 0 if the token names none
 * @param tag the blinded checksum plus a hash of the other components; 0 at the standard profile
 *     and in a final run
 * @param anchor {@link #getAnchorDigest}, or 0 if that equals {@code digest}
 */
public record Token(long iteration, byte ciphertext, long digest, long tag, long anchor) {
  public static final Token STANDARD_PROFILE = new Token(0, (byte) 0, 0, 0);

  /** The anchor digest that stands for the standard profile. */
  static final long PROFILE_DIGEST = -1;

  /** Creates a token that is anchored at the plan set of its candidate. */
  public Token(long iteration, byte ciphertext, long digest, long tag) {
    this(iteration, ciphertext, digest, tag, 0);
  }

  /** Returns whether this token names any plan set. */
  public boolean isJoined() {
    return iteration != 0 || digest != 0;
  }

  /** Returns whether the anchor is a default plan, and not the standard profile. */
  public boolean isAnchored() {
    return getAnchorDigest() != PROFILE_DIGEST;
  }

  /** Returns the digest of the plan set whose default plan is the anchor. */
  public long getAnchorDigest() {
    if (anchor != 0) {
      return anchor;
    }
    return isJoined() ? digest : PROFILE_DIGEST;
  }

  /** Returns whether the candidate or the anchor is of another plan set than in {@code base}. */
  public boolean hasOtherPlansThan(Token base) {
    return digest != base.digest || getAnchorDigest() != base.getAnchorDigest();
  }

  /** Returns a token with this anchor, another candidate and no tag. */
  public Token withShift(long newIteration, byte newCiphertext, long newDigest) {
    return createUntagged(newIteration, newCiphertext, newDigest, getAnchorDigest());
  }

  /** Returns a token with this anchor, a shift of zero and no tag. */
  public Token withoutShift() {
    return isAnchored() ? withShift(0, (byte) 0, getAnchorDigest()) : STANDARD_PROFILE;
  }

  /** Returns a token with this shift, whose blinded checksum differs by {@code checksumChange}. */
  public Token withAnchor(long anchorDigest, long checksumChange) {
    return createUntagged(iteration, ciphertext, digest, anchorDigest)
        .withBlindedChecksum(getBlindedChecksum() + checksumChange);
  }

  public Token withBlindedChecksum(long blindedChecksum) {
    return new Token(iteration, ciphertext, digest, blindedChecksum + hashContent(), anchor);
  }

  public Token withoutTag() {
    return new Token(iteration, ciphertext, digest, 0, anchor);
  }

  /**
   * Returns the {@link LinearChecksum} of the plan plus a fresh, secret blinding value. It changes
   * if any component is damaged.
   */
  public long getBlindedChecksum() {
    return tag == 0 ? 0 : tag - hashContent();
  }

  private static Token createUntagged(
      long iteration, byte ciphertext, long digest, long anchorDigest) {
    return new Token(iteration, ciphertext, digest, 0, anchorDigest == digest ? 0 : anchorDigest);
  }

  private long hashContent() {
    return SplitMix.mix(SplitMix.mix(digest, iteration), ciphertext) + anchor;
  }
}
