package org.treeplan.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PemTest {
  @TempDir private Path directory;

  @Test
  void readsEachCertificateOfABundleWithComments() throws IOException {
    var first = CertificateAuthority.create().getCertificate();
    var second = CertificateAuthority.create().getCertificate();
    Path file =
        Files.writeString(
            directory.resolve("ca.pem"),
            "# Old CA\n" + Pem.encode(first) + "\n# New CA\n" + Pem.encode(second) + "\n");
    assertThat(Pem.readCertificates(file)).containsExactly(first, second);
  }

  @Test
  void refusesAnEmptyBundle() throws IOException {
    Path file = Files.createFile(directory.resolve("ca.pem"));
    assertThatThrownBy(() -> Pem.readCertificates(file)).hasMessageContaining("PEM certificates");
  }
}
