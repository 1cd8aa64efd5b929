package org.treeplan.protocol.member;

import java.nio.ByteBuffer;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Pack;
import org.treeplan.protocol.token.Token;

/** One agent's keys for the tokens of one date. All functions are SipHash-2-4. Thread-safe. */
final class TokenKey {
  private static final int KEY_BYTES = 16;

  /** Keeps the outputs for one input independent. */
  private enum Purpose {
    PAD,
    DIGEST,
    DECISION,
    FOLLOWING
  }

  private final KeyParameter key;

  TokenKey(AgentIdentity identity, String date) {
    key = new KeyParameter(identity.deriveDateKey("token", date), 0, KEY_BYTES);
  }

  long computeDigest(CountedPlan plan) {
    ByteBuffer content =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES * (4 + plan.watts().length))
            .putLong(plan.localCost())
            .putInt(plan.isMoved() ? 1 : 0)
            .putInt(plan.ownSlotCount())
            .putInt(plan.joinFreeze().firstSlot())
            .putInt(plan.joinFreeze().endSlot());
    content.asIntBuffer().put(plan.watts());
    return computeHash(Purpose.DIGEST, content.array());
  }

  /** Returns a token without a tag. No {@code nonce} may be used for two digests. */
  Token encryptDigest(long digest, long nonce) {
    return new Token(nonce, digest ^ computeHash(Purpose.PAD, nonce), 0);
  }

  long decryptDigest(Token token) {
    return token.ciphertext() ^ computeHash(Purpose.PAD, token.nonce());
  }

  /** Returns the private seed of the choice and the coin in the reply with {@code nonce}. */
  long deriveDecisionSeed(long nonce) {
    return computeHash(Purpose.DECISION, nonce);
  }

  /** Returns the private seed of the {@link FollowRule}, which is the same in all runs. */
  long deriveFollowingSeed() {
    return computeHash(Purpose.FOLLOWING, 0);
  }

  private long computeHash(Purpose purpose, long input) {
    return computeHash(purpose, Pack.longToLittleEndian(input));
  }

  @SuppressWarnings("EnumOrdinal") // Stored tokens depend on the order of the purposes.
  private long computeHash(Purpose purpose, byte[] input) {
    SipHash function = new SipHash();
    function.init(key);
    function.update(input, 0, input.length);
    function.update((byte) purpose.ordinal());
    return function.doFinal();
  }
}
