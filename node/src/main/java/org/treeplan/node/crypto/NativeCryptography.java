package org.treeplan.node.crypto;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.PublicKey;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.KeyAgreement;
import org.conscrypt.HpkeContextRecipient;
import org.conscrypt.HpkeContextSender;
import org.conscrypt.XdhKeySpec;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.Keys;

/** {@link PortableCryptography} in BoringSSL (journal/0048-key-agreement.md). Thread-safe. */
public final class NativeCryptography implements Cryptography {
  private static final String HPKE_SUITE = "DHKEM_X25519_HKDF_SHA256/HKDF_SHA256/AES_128_GCM";
  private static final byte[] NO_ASSOCIATED_DATA = {};
  private static final byte[] BASE_POINT = Arrays.copyOf(new byte[] {9}, Keys.KEY_BYTES);

  private final Provider provider;
  private final PublicKey ledgerKey;
  private final KeyFactory keyFactory;

  private NativeCryptography(Provider provider, PublicKey ledgerKey)
      throws GeneralSecurityException {
    this.provider = provider;
    this.ledgerKey = ledgerKey;
    keyFactory = KeyFactory.getInstance("XDH", provider);
  }

  /**
   * Returns the native implementation, or the Java one on a platform without the native library.
   */
  public static Cryptography create(PublicKey ledgerKey) {
    try {
      return NativeProvider.INSTANCE.isPresent()
          ? new NativeCryptography(NativeProvider.INSTANCE.get(), ledgerKey)
          : new PortableCryptography(ledgerKey);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Conscrypt does not support XDH", e);
    }
  }

  @Override
  public byte[] computePublicKey(byte[] privateKey) {
    return agreeSecret(privateKey, BASE_POINT);
  }

  @Override
  public byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey) {
    try {
      KeyAgreement agreement = KeyAgreement.getInstance("XDH", provider);
      agreement.init(keyFactory.generatePrivate(new XdhKeySpec(privateKey)));
      agreement.doPhase(keyFactory.generatePublic(new XdhKeySpec(peerPublicKey)), true);
      return agreement.generateSecret();
    } catch (GeneralSecurityException e) {
      // BoringSSL refuses a low-order point, for which the Java function returns zeros.
      return new PortableCryptography(ledgerKey).agreeSecret(privateKey, peerPublicKey);
    }
  }

  @Override
  public byte[] seal(byte[] publicKey, byte[] context, byte[] plaintext) {
    try {
      HpkeContextSender sender = HpkeContextSender.getInstance(HPKE_SUITE, provider);
      sender.init(keyFactory.generatePublic(new XdhKeySpec(publicKey)), context);
      return org.bouncycastle.util.Arrays.concatenate(
          sender.getEncapsulated(), sender.seal(plaintext, NO_ASSOCIATED_DATA));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HPKE failed to seal", e);
    }
  }

  @Override
  public Optional<byte[]> open(
      byte[] privateKey, byte[] publicKey, byte[] context, byte[] ciphertext) {
    try {
      HpkeContextRecipient recipient = HpkeContextRecipient.getInstance(HPKE_SUITE, provider);
      recipient.init(
          Arrays.copyOf(ciphertext, Keys.KEY_BYTES),
          keyFactory.generatePrivate(new XdhKeySpec(privateKey)),
          context);
      return Optional.of(
          recipient.open(
              Arrays.copyOfRange(ciphertext, Keys.KEY_BYTES, ciphertext.length),
              NO_ASSOCIATED_DATA));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  @Override
  public boolean isSignedByLedger(byte[] message, byte[] signature) {
    return AuthorityKey.verifySignature(provider, ledgerKey, message, signature);
  }
}
