package org.treeplan.cli.enroll;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.Main;

class AddressValidationTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"[fd00::1]:7400", "ledger_a", "ledger..example", "10.0.0.256", "a-.b"})
  void refusesUnusableReplicaAddress(String address) {
    assertThat(initializeCluster(address)).isEqualTo(2);
    assertThat(errors.toString()).contains(address, "DNS name");
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger-a.example", "127.0.0.1:9000"})
  void acceptsUsableReplicaAddress(String address) {
    assertThat(initializeCluster(address)).as(errors::toString).isZero();
  }

  @Test
  void refusesApiAddressThatTheCertificateLacks() {
    assertThat(
            executeCommand(
                "enroll",
                "join",
                "--token=unused",
                "--config=" + directory,
                "--api-address=192.0.2.1:7411"))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("--api-address", "0.0.0.0:7411");
    assertThat(directory).isEmptyDirectory();
  }

  private int initializeCluster(String address) {
    return executeCommand(
        "init",
        "--output=" + directory,
        "--time-zone=UTC",
        "--replicas=b.example,c.example," + address);
  }

  private int executeCommand(String... arguments) {
    return Main.createCommandLine().setErr(new PrintWriter(errors, true)).execute(arguments);
  }
}
