package org.treeplan.protocol.crypto;

import java.util.Optional;

/**
 * The public-key operations of a host. A process supplies native code, and the simulator a model.
 */
public interface Cryptography {
  /** Returns the X25519 public key of {@code privateKey}. Thread-safe. */
  byte[] computePublicKey(byte[] privateKey);

  /** Returns the X25519 shared secret, which is all zeros for a low-order {@code peerPublicKey}. */
  byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey);

  /** Encrypts {@code plaintext} to the owner of {@code publicKey}, bound to {@code context}. */
  byte[] seal(byte[] publicKey, byte[] context, byte[] plaintext);

  /** Reverses {@link #seal}. Returns empty if the key, the context or any byte differs. */
  Optional<byte[]> open(byte[] privateKey, byte[] publicKey, byte[] context, byte[] ciphertext);

  /** Returns whether {@code signature} is from {@link LedgerKey#sign}. */
  boolean isSignedByLedger(byte[] message, byte[] signature);
}
