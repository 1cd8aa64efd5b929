package org.treeplan.node.crypto;

import java.security.PublicKey;
import java.security.Security;
import java.util.Arrays;
import java.util.Optional;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.Keys;

/** {@link Cryptography} in Java. Sealing is HPKE base mode with X25519, SHA-256 and AES-128-GCM. */
final class PortableCryptography implements Cryptography {
  private static final byte[] NO_ASSOCIATED_DATA = {};

  private final HPKE hpke =
      new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
  private final PublicKey ledgerKey;

  PortableCryptography(PublicKey ledgerKey) {
    this.ledgerKey = ledgerKey;
  }

  @Override
  public byte[] computePublicKey(byte[] privateKey) {
    return Keys.computePublicKey(privateKey);
  }

  @Override
  public byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey) {
    byte[] secret = new byte[Keys.KEY_BYTES];
    X25519.scalarMult(privateKey, 0, peerPublicKey, 0, secret, 0);
    return secret;
  }

  @Override
  public byte[] seal(byte[] publicKey, byte[] context, byte[] plaintext) {
    try {
      var sender = hpke.setupBaseS(hpke.deserializePublicKey(publicKey), context);
      return org.bouncycastle.util.Arrays.concatenate(
          sender.getEncapsulation(), sender.seal(NO_ASSOCIATED_DATA, plaintext));
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException("HPKE failed to seal", e);
    }
  }

  @Override
  public Optional<byte[]> open(
      byte[] privateKey, byte[] publicKey, byte[] context, byte[] ciphertext) {
    try {
      return Optional.of(
          hpke.setupBaseR(
                  Arrays.copyOf(ciphertext, Keys.KEY_BYTES),
                  hpke.deserializePrivateKey(privateKey, publicKey),
                  context)
              .open(
                  NO_ASSOCIATED_DATA,
                  Arrays.copyOfRange(ciphertext, Keys.KEY_BYTES, ciphertext.length)));
    } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException e) {
      return Optional.empty();
    }
  }

  @Override
  public boolean isSignedByLedger(byte[] message, byte[] signature) {
    return AuthorityKey.verifySignature(
        Security.getProvider("SunEC"), ledgerKey, message, signature);
  }
}
