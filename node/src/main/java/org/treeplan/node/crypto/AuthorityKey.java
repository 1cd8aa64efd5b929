package org.treeplan.node.crypto;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.crypto.LedgerKey;

/** The {@link LedgerKey} of a cluster: its CA key, whose certificate every host has. */
public final class AuthorityKey implements LedgerKey {
  private static final String ALGORITHM = "SHA256withECDSA";

  private final PrivateKey privateKey;

  public AuthorityKey(PrivateKey privateKey) {
    this.privateKey = privateKey;
  }

  @Override
  public byte[] sign(byte[] message) {
    try {
      Signature signer = Signature.getInstance(ALGORITHM);
      signer.initSign(privateKey);
      signer.update(message);
      return signer.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the CA key", e);
    }
  }

  @Override
  public byte[] deriveSeedShare(long run) {
    return Keys.deriveKey(privateKey.getEncoded(), "seed-share", run);
  }

  static boolean verifySignature(
      Provider provider, PublicKey publicKey, byte[] message, byte[] signature) {
    try {
      Signature verifier = Signature.getInstance(ALGORITHM, provider);
      verifier.initVerify(publicKey);
      verifier.update(message);
      return verifier.verify(signature);
    } catch (SignatureException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot verify with the CA certificate's key", e);
    }
  }
}
