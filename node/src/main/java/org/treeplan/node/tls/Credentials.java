package org.treeplan.node.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A peer's TLS identity, and the certificate of the cluster CA that issued it. */
public record Credentials(
    X509Certificate authority, X509Certificate certificate, PrivateKey privateKey) {
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "certificate.pem";
  public static final String KEY_FILE = "key.pem";

  public static Credentials read(Path directory) throws IOException {
    return new Credentials(
        Pem.readCertificate(directory.resolve(AUTHORITY_FILE)),
        Pem.readCertificate(directory.resolve(CERTIFICATE_FILE)),
        Pem.readPrivateKey(directory.resolve(KEY_FILE)));
  }

  /** Reads the credentials and verifies that they belong to {@code expectedPeer}. */
  public static Credentials readForPeer(Path directory, int expectedPeer) throws IOException {
    Credentials credentials = read(directory);
    if (credentials.getPeer() != expectedPeer) {
      throw new IllegalArgumentException(
          "%s certifies peer %d, but the configuration is for peer %d"
              .formatted(directory.resolve(CERTIFICATE_FILE), credentials.getPeer(), expectedPeer));
    }
    return credentials;
  }

  public void write(Path directory) throws IOException {
    Pem.writeFile(directory.resolve(AUTHORITY_FILE), Pem.encode(authority));
    Pem.writeFile(directory.resolve(KEY_FILE), Pem.encode(privateKey));
    Pem.writeFile(directory.resolve(CERTIFICATE_FILE), Pem.encode(certificate));
  }

  public int getPeer() {
    return Certificates.getPeer(certificate);
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "Credentials[" + certificate.getSubjectX500Principal() + "]";
  }
}
