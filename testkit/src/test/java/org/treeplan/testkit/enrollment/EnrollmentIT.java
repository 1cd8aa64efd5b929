package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.tls.Credentials;

/** Follows docs/deployment.md and docs/enrollment.md on real processes. */
class EnrollmentIT {
  private static final int HOST_COUNT = 3;
  private static final int AGENT_COUNT = 60;
  private final LocalDate date = LocalDate.now(ZoneOffset.UTC).plusDays(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private static Path root;

  private static TestDeployment deployment;

  @BeforeAll
  static void startCluster() throws Exception {
    deployment = new TestDeployment(root);
    List<String> hosts = new ArrayList<>();
    List<String> replicas = new ArrayList<>();
    for (int index = 0; index < HOST_COUNT; index++) {
      hosts.add(deployment.allocateAddress());
      replicas.add(deployment.allocateAddress());
    }
    Files.write(root.resolve("hosts.txt"), hosts);
    deployment.runCommand(
        0,
        "init --output ~ --time-zone UTC --slot-minutes 60 --hosts ~/hosts.txt --min-movers 2 --agents %d --replicas %s"
            .formatted(AGENT_COUNT, String.join(",", replicas)));
    for (int index = 0; index < HOST_COUNT; index++) {
      deployment.startProcess("host", "host-" + index);
      deployment.startProcess("ledger", "ledger-" + index);
    }
    ApiClient ledger = ApiClient.createForLedger(root.resolve("operator"));
    deployment.waitUntil(() -> ledger.getJson("/v1/agents").get("agents").size() == AGENT_COUNT);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    deployment.close();
  }

  @Test
  void dialOutHomeKeepsItsSelectionThroughRenewalAndReplacement() throws Exception {
    deployment.joinHome(
        "old", deployment.runAsOperator("enroll invite home --daily-kwh 24"), " --min-movers 2");
    deployment.runCommand(0, "enroll renew --config ~/old/config");
    deployment.startProcess("host", "old");
    // Stand-ins hide no enrolled home, so it needs neighbors.
    for (String neighbor : List.of("home-a", "home-b", "home-c")) {
      deployment.joinHome(
          neighbor,
          deployment.runAsOperator("enroll invite " + neighbor + " --daily-kwh 24"),
          " --min-movers 2");
      deployment.startProcess("host", neighbor);
    }
    for (String host : List.of("home-a", "home-b", "home-c", "host-0", "host-1", "host-2", "old")) {
      deployment.submitPlans(host, date, 0, 4000);
    }
    Files.write(
        root.resolve("fallback.csv"),
        IntStream.range(0, 24).mapToObj(hour -> "%02d:00,%d.5".formatted(hour, hour)).toList());
    deployment.joinHome(
        "absent",
        deployment.runAsOperator("enroll invite absent --daily-kwh 24"),
        " --min-movers 2 --accept-exposure --fallback ~/fallback.csv");
    deployment.startProcess("host", "absent");
    completeRun();
    ApiClient absent = deployment.createHostClient("absent");
    deployment.waitUntil(() -> absent.getJson("/health").isObject());
    assertThat(absent.getJson("/v1/agents/absent/selection/" + date).get("values").toString())
        .startsWith("[500,1500,2500,");
    assertThat(deployment.readHost("absent").agents().get(0).acceptsExposure()).isTrue();
    String path = "/v1/agents/home/selection/" + date;
    ApiClient oldDevice = deployment.createHostClient("old");
    JsonNode expected = oldDevice.getJson(path);
    assertThat(expected.get("counted_as").asText()).isEqualTo("plan");
    HostConfig neighbor = deployment.readHost("host-0");
    for (String token :
        List.of(
            ClientConfig.read(root.resolve("operator")).token(),
            neighbor.apiToken(),
            neighbor.agents().get(0).apiToken())) {
      assertThat(deployment.getStatus("old", token, path)).isEqualTo(401);
    }
    assertThat(
            deployment.getStatus(
                "host-0", neighbor.agents().get(0).apiToken(), "/v1/agents/1/selection/" + date))
        .isEqualTo(403);

    // Only a host that the ledger still accepts can confirm that a run does not exist.
    String unknownRunPath = "/v1/runs/2020-01-01-1/selections";
    String oldToken = deployment.readHost("old").apiToken();
    assertThat(deployment.getStatus("old", oldToken, unknownRunPath)).isEqualTo(404);
    deployment.joinHome(
        "new", deployment.runAsOperator("enroll replace home"), " --restore ~/old/config");
    deployment.startProcess("host", "new");
    assertThat(deployment.getStatus("old", oldToken, unknownRunPath)).isEqualTo(503);
    deployment.killProcess("old");

    ApiClient newDevice = deployment.createHostClient("new");
    deployment.waitUntil(() -> newDevice.getJson("/health").isObject());
    assertThat(newDevice.getJson(path).get("values")).isEqualTo(expected.get("values"));
    deployment.waitUntil(
        () ->
            newDevice
                .getJson("/v1/agents/home/instruction/" + date)
                .get("values")
                .equals(expected.get("values")));
    assertThat(deployment.readHost("new").agents().get(0))
        .usingRecursiveComparison()
        .isEqualTo(deployment.readHost("old").agents().get(0));

    deployment.runAsOperator("run --min-movers 8 --cutoff PT1H --date " + date.plusDays(5));
    deployment.waitUntil(
        () -> deployment.runAsOperator("status").contains("Enroll at least 16 homes"));
  }

  @Test
  void enrollsFromCsvThenRevokesReplacesAndRemoves() throws IOException {
    String agentId = "Müller+1?";
    Files.writeString(
        root.resolve("homes.csv"), "\uFEFFagent_id;daily_kwh\r\n0;5\r\n" + agentId + ";7,5\r\n");
    assertThat(deployment.runAsOperator("enroll invite --csv ~/homes.csv --output ~/tokens.csv"))
        .contains("Wrote 1 tokens", "skipped 1");
    String token = Files.readAllLines(root.resolve("tokens.csv")).get(1).split(",", -1)[2];
    assertThat(
            deployment.runCommand(
                2, "enroll join --config ~/first/config --token " + token.substring(0, 300)))
        .contains("truncated");
    deployment.joinHome("first", token, "");
    assertThat(deployment.runCommand(1, "enroll join --config ~/second/config --token " + token))
        .contains("already used");

    deployment.runAsOperator("enroll revoke " + agentId);
    assertThat(deployment.runCommand(1, "enroll renew --config ~/first/config"))
        .contains("revoked");
    assertThat(deployment.runAsOperator("enroll list"))
        .contains(agentId + ",7.5,")
        .endsWith("true");

    deployment.joinHome("second", deployment.runAsOperator("enroll replace " + agentId), "");
    assertThat(deployment.readHost("second").agents().get(0).number())
        .isGreaterThan(deployment.readHost("first").agents().get(0).number());

    deployment.runAsOperator("enroll remove " + agentId);
    assertThat(deployment.runAsOperator("enroll list")).doesNotContain(agentId);
    assertThat(deployment.runCommand(1, "enroll renew --config ~/second/config"))
        .contains("revoked");
  }

  @ParameterizedTest
  @ValueSource(strings = {"remove", "revoke"})
  void hostReportsItsRevocationAndRefusesPlans(String command) throws Exception {
    String name = "home-to-" + command;
    deployment.joinHome(
        name, deployment.runAsOperator("enroll invite " + name + " --daily-kwh 24"), "");
    deployment.startProcess("host", name);
    ApiClient host = deployment.createHostClient(name);
    deployment.waitUntil(() -> host.getJson("/health").path("status").asText().equals("ok"));

    deployment.runAsOperator("enroll " + command + " " + name);

    verifyRevocation(name);
    deployment.restartProcess("host", name);
    verifyRevocation(name);
    deployment.killProcess(name);
  }

  private void verifyRevocation(String name) throws Exception {
    String expectedMessage = "the operator has removed this home, or this device's key is revoked";
    ApiClient host = deployment.createHostClient(name);
    deployment.waitUntil(() -> host.getJson("/health").path("refusal").asText().equals("revoked"));
    JsonNode health = host.getJson("/health");
    assertThat(health.get("status").asText()).isEqualTo("degraded");
    assertThat(health.get("warnings").toString()).contains(expectedMessage);
    assertThatThrownBy(() -> deployment.submitPlans(name, date, 0, 4000))
        .hasMessageContaining(expectedMessage);
    HttpResponse<String> selection =
        deployment.sendGet(
            name,
            deployment.readHost(name).apiToken(),
            "/v1/agents/" + name + "/selection/" + date);
    assertThat(selection.statusCode()).isEqualTo(503);
    assertThat(selection.body()).contains(expectedMessage).doesNotContain("quorum");
  }

  @Test
  void createsAndRevokesCredentials() {
    deployment.runAsOperator("enroll credential create viewer --output ~/viewer");
    deployment.runAsOperator("enroll credential create admin --operator --output ~/admin");
    assertThat(deployment.runCommand(0, "enroll credential list --credentials ~/viewer"))
        .contains("read-only  viewer", "operator   admin");
    assertThat(deployment.runCommand(1, "enroll remove 0 --credentials ~/viewer"))
        .contains("read-only");

    deployment.runCommand(0, "enroll credential revoke viewer --credentials ~/admin");
    assertThat(deployment.runCommand(1, "enroll list --credentials ~/viewer")).contains("revoked");
  }

  @Test
  void protectsExistingSecrets() throws IOException {
    assertThat(deployment.runCommand(2, "init --output ~ --time-zone UTC --replicas 127.0.0.1"))
        .contains("never overwritten");
    assertThat(deployment.runCommand(2, "enroll join --config ~/host-0/config --token unused"))
        .contains("never overwritten");
    for (String file :
        List.of(
            "operator/client.json",
            "ledger-0/config/ca-key.pem",
            "host-0/config/host.json",
            "host-0/config/key.pem")) {
      assertThat(Files.getPosixFilePermissions(root.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void replicaRejoinsWithRenewedCertificate() throws Exception {
    Path config = root.resolve("ledger-2/config");
    Credentials previous = Credentials.read(config);
    ApiClient replica =
        ApiClient.createForLedger(
            previous.authority(), List.of(LedgerConfig.read(config).getReplica().apiAddress()), "");
    deployment.waitUntil(() -> replica.getJson("/health").isObject());

    deployment.runCommand(0, "enroll renew --config ~/ledger-2/config");
    deployment.killProcess("ledger-2");
    deployment.startProcess("ledger", "ledger-2");

    assertThat(Credentials.read(config).privateKey()).isNotEqualTo(previous.privateKey());
    deployment.waitUntil(() -> replica.getJson("/health").isObject());
  }

  private void completeRun() throws Exception {
    RunClient runs = new RunClient(ApiClient.createForLedger(root.resolve("operator")));
    OpenRunBody body = new OpenRunBody();
    body.date = date;
    body.startAt = Instant.now().plus(Duration.ofSeconds(15)).atOffset(ZoneOffset.UTC);
    body.cutoff = body.startAt.plusHours(1);
    body.finalize = OpenRunBody.Finalization.CONVERGED;
    body.minMovers = 2;
    String runId = runs.openRun(body);
    deployment.waitUntil(() -> runs.getRun(runId).isFinal());
  }
}
