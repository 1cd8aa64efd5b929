package org.treeplan.protocol.member;

import java.util.function.BinaryOperator;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.run.TreeSettings;

/** An agent's credentials and privacy floor. Not a record, so the wire codec cannot encode it. */
public final class AgentIdentity {
  public static final int SECRET_BYTES = 32;

  private final int number;
  private final byte[] secret;
  private final int minMoversFloor;
  private final byte[] privateKey;
  private final BinaryOperator<byte[]> keyAgreement;

  /**
   * Creates an identity.
   *
   * @param number assigned by the ledger at enrollment
   * @param minMoversFloor the agent refuses a run whose {@code min_movers} is lower
   * @param keyAgreement maps a private key and a peer's public key to their shared secret, as
   *     {@link Keys#agreeSecret} does
   */
  public AgentIdentity(
      int number, byte[] secret, int minMoversFloor, BinaryOperator<byte[]> keyAgreement) {
    this.keyAgreement = keyAgreement;
    this.number = number;
    this.secret = secret.clone();
    this.minMoversFloor = minMoversFloor;
    privateKey = derivePrivateKey(secret);
  }

  /** Returns the X25519 public key that an agent with {@code secret} enrolls. */
  public static byte[] derivePublicKey(byte[] secret) {
    return Keys.computePublicKey(derivePrivateKey(secret));
  }

  public int getNumber() {
    return number;
  }

  /** Returns whether a run's settings meet this agent's privacy floor. */
  public boolean accepts(TreeSettings settings) {
    return settings.minMovers() >= minMoversFloor;
  }

  /** Returns the mask key of {@code member} and {@code holder}; this agent is one of the two. */
  public byte[] agreeMaskKey(byte[] peerPublicKey, long run, int member, int holder) {
    byte[] sharedSecret = keyAgreement.apply(privateKey, peerPublicKey);
    return Keys.deriveKey(sharedSecret, "mask", run, member, holder);
  }

  byte[] deriveKey(String label, long... context) {
    return Keys.deriveKey(secret, label, context);
  }

  private static byte[] derivePrivateKey(byte[] secret) {
    return Keys.deriveKey(secret, "x25519");
  }
}
