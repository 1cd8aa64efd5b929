package org.treeplan.protocol.crypto;

import java.util.Arrays;
import java.util.Optional;

/**
 * Accepts only {@link #createValidSignature}, agrees one secret with every peer, and seals nothing.
 */
public final class FakeCryptography implements Cryptography {
  public static byte[] createValidSignature() {
    return new byte[] {1};
  }

  @Override
  public byte[] computePublicKey(byte[] privateKey) {
    return Keys.computePublicKey(privateKey);
  }

  @Override
  public byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey) {
    return new byte[Keys.KEY_BYTES];
  }

  @Override
  public byte[] seal(byte[] publicKey, byte[] context, byte[] plaintext) {
    return plaintext;
  }

  @Override
  public Optional<byte[]> open(
      byte[] privateKey, byte[] publicKey, byte[] context, byte[] ciphertext) {
    return Optional.of(ciphertext);
  }

  @Override
  public boolean isSignedByLedger(byte[] message, byte[] signature) {
    return Arrays.equals(signature, createValidSignature());
  }
}
