package org.treeplan.node.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.treeplan.node.storage.DurableFiles;

/** PEM text and files for X.509 certificates and PKCS #8 private keys. */
public final class Pem {
  private Pem() {}

  public static String encode(X509Certificate certificate) {
    try {
      return encode("CERTIFICATE", certificate.getEncoded());
    } catch (CertificateException e) {
      throw new IllegalArgumentException("the certificate cannot be encoded", e);
    }
  }

  public static String encode(PrivateKey privateKey) {
    return encode("PRIVATE KEY", privateKey.getEncoded());
  }

  static String encode(String type, byte[] content) {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Parses a certificate; throws IllegalArgumentException if {@code text} holds none. */
  public static X509Certificate decodeCertificate(String text) {
    try {
      return parseCertificate(text.getBytes(StandardCharsets.UTF_8));
    } catch (CertificateException e) {
      throw new IllegalArgumentException("the text is not a PEM certificate", e);
    }
  }

  public static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return parseCertificate(Files.readAllBytes(file));
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate in ASCII without a BOM", e);
    }
  }

  /** Returns all certificates of a bundle, which must have at least one. */
  public static List<Certificate> readCertificates(Path file) throws IOException {
    String problem = file + " is not a list of PEM certificates in ASCII without a BOM";
    try (InputStream input = Files.newInputStream(file)) {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new IOException(problem);
      }
      return List.copyOf(certificates);
    } catch (CertificateException e) {
      throw new IOException(problem, e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) throws IOException {
    String problem = file + " is not a PEM PKCS #8 EC private key in ASCII without a BOM";
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    try (PemReader reader = new PemReader(new StringReader(text))) {
      PemObject object = reader.readPemObject();
      if (object == null) {
        throw new IOException(problem);
      }
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(object.getContent()));
    } catch (IOException | GeneralSecurityException | DecoderException e) {
      throw new IOException(problem, e);
    }
  }

  /** Writes a file that only its owner can read. */
  static void writeFile(Path file, String text) throws IOException {
    DurableFiles.writeKeepingOwnership(file, text.getBytes(StandardCharsets.US_ASCII));
  }

  /** Parses a certificate in PEM or DER. */
  public static X509Certificate parseCertificate(byte[] encoded) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }
}
