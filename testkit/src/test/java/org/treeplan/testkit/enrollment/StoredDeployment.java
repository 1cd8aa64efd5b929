package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.assertj.core.api.SoftAssertions;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.protocol.ledger.LedgerFormat;

/** A copy of a deployment that an earlier release wrote, at the time at which it was stopped. */
final class StoredDeployment implements AutoCloseable {
  /** A removed setting, values that a restart renews, and text for the operator. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of("relays", "tree", "confirmed_at", "version", "warnings");

  private static final Duration DOWNTIME = Duration.ofMinutes(1);
  private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  final TestDeployment processes;
  final ApiClient ledger;
  final String finalDate;
  final String openDate;
  private final Path root;
  private final Path fixture;
  private final Instant startTime;
  private final JsonNode expectedResponses;
  private final List<String> replicas;
  private final List<String> hosts;
  private final Map<String, ApiClient> clients = new HashMap<>();

  /** Extracts the fixture {@code name} into {@code root}. {@code removedHosts} are not started. */
  StoredDeployment(String name, Path root, String... removedHosts) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, "faketime"))),
        "faketime is not on the PATH");
    this.root = root;
    fixture = Path.of("src/test/fixtures", name);
    expectedResponses = MAPPER.readTree(fixture.resolve("expected.json").toFile());
    processes = new TestDeployment(root);
    extractWithFreePorts();
    replicas = new ArrayList<>(listProcesses("ledger.json"));
    hosts = new ArrayList<>(listProcesses("host.json"));
    hosts.removeAll(List.of(removedHosts));
    JsonNode metadata = MAPPER.readTree(root.resolve("metadata.json").toFile());
    startTime = Instant.parse(metadata.get("stopped_at").asText()).plus(DOWNTIME);
    processes.setWallClock(startTime);
    finalDate = metadata.get("final_date").asText();
    openDate = metadata.get("open_date").asText();
    ledger = ApiClient.createForLedger(root.resolve("operator"));
    clients.put("operator", ledger);
  }

  void startProcesses() throws Exception {
    startReplicas();
    startHosts();
    processes.waitUntil(() -> ledger.getJson("/health").isObject());
  }

  void startReplicas() throws IOException {
    for (String replica : replicas) {
      processes.startProcess("ledger", replica);
    }
  }

  void startHosts() throws Exception {
    for (String host : hosts) {
      processes.startProcess("host", host);
      clients.put(host, processes.createHostClient(host));
    }
    for (String host : hosts) {
      processes.waitUntil(() -> clients.get(host).getJson("/health").isObject());
    }
  }

  /** Kills the processes once each replica has replaced its earlier log, and starts them again. */
  void restartAfterConversion() throws Exception {
    for (String replica : replicas) {
      Path data = root.resolve(replica + "/data");
      processes.waitUntil(
          () ->
              Files.exists(data.resolve("format-" + LedgerFormat.VERSION)) && hasSnapshot(replica));
      assertThat(data.resolve("raft-before-upgrade")).doesNotExist();
    }
    Stream.concat(replicas.stream(), hosts.stream()).forEach(processes::killProcess);
    startProcesses();
  }

  private boolean hasSnapshot(String replica) throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve(replica + "/data/raft"))) {
      return files.anyMatch(file -> file.getFileName().toString().startsWith("snapshot"));
    }
  }

  /** Starts the processes, whose replicas have no snapshot and thus replay their whole logs. */
  void replayLogs() throws Exception {
    assertNoSnapshots();
    startProcesses();
  }

  /** Like {@link #replayLogs}, if the hosts are already running. */
  void replayLogsAtReplicas() throws Exception {
    assertNoSnapshots();
    startReplicas();
    processes.waitUntil(() -> ledger.getJson("/health").isObject());
  }

  private void assertNoSnapshots() throws IOException {
    for (String replica : replicas) {
      assertThat(hasSnapshot(replica)).isFalse();
    }
  }

  /** Replaces each replica's data by the fixture's backup archive. */
  void restoreBackupArchive() throws IOException {
    restoreBackupArchive("");
  }

  /** Restores the backup at replica {@code number} alone. The others are never started again. */
  void restoreBackupArchiveAt(int number) throws IOException {
    replicas.retainAll(List.of("ledger-" + number));
    restoreBackupArchive(" --replicas " + number);
  }

  private void restoreBackupArchive(String options) throws IOException {
    for (String replica : replicas) {
      removeData(replica);
      processes.runCommand(
          0, "restore --input ~/backup.zip --config ~/" + replica + "/config" + options);
    }
  }

  /** Enrolls and starts one more home. */
  void addHome(String name) throws Exception {
    processes.joinHome(
        name,
        processes.runAsOperator("enroll invite " + name + " --daily-kwh 4"),
        " --min-movers 2");
    processes.startProcess("host", name);
    hosts.add(name);
    clients.put(name, processes.createHostClient(name));
    processes.waitUntil(() -> clients.get(name).getJson("/health").isObject());
  }

  void removeData(String process) throws IOException {
    Files.move(root.resolve(process + "/data"), root.resolve(process + "/lost-data"));
  }

  /** Runs {@code date} for the lowest variance until it converges, and returns the output. */
  String repeatRun(int expectedStatus, String date, String options) {
    return processes.runCommand(
        expectedStatus,
        "run --credentials ~/operator --cost variance --finalize converged --wait --date %s --cutoff %s%s"
            .formatted(date, startTime.plusSeconds(300), options));
  }

  void putToHome(String home, String route, String date, Object body) throws Exception {
    clients.get(home).sendRequest("PUT", "/v1/agents/" + home + "/" + route + "/" + date, body);
  }

  JsonNode getLatestRound(String run) throws IOException, InterruptedException {
    return ledger.getJson("/v1/runs/" + run + "/rounds/latest");
  }

  /** Returns the response of an enrolled home's {@code route}, such as {@code instruction}. */
  JsonNode getFromHome(String home, String route, String date) throws Exception {
    return clients.get(home).getJson("/v1/agents/" + home + "/" + route + "/" + date);
  }

  /**
   * Waits until run {@code number} of {@code date} is final, requires that its total is the sum of
   * all selections, and returns those by agent id.
   */
  Map<String, JsonNode> assertExactFinalTotal(String date, int number) throws Exception {
    String run = date + "-" + number;
    processes.waitUntil(() -> getLatestRound(run).get("final").asBoolean());
    long[] total = MAPPER.treeToValue(getLatestRound(run).get("total_watts"), long[].class);
    long[] selectionSum = new long[total.length];
    Map<String, JsonNode> selections = new HashMap<>();
    for (String host : hosts) {
      for (AgentConfig agent : processes.readHost(host).agents()) {
        JsonNode selection =
            clients.get(host).getJson("/v1/agents/" + agent.id() + "/selection/" + date);
        selections.put(agent.id(), selection);
        for (int slot = 0; slot < total.length; slot++) {
          selectionSum[slot] += selection.get("values").get(slot).asLong();
        }
      }
    }
    assertThat(total).hasSize(24).isEqualTo(selectionSum);
    return selections;
  }

  /** Repeats each recorded request whose path {@code isIncluded}, and compares the response. */
  void assertResponses(Predicate<String> isIncluded) throws Exception {
    var softly = new SoftAssertions();
    for (JsonNode expected : expectedResponses) {
      String path = expected.get("path").asText();
      if (isIncluded.test(path)) {
        JsonNode body = expected.get("body").deepCopy();
        if (path.startsWith("/v1/runs/" + openDate)) {
          // The conversion ends the open run, perhaps at this round.
          ((ObjectNode) body).remove("final");
        }
        if (path.equals("/v1/grid") && fixture.toString().contains("0a661ae")) {
          // Later releases enforce a node of any size if its total follows from the published ones.
          ((ObjectNode) body.get("nodes").get(0)).put("status", "enforced");
        }
        if (path.equals("/v1/runs/2027-01-13-3") && fixture.endsWith("ledger-7/features")) {
          // That release reported at most 5,000 W, but its recorded rounds have a rise of 9,144 W.
          ((ObjectNode) body.get("assessment")).put("rebound_watts", 10_000);
        }
        if (path.contains("/selection/") && isOptedOut(path)) {
          // An opt-out no longer counts as a submission.
          ((ObjectNode) body).remove("has_newer_plans");
        }
        JsonNode actual = clients.get(expected.get("server").asText()).getJson(path);
        if (path.contains("/plans/")
            && !fixture.toString().contains("ledger-7")
            && isOptedOut(path.replace("/plans/", "/selection/"))) {
          // Earlier releases omitted the other candidates during an opt-out.
          actual.withArrayProperty("plans").removeIf(plan -> !plan.get("default").asBoolean());
        }
        if (path.endsWith("/devices")) {
          String home = expected.get("server").asText();
          actual =
              new DeviceResponses(clients.get(home), home, openDate, startTime.minus(DOWNTIME))
                  .fetchDevices(softly, body);
        }
        assertContains(softly, path, actual, body);
      }
    }
    softly.assertAll();
  }

  /** Returns the body that the earlier release returned for {@code path}. */
  JsonNode getExpectedBody(String path) {
    for (JsonNode expected : expectedResponses) {
      if (expected.get("path").asText().equals(path)) {
        return expected.get("body");
      }
    }
    throw new IllegalArgumentException("expected.json has no response for path " + path);
  }

  @Override
  public void close() throws IOException {
    processes.close();
  }

  private boolean isOptedOut(String selectionPath) {
    return expectedResponses
        .valueStream()
        .filter(
            expected ->
                expected
                    .get("path")
                    .asText()
                    .equals(selectionPath.replace("/selection/", "/opt-out/")))
        .anyMatch(expected -> expected.get("body").get("opted_out").asBoolean());
  }

  private List<String> listProcesses(String configFile) throws IOException {
    try (Stream<Path> directories = Files.list(root)) {
      return directories
          .filter(directory -> Files.exists(directory.resolve("config/" + configFile)))
          .map(directory -> directory.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  private void extractWithFreePorts() throws IOException {
    Map<String, String> addresses = new HashMap<>();
    try (var archive = new ZipFile(fixture.resolve("deployment.zip").toFile())) {
      for (ZipEntry entry : archive.stream().filter(each -> !each.isDirectory()).toList()) {
        Path file = root.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive.getInputStream(entry), file);
        if (entry.getName().endsWith(".json")) {
          String text = Files.readString(file);
          for (MatchResult match : ADDRESS.matcher(text).results().toList()) {
            if (!addresses.containsKey(match.group())) {
              addresses.put(match.group(), processes.allocateAddress());
            }
          }
          Files.writeString(
              file, ADDRESS.matcher(text).replaceAll(match -> addresses.get(match.group())));
        }
      }
    }
  }

  /** Requires equal values, but allows fields that {@code expected} lacks. */
  private static void assertContains(
      SoftAssertions softly, String path, JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      for (var field : expected.properties()) {
        if (!IGNORED_FIELDS.contains(field.getKey())) {
          assertContains(
              softly, path + "." + field.getKey(), actual.path(field.getKey()), field.getValue());
        }
      }
    } else if (expected.isArray()) {
      softly.assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(softly, path + "[" + index + "]", actual.path(index), expected.get(index));
      }
    } else if (expected.isNumber() && actual.isNumber()) {
      softly
          .assertThat(actual.decimalValue())
          .as(path)
          .isEqualByComparingTo(expected.decimalValue());
    } else {
      softly.assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }
}
