package org.treeplan.node.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.treeplan.node.crypto.AuthorityKey;
import org.treeplan.node.crypto.NativeProvider;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.crypto.LedgerKey;

/** The cluster's certificate authority, which binds public keys to peer numbers. Thread-safe. */
public final class CertificateAuthority {
  public static final String KEY_FILE = "ca-key.pem";

  /** The names that every certificate has. */
  public static final List<String> LOOPBACK_NAMES = List.of("localhost", "127.0.0.1", "::1");

  // Validity does not depend on the verifier's clock, because a device without a real-time clock
  // boots with any date. The ledger revokes host certificates instead. NOT_AFTER is the value that
  // RFC 5280 section 4.1.2.5 reserves for "no expiration".
  private static final Instant NOT_BEFORE = Instant.EPOCH;
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private static final X500Principal ISSUER = new X500Principal("CN=Treeplan cluster CA");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey privateKey;
  private final PrivateKey signingKey;

  private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    this.certificate = certificate;
    this.privateKey = privateKey;
    signingKey = translateKey(privateKey);
  }

  /** The provider would otherwise convert the key for each signature. */
  private static PrivateKey translateKey(PrivateKey key) {
    try {
      return (PrivateKey)
          KeyFactory.getInstance("EC", NativeProvider.getSignatureProvider()).translateKey(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the CA key is no EC key", e);
    }
  }

  /** Creates a self-signed CA with a new key. */
  public static CertificateAuthority create() {
    KeyPair keys = Certificates.generateKeyPair();
    try {
      X509v3CertificateBuilder builder =
          createBuilder(ISSUER, keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      return new CertificateAuthority(
          Pem.decodeCertificate(signCertificate(builder, keys.getPrivate())), keys.getPrivate());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create the CA certificate", e);
    }
  }

  public static CertificateAuthority read(Path directory) throws IOException {
    return new CertificateAuthority(
        Pem.readCertificate(directory.resolve(Credentials.AUTHORITY_FILE)),
        Pem.readPrivateKey(directory.resolve(KEY_FILE)));
  }

  public void write(Path directory) throws IOException {
    Pem.writeFile(directory.resolve(KEY_FILE), Pem.encode(privateKey));
    Pem.writeFile(directory.resolve(Credentials.AUTHORITY_FILE), Pem.encode(certificate));
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /** Generates a key pair for {@code peer} and certifies it like {@link #issueCertificate}. */
  public Credentials issueCredentials(int peer, List<String> names) {
    KeyPair keys = Certificates.generateKeyPair();
    return new Credentials(
        certificate, issueCertificate(peer, keys.getPublic(), names), keys.getPrivate());
  }

  /**
   * Issues a TLS client and server certificate.
   *
   * @param names DNS names or IP addresses of the peer's HTTPS port, in addition to loopback.
   *     Generic HTTPS clients check only these, so a host must not be given a replica's name
   */
  public X509Certificate issueCertificate(int peer, PublicKey publicKey, List<String> names) {
    return Pem.decodeCertificate(issuePemCertificate(peer, publicKey, names));
  }

  /** Like {@link #issueCertificate}, as PEM text. */
  public String issuePemCertificate(int peer, PublicKey publicKey, List<String> names) {
    GeneralName[] alternativeNames =
        Stream.concat(LOOPBACK_NAMES.stream(), names.stream())
            .distinct()
            .map(
                name ->
                    new GeneralName(
                        IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      X509v3CertificateBuilder builder =
          createBuilder(Certificates.createSubject(peer), publicKey)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      return signCertificate(builder, signingKey);
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for peer " + peer, e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(X500Principal subject, PublicKey publicKey)
      throws IOException, GeneralSecurityException {
    BigInteger serial = BigInteger.valueOf(RANDOM.nextLong(1, Long.MAX_VALUE));
    return new JcaX509v3CertificateBuilder(
            ISSUER, serial, Date.from(NOT_BEFORE), Date.from(NOT_AFTER), subject, publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws IOException, OperatorCreationException {
    ContentSigner signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .setProvider(NativeProvider.getSignatureProvider())
            .build(key);
    return Pem.encode("CERTIFICATE", builder.build(signer).getEncoded());
  }

  /** Returns 32 bytes that only a holder of the CA key can compute from {@code input}. */
  public byte[] deriveSecret(byte[] input) {
    return Keys.computeHmac(Keys.deriveKey(privateKey.getEncoded(), "derived-secret"), input);
  }

  public LedgerKey toLedgerKey() {
    return new AuthorityKey(privateKey);
  }
}
