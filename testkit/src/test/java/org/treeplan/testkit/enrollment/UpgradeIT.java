package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.AgentConfig;

/** Starts the current code on a copy of a deployment that release 0.1.0 wrote. */
class UpgradeIT {
  private static final String REMOVED_SETTING = "relays";
  private static final Path FIXTURE = Path.of("src/test/fixtures/release-0.1.0");
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<String> REPLICAS = List.of("ledger-0", "ledger-1", "ledger-2");
  private static final List<String> HOSTS =
      List.of("host-0", "host-1", "host-2", "home-0", "home-1", "home-2");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path root;

  private TestDeployment deployment;
  private ApiClient ledger;
  private String openDate;
  private String openRunPath;
  private String standInIp;
  private final Map<String, ApiClient> clients = new HashMap<>();

  @BeforeEach
  void copyDeployment() throws IOException {
    deployment = new TestDeployment(root);
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "faketime"))),
        "faketime is not on the PATH");
    extractWithFreePorts();
    // The log fixes the stand-in hosts' ports, so they get a loopback IP address of their own.
    int port = Integer.parseInt(deployment.allocateAddress().split(":", -1)[1]);
    standInIp = "127.%d.%d.1".formatted(port / 256, port % 256);
    Path nameTable =
        Files.writeString(
            root.resolve("name-table"),
            "127.0.0.1 localhost\n" + standInIp + " stand-in.localhost\n");
    deployment.setEnvironmentVariable("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + nameTable);

    JsonNode metadata = MAPPER.readTree(root.resolve("metadata.json").toFile());
    deployment.setWallClock(Instant.parse(metadata.get("stopped_at").asText()).plusSeconds(60));
    openDate = metadata.get("open_date").asText();
    openRunPath = "/v1/runs/" + openDate + "-1";
    ledger = ApiClient.createForLedger(root.resolve("operator"));
    clients.put("operator", ledger);
  }

  @AfterEach
  void stopDeployment() throws IOException {
    deployment.close();
  }

  @Test
  void storedDataOpensAndOpenRunFinishesWithExactTotal() throws Exception {
    startDeployment();
    for (JsonNode response : readExpectedResponses()) {
      assertResponse(response);
    }
    assertCredentials();

    deployment.waitUntil(
        () -> ledger.getJson(openRunPath).path("tree").path("reply_count").asInt() > 0);
    // The join of home-2 is too small a group to open, so the run lasts until its cutoff.
    deployment.setWallClock(
        Instant.parse(ledger.getJson(openRunPath).get("cutoff").asText()).minusSeconds(15));
    REPLICAS.forEach(deployment::killProcess);
    for (String replica : REPLICAS) {
      deployment.startProcess("ledger", replica);
    }
    assertExactFinalTotal(openDate, openRunPath);
  }

  @Test
  void storedResultIsAmended() throws Exception {
    startDeployment();
    String date =
        MAPPER.readTree(root.resolve("metadata.json").toFile()).get("final_date").asText();
    String runPath = "/v1/runs/" + date + "-2";

    deployment.runCommand(
        0,
        "run --credentials ~/operator --cost variance --min-movers 2 --cutoff PT3M --finalize converged --wait --date "
            + date);

    assertThat(ledger.getJson(runPath).get("amends").asText()).isEqualTo(date + "-1");
    assertThat(ledger.getJson(runPath + "/rounds/0").get("total_watts"))
        .isEqualTo(ledger.getJson("/v1/runs/" + date + "-1/rounds/latest").get("total_watts"));
    assertExactFinalTotal(date, runPath);
  }

  private void assertExactFinalTotal(String date, String runPath) throws Exception {
    String latestPath = runPath + "/rounds/latest";
    deployment.waitUntil(() -> ledger.getJson(latestPath).get("final").asBoolean());
    long[] total = MAPPER.treeToValue(ledger.getJson(latestPath).get("total_watts"), long[].class);
    long[] selectionSum = new long[total.length];
    for (String host : HOSTS) {
      for (AgentConfig agent : deployment.readHost(host).agents()) {
        JsonNode selection =
            clients.get(host).getJson("/v1/agents/" + agent.id() + "/selection/" + date);
        if (!host.equals("home-2")) {
          assertThat(selection.get("counted_as").asText()).as(agent.id()).isEqualTo("plan");
        }
        for (int slot = 0; slot < total.length; slot++) {
          selectionSum[slot] += selection.get("values").get(slot).asLong();
        }
      }
    }
    assertThat(total).hasSize(24).isEqualTo(selectionSum);
  }

  @Test
  void backupArchiveRestores() throws Exception {
    for (String replica : REPLICAS) {
      Files.move(root.resolve(replica + "/data"), root.resolve(replica + "/lost-data"));
      deployment.runCommand(0, "restore --input ~/backup.zip --config ~/" + replica + "/config");
    }
    startDeployment();
    for (JsonNode response : readExpectedResponses()) {
      if (!response.get("path").asText().startsWith(openRunPath)) {
        assertResponse(response);
      }
    }
    assertCredentials();
    assertThat(ledger.getJson(openRunPath).get("state").asText()).isEqualTo("abandoned");
  }

  private void extractWithFreePorts() throws IOException {
    Map<String, String> addresses = new HashMap<>();
    try (var archive = new ZipFile(FIXTURE.resolve("deployment.zip").toFile())) {
      for (ZipEntry entry : archive.stream().filter(each -> !each.isDirectory()).toList()) {
        Path file = root.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive.getInputStream(entry), file);
        if (entry.getName().endsWith(".json")) {
          String text = Files.readString(file);
          for (MatchResult match : ADDRESS.matcher(text).results().toList()) {
            if (!addresses.containsKey(match.group())) {
              addresses.put(match.group(), deployment.allocateAddress());
            }
          }
          Files.writeString(
              file, ADDRESS.matcher(text).replaceAll(match -> addresses.get(match.group())));
        }
      }
    }
  }

  private void startDeployment() throws Exception {
    for (String replica : REPLICAS) {
      deployment.startProcess("ledger", replica);
    }
    for (String host : HOSTS) {
      JsonNode address =
          MAPPER
              .readTree(root.resolve(host + "/config/host.json").toFile())
              .path("transport_address");
      if (address.isTextual()) {
        deployment.startProcess(
            "host", host, "--listen", address.asText().replace("stand-in.localhost", standInIp));
      } else {
        deployment.startProcess("host", host);
      }
      clients.put(host, deployment.createHostClient(host));
    }
    for (ApiClient client : clients.values()) {
      deployment.waitUntil(() -> client.getJson("/health").isObject());
    }
  }

  private static JsonNode readExpectedResponses() throws IOException {
    return MAPPER.readTree(FIXTURE.resolve("expected.json").toFile());
  }

  private void assertResponse(JsonNode expected) throws Exception {
    String path = expected.get("path").asText();
    // Release 0.1.0 keeps the status of a run's tree in memory only.
    ((ObjectNode) expected.get("body")).remove("tree");
    assertContains(
        path, clients.get(expected.get("server").asText()).getJson(path), expected.get("body"));
  }

  /** Requires equal values, but allows fields that {@code expected} lacks. */
  private static void assertContains(String path, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      for (var field : expected.properties()) {
        if (!field.getKey().equals(REMOVED_SETTING)) {
          assertContains(
              path + "." + field.getKey(), actual.path(field.getKey()), field.getValue());
        }
      }
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(path + "[" + index + "]", actual.path(index), expected.get(index));
      }
    } else if (expected.isNumber() && actual.isNumber()) {
      assertThat(actual.decimalValue()).as(path).isEqualByComparingTo(expected.decimalValue());
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }

  private void assertCredentials() {
    assertThat(deployment.runCommand(0, "enroll list --credentials ~/viewer")).contains("home-2");
    assertThat(deployment.runCommand(1, "enroll remove 0 --credentials ~/viewer"))
        .contains("read-only");
    assertThat(deployment.runCommand(1, "enroll list --credentials ~/revoked")).contains("revoked");
    assertThat(deployment.runCommand(1, "enroll renew --config ~/home-3/config"))
        .contains("revoked");
  }
}
