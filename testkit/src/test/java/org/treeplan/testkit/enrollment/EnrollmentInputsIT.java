package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;

/** An enrollment's inputs mean the same in every time zone and locale. */
class EnrollmentInputsIT {
  @TempDir private Path root;

  @Test
  void readsAFallbackCurveOnlyInTheZoneOfTheLedgerAndRestoresIt() throws Exception {
    try (var deployment = new TestDeployment(root)) {
      deployment.runCommand(
          0,
          "init --output ~ --time-zone Europe/Amsterdam --replicas "
              + deployment.allocateAddress());
      deployment.startProcess("ledger", "ledger-0");
      ApiClient ledger = ApiClient.createForLedger(root.resolve("operator"));
      deployment.waitUntil(() -> ledger.getJson("/v1/agents").isObject());
      String command =
          "enroll join --config ~/home/config --fallback ~/fallback.csv --api-address %s --token %s"
              .formatted(
                  deployment.allocateAddress(),
                  deployment.runAsOperator("enroll invite home --daily-kwh 24"));
      String rows =
          IntStream.range(0, 24).mapToObj(hour -> hour + ":00,1\n").collect(Collectors.joining());

      Files.writeString(root.resolve("fallback.csv"), "time (UTC),kW\n" + rows);
      assertThat(deployment.runCommand(2, command)).contains("local times in Europe/Amsterdam");
      Files.writeString(root.resolve("fallback.csv"), "time (CET),kW\n" + rows);
      assertThat(deployment.runCommand(0, command)).contains("Enrolled home");

      deployment.runAsOperator("enroll remove home");
      deployment.joinHome(
          "again",
          deployment.runAsOperator("enroll invite home --daily-kwh 5"),
          " --restore ~/home/config");
      // A replacement is refused unless the ledger has the same curve.
      assertThat(
              deployment.joinHome(
                  "replaced",
                  deployment.runAsOperator("enroll replace home"),
                  " --restore ~/again/config --fallback ~/fallback.csv"))
          .contains("Enrolled home");
    }
  }

  @Test
  void launcherKeepsANonAsciiArgumentInTheCLocale() throws Exception {
    // The shell creates the bytes, which this JVM would encode in its own locale.
    var builder =
        new ProcessBuilder(
                "sh", "-c", "exec ../packaging/bin/treeplan \"$(printf 'Zo\\303\\253')\"")
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("TREEPLAN_JAR", "../cli/target/treeplan.jar");
    Process process = builder.start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("'Zoë'");
    assertThat(process.waitFor()).isEqualTo(2);
  }
}
