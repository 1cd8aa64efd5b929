package org.treeplan.node.process;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.util.function.BinaryOperator;
import javax.crypto.KeyAgreement;
import org.conscrypt.Conscrypt;
import org.conscrypt.XdhKeySpec;
import org.treeplan.protocol.crypto.Keys;

/** {@link Keys#agreeSecret} in BoringSSL (journal/0048-key-agreement.md). Not thread-safe. */
final class NativeKeyAgreement {
  private final KeyFactory keyFactory;
  private final KeyAgreement agreement;

  private NativeKeyAgreement(Provider provider) throws GeneralSecurityException {
    keyFactory = KeyFactory.getInstance("XDH", provider);
    agreement = KeyAgreement.getInstance("XDH", provider);
  }

  /** Returns the native function, or the Java one on a platform without the native library. */
  static BinaryOperator<byte[]> createFunction() {
    try {
      return Conscrypt.isAvailable()
          ? new NativeKeyAgreement(Conscrypt.newProvider())::agreeSecret
          : Keys::agreeSecret;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Conscrypt does not support XDH", e);
    }
  }

  private byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey) {
    try {
      agreement.init(keyFactory.generatePrivate(new XdhKeySpec(privateKey)));
      agreement.doPhase(keyFactory.generatePublic(new XdhKeySpec(peerPublicKey)), true);
      return agreement.generateSecret();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("peerPublicKey is not a valid X25519 point", e);
    }
  }
}
