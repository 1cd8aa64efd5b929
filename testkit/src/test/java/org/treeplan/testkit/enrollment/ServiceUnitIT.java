package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Credentials;
import org.treeplan.testkit.fault.Polling;
import org.treeplan.testkit.local.TestProcesses;

/**
 * Follows the documented procedures with the {@code ExecStart} lines of the release archive's
 * units. If the test runs as root, the services run as another user than the commands.
 */
@Timeout(600)
class ServiceUnitIT {
  private static final String SERVICE_USER_ID = "65534";
  private static final String SWITCH_USER =
      "setpriv --reuid=" + SERVICE_USER_ID + " --regid=" + SERVICE_USER_ID + " --clear-groups";

  @TempDir Path root;
  private final ProcessGroup services = new ProcessGroup();
  private TestDeployment deployment;
  private boolean hasServiceUser;
  private ApiClient ledger;
  private String token;

  @BeforeEach
  void startReplicaAndEnrollHome() throws Exception {
    deployment = new TestDeployment(root);
    deployment.runCommand(
        0, "init --output ~ --time-zone UTC --replicas " + deployment.allocateAddress());
    Path archive = Path.of("../cli/target/treeplan.tar.gz").toAbsolutePath();
    assertThat(
            runShell(
                "mkdir -p opt/treeplan etc/treeplan var/lib/treeplan && mkdir -m 1777 tmp && tar -xzf '"
                    + archive
                    + "' --strip-components=1 -C opt/treeplan && chmod a+rx . && chmod -R a+rX opt etc var"))
        .isZero();
    hasServiceUser =
        runShell(SWITCH_USER + " '" + root + "/opt/treeplan/bin/treeplan' --version") == 0;
    installService("ledger", "ledger-0");
    ledger = ApiClient.createForLedger(root.resolve("operator"));
    startService("ledger", ledger);
    token =
        deployment
            .runAsOperator("enroll invite home --daily-kwh 9")
            .lines()
            .findFirst()
            .orElseThrow();
    deployment.joinHome("home", token, "");
  }

  @AfterEach
  void stopServices() throws IOException {
    services.close();
    deployment.close();
  }

  @Test
  void restoreOnANewMachineKeepsTheLedgersContent() throws Exception {
    deployment.runCommand(0, "backup --config ~/etc/treeplan/ledger --output ~/ledger.zip");
    services.killProcess(getLogFile("ledger"));
    DurableFiles.deleteRecursively(root.resolve("etc/treeplan/ledger"));
    DurableFiles.deleteRecursively(root.resolve("var/lib/treeplan/ledger"));
    installService("ledger", "ledger-0");

    String restore = "restore --config ~/etc/treeplan/ledger --input ~/ledger.zip";
    assertThat(deployment.runCommand(2, restore))
        .contains("--data-dir", "/var/lib/treeplan/ledger");
    deployment.runCommand(0, restore + " --data-dir ~/var/lib/treeplan/ledger");
    assertThat(root.resolve("etc/treeplan/ledger/bootstrap")).doesNotExist();
    startService("ledger", ledger);
    assertThat(ledger.getJson("/v1/agents").get("agents")).hasSize(1);
  }

  @Test
  void restoreUnderARestrictiveUmaskCreatesAccessibleParents() throws Exception {
    deployment.runCommand(0, "backup --config ~/etc/treeplan/ledger --output ~/ledger.zip");
    services.killProcess(getLogFile("ledger"));
    DurableFiles.deleteRecursively(root.resolve("var/lib/treeplan"));

    assertThat(
            runShell(
                "umask 027 && opt/treeplan/bin/treeplan restore --config etc/treeplan/ledger"
                    + " --data-dir var/lib/treeplan/ledger --input ledger.zip"))
        .isZero();
    startService("ledger", ledger);
    assertThat(ledger.getJson("/v1/agents").get("agents")).hasSize(1);
  }

  @Test
  void servicesStartAfterTheAdministratorRenewsTheirCertificates() throws Exception {
    installService("host", "home");
    deployment.runCommand(0, "enroll renew --config ~/etc/treeplan/host");
    deployment.runCommand(0, "enroll renew --config ~/etc/treeplan/ledger");
    services.killProcess(getLogFile("ledger"));
    startService("ledger", ledger);
    startService("host", deployment.createHostClient("home"));
  }

  @Test
  void gatewayReachesAMovedReplicaOnceBothConfigurationsAreEdited() throws Exception {
    deployment.runAsOperator(
        "enroll gateway add north --output ~/north/config --address "
            + deployment.allocateAddress());
    installService("gateway", "north");
    services.killProcess(getLogFile("ledger"));
    int oldPort =
        LedgerConfig.read(root.resolve("ledger-0/config")).getReplica().apiAddress().port();
    int newPort = URI.create("https://" + deployment.allocateAddress()).getPort();
    for (String unit : List.of("ledger", "gateway")) {
      Path file = root.resolve("etc/treeplan/" + unit + "/" + unit + ".json");
      for (int offset = 0; offset < 3; offset++) {
        Files.writeString(
            file,
            Files.readString(file)
                .replace(":" + (oldPort + offset) + "\"", ":" + (newPort + offset) + "\""));
      }
    }
    startService("ledger", deployment.createClient(Endpoint.createLoopback(newPort), ""));
    startService(
        "gateway",
        deployment.createClient(GatewayConfig.read(root.resolve("north/config")).apiAddress(), ""));
  }

  @Test
  void aReadOnlyReplicaFormatsALedgerOnlyOnceAfterBootstrap() throws Exception {
    Assumptions.assumeTrue(hasServiceUser || runShell("test $(id -u) != 0") == 0, "root can write");
    String reinstall = "rm -r etc/treeplan/ledger var/lib/treeplan/ledger";
    services.killProcess(getLogFile("ledger"));
    assertThat(runShell(reinstall)).isZero();
    installService("ledger", "ledger-0");
    installService("host", "home");
    assertThat(runShell("chmod -R a-w etc/treeplan/*")).isZero();

    deployment.runCommand(
        0, "bootstrap --config ~/etc/treeplan/ledger --data-dir ~/var/lib/treeplan/ledger");
    startService("ledger", ledger);
    launchService("host");
    ApiClient host = deployment.createHostClient("home");
    Polling.waitUntil("the host serves", () -> host.getJson("/health").isObject());

    services.killProcess(getLogFile("ledger"));
    assertThat(runShell("rm -r var/lib/treeplan/ledger/* ledger.log")).isZero();
    launchService("ledger");
    Polling.waitUntil(
        "the replica refuses to start without its log",
        () -> Files.readString(getLogFile("ledger")).contains("no usable log"));
    assertThat(runShell("chmod -R u+w etc")).isZero();
  }

  @Test
  void theLettersTokenIsNoPartOfTheConfigurationThatAHouseholdBacksUp() {
    assertThat(root.resolve("home/data/sign-in.json")).exists();
    assertThat(root.resolve("home/config/sign-in.json")).doesNotExist();
  }

  @Test
  void keysThatAnInterruptedJoinLeftAreNotRenewedToThemselves() throws Exception {
    Path config = root.resolve("home/config");
    Path pendingFile = config.resolve("pending-keys.json");
    Credentials first = Credentials.read(config);
    byte[] pendingKeys =
        Json.MAPPER.writeValueAsBytes(
            Map.of(
                "version", ConfigFiles.VERSION,
                "tls_public_key", first.certificate().getPublicKey().getEncoded(),
                "tls_private_key", first.privateKey().getEncoded(),
                "agent_secret", deployment.readHost("home").agents().get(0).secret()));
    Files.write(pendingFile, pendingKeys);
    assertThat(deployment.joinHome("home", token, "")).contains("Enrolled home");
    assertThat(pendingFile).doesNotExist();

    Files.write(pendingFile, pendingKeys);
    deployment.runCommand(0, "enroll renew --config ~/home/config");
    assertThat(Credentials.read(config).privateKey()).isNotEqualTo(first.privateKey());
  }

  /**
   * Copies the configuration as docs/cli.md does, and creates the state directory as systemd does.
   */
  private void installService(String unit, String source) throws Exception {
    String directories = " etc/treeplan/" + unit + " var/lib/treeplan/" + unit;
    assertThat(
            runShell(
                "cp -r %s/config etc/treeplan/%s && mkdir -m 700 var/lib/treeplan/%s"
                        .formatted(source, unit, unit)
                    + (hasServiceUser ? " && chown -R " + SERVICE_USER_ID + directories : "")))
        .isZero();
  }

  private void launchService(String unit) throws Exception {
    List<String> command = new ArrayList<>();
    if (hasServiceUser) {
      Collections.addAll(command, SWITCH_USER.split(" ", -1));
    }
    command.add("env");
    command.add(
        "TREEPLAN_JAVA_OPTS=-Xmx256m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData -Djava.io.tmpdir="
            + root.resolve("tmp"));
    String execStart =
        Files.readAllLines(root.resolve("opt/treeplan/systemd/treeplan-" + unit + ".service"))
            .stream()
            .filter(line -> line.startsWith("ExecStart="))
            .findAny()
            .orElseThrow();
    for (String word : execStart.substring("ExecStart=".length()).split(" ", -1)) {
      command.add(word.startsWith("/") ? root + word : word);
    }
    services.startProcess(command, getLogFile(unit));
  }

  private void startService(String unit, ApiClient client) throws Exception {
    launchService(unit);
    Polling.waitUntil(
        "the " + unit + " is healthy",
        () -> {
          assertThatNoException().isThrownBy(services::requireAllAlive);
          return client.getJson("/health").path("status").asText().equals("ok");
        });
  }

  private Path getLogFile(String unit) {
    return root.resolve(unit + ".log");
  }

  private int runShell(String script) throws Exception {
    return TestProcesses.startProcess(List.of("sh", "-c", script), root.resolve("shell.log"))
        .waitFor();
  }
}
