package org.treeplan.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateAuthorityTest {
  private final CertificateAuthority authority = CertificateAuthority.create();
  private final Credentials host =
      authority.issueCredentials(3, List.of("home.example", "192.0.2.1"));

  @Test
  void acceptsOnlyThisClustersReplicasAsReplicas() throws CertificateException {
    X509TrustManager trust =
        Tls.createTrustManager(authority.getCertificate(), Certificates.REPLICAS);
    trust.checkServerTrusted(getChain(authority.issueCredentials(-1, List.of())), "UNKNOWN");
    for (Credentials other :
        List.of(host, CertificateAuthority.create().issueCredentials(-1, List.of()))) {
      assertThatThrownBy(() -> trust.checkServerTrusted(getChain(other), "UNKNOWN"))
          .isInstanceOf(CertificateException.class);
      assertThatThrownBy(() -> trust.checkClientTrusted(getChain(other), "EC"))
          .isInstanceOf(CertificateException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-20_000, -335, 20_000})
  void validatesWithAWrongClock(int skewDays) throws GeneralSecurityException {
    PKIXParameters parameters = new PKIXParameters(Set.of(new TrustAnchor(host.authority(), null)));
    parameters.setRevocationEnabled(false);
    parameters.setDate(Date.from(Instant.now().plus(Duration.ofDays(skewDays))));
    host.authority().checkValidity(parameters.getDate());
    var path =
        CertificateFactory.getInstance("X.509").generateCertPath(List.of(host.certificate()));
    assertThat(CertPathValidator.getInstance("PKIX").validate(path, parameters))
        .extracting("publicKey")
        .isEqualTo(host.certificate().getPublicKey());
  }

  @Test
  void certifiesDnsNamesAndIpAddresses() throws CertificateException {
    assertThat(host.certificate().getSubjectAlternativeNames())
        .contains(List.of(2, "home.example"), List.of(7, "192.0.2.1"), List.of(7, "127.0.0.1"));
  }

  @Test
  void storesCredentialsInOwnerOnlyFiles(@TempDir Path directory) throws IOException {
    host.write(directory);
    assertThat(Credentials.read(directory)).isEqualTo(host);
    assertThat(Files.getPosixFilePermissions(directory.resolve(Credentials.KEY_FILE)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @ParameterizedTest
  @ValueSource(strings = {Credentials.KEY_FILE, Credentials.CERTIFICATE_FILE})
  void readsCrlfAndNamesATruncatedFile(String name, @TempDir Path directory) throws IOException {
    host.write(directory);
    String text = Files.readString(directory.resolve(name));
    Files.writeString(directory.resolve(name), text.replace("\n", "\r\n"));
    assertThat(Credentials.read(directory)).isEqualTo(host);
    Files.writeString(directory.resolve(name), text.substring(0, text.length() / 2));
    assertThatThrownBy(() -> Credentials.read(directory)).hasMessageContaining(name);
  }

  private static X509Certificate[] getChain(Credentials credentials) {
    return new X509Certificate[] {credentials.certificate()};
  }
}
