package org.treeplan.node.enrollment;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import org.treeplan.node.tls.Certificates;

/** Proves that the holder of a host's current TLS key asks for a certificate for a new one. */
public final class RenewalSignature {
  private static final String ALGORITHM = "SHA256withECDSA";
  private static final byte[] LABEL = "treeplan/1/renewal/".getBytes(StandardCharsets.US_ASCII);

  private RenewalSignature() {}

  public static byte[] signKey(PrivateKey oldKey, byte[] newPublicKey)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance(ALGORITHM);
    signature.initSign(oldKey);
    signature.update(LABEL);
    signature.update(newPublicKey);
    return signature.sign();
  }

  public static boolean isValid(EnrollmentBodies.RenewRequest request) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(Certificates.decodePublicKey(request.oldTlsPublicKey()));
      signature.update(LABEL);
      signature.update(request.tlsPublicKey());
      return signature.verify(request.signature());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
