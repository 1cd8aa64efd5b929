package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.treeplan.cli.Main;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.node.tls.Certificates;
import org.treeplan.node.tls.Pem;
import org.treeplan.node.tls.Tls;
import org.treeplan.testkit.fault.ClockOffset;
import org.treeplan.testkit.fault.Polling;

/**
 * Processes in directories written by {@code init} and {@code enroll}, and the CLI that manages
 * them.
 */
final class TestDeployment implements Closeable {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);

  private final Path root;
  private final List<String> commandPrefix = new ArrayList<>();
  private final PortBlock ports = PortBlock.reserveAnyBlock();
  private final Map<String, ProcessGroup> processes = new ConcurrentHashMap<>();

  private final Map<String, Long> pids = new ConcurrentHashMap<>();
  private int heapMebibytes = 256;

  TestDeployment(Path root) throws IOException {
    this.root = root;
  }

  /** Returns the first of three consecutive free loopback ports. */
  synchronized String allocateAddress() throws IOException {
    while (true) {
      Endpoint first = ports.allocateAddress();
      ports.allocateAddress();
      if (ports.allocateAddress().port() == first.port() + 2) {
        return first.toString();
      }
    }
  }

  /** Runs a command in which {@code ~} is the root directory, and returns all of its output. */
  String runCommand(int expectedStatus, String commandLine) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String[] arguments =
        Stream.of(commandLine.split(" ", -1))
            .map(argument -> argument.replace("~", root.toString()))
            .toArray(String[]::new);
    int status = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    assertThat(status).as("%s: %s", commandLine, output).isEqualTo(expectedStatus);
    return output.toString().strip();
  }

  String runAsOperator(String commandLine) {
    return runCommand(0, commandLine + " --credentials ~/operator");
  }

  /** Applies to processes that start later, and within a second to those since the first call. */
  void setWallClock(Instant now) throws IOException {
    Path offsetFile = root.resolve("clock-offset");
    long offsetSeconds = Duration.between(Instant.now(), now).toSeconds();
    DurableFiles.writeAtomically(
        offsetFile, "%+d\n".formatted(offsetSeconds).getBytes(StandardCharsets.US_ASCII));
    if (commandPrefix.isEmpty()) {
      commandPrefix.addAll(ClockOffset.createCommandPrefix(offsetFile));
    }
  }

  /** Applies to processes that start later. */
  void setHeapMebibytes(int mebibytes) {
    heapMebibytes = mebibytes;
  }

  void startProcess(String subcommand, String name, String... options) throws IOException {

    List<String> command =
        JavaCommand.createCliCommand(
            List.of(
                "-Xmx" + heapMebibytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2"));
    Collections.addAll(command, subcommand, "--config", root.resolve(name + "/config").toString());
    Collections.addAll(command, options);
    command.addAll(0, commandPrefix);
    long pid =
        processes
            .computeIfAbsent(name, key -> new ProcessGroup())
            .startProcess(command, root.resolve(name + ".log"));
    pids.put(name, pid);
  }

  void killProcess(String name) {
    processes.remove(name).close();
  }

  /** Starts three replicas without stand-ins, and returns a client once they have a quorum. */
  ApiClient startLedger() throws IOException, InterruptedException {
    runCommand(
        0,
        "init --output ~ --time-zone UTC --replicas "
            + String.join(",", allocateAddress(), allocateAddress(), allocateAddress()));
    for (int index = 0; index < 3; index++) {
      startProcess("ledger", "ledger-" + index);
    }
    ApiClient ledger = ApiClient.createForLedger(root.resolve("operator"));
    waitUntil(() -> ledger.getJson("/v1/runs").has("runs"));
    return ledger;
  }

  /** Starts one replica without stand-ins, and returns a client once it answers. */
  ApiClient startSingleReplica(ZoneId timeZone) throws IOException, InterruptedException {
    runCommand(0, "init --output ~ --time-zone " + timeZone + " --replicas " + allocateAddress());
    startProcess("ledger", "ledger-0");
    ApiClient ledger = ApiClient.createForLedger(root.resolve("operator"));
    waitUntil(() -> ledger.getJson("/v1/runs").has("runs"));
    return ledger;
  }

  String joinHome(String name, String token, String extraOptions) throws IOException {
    return runCommand(
        0,
        "enroll join --config ~/%s/config --token %s --api-address %s%s"
            .formatted(name, token, allocateAddress(), extraOptions));
  }

  /** Gives each agent four plans, each with {@code flexibleWatts} in another quarter of the day. */
  void submitPlans(String host, LocalDate date, int baseWatts, int flexibleWatts) throws Exception {
    List<?> plans =
        IntStream.range(0, 4)
            .mapToObj(
                plan ->
                    Map.of(
                        "start",
                        date + "T00:00:00Z",
                        "duration",
                        "PT24H",
                        "unit",
                        "W",
                        "default",
                        plan == 0,
                        "values",
                        IntStream.range(0, 24)
                            .map(slot -> baseWatts + (slot / 6 == plan ? flexibleWatts : 0))
                            .toArray()))
            .toList();
    ApiClient client = createHostClient(host);
    waitUntil(() -> client.getJson("/health").isObject());
    for (AgentConfig agent : readHost(host).agents()) {
      client.sendRequest(
          "PUT", "/v1/agents/" + agent.id() + "/plans/" + date, Map.of("plans", plans));
    }
  }

  /** Ends a process with SIGTERM, as a service manager does, and starts it again. */
  void restartProcess(String subcommand, String name) throws IOException {
    ProcessHandle process = ProcessHandle.of(pids.get(name)).orElseThrow();
    process.destroy();
    ProcessGroup.waitForExit(process);
    killProcess(name);
    startProcess(subcommand, name);
  }

  ApiClient createClient(Endpoint address, String token) throws IOException {
    return new ApiClient(createTlsContext(), List.of(address), token);
  }

  HostConfig readHost(String name) throws IOException {
    return HostConfig.read(root.resolve(name + "/config"));
  }

  ApiClient createHostClient(String name) throws IOException {
    HostConfig host = readHost(name);
    return createClient(host.apiAddress(), host.apiToken());
  }

  int getStatus(String name, String token, String path) throws IOException, InterruptedException {
    return sendGet(name, token, path).statusCode();
  }

  /** Sends one GET request to the host {@code name}, without retries. */
  HttpResponse<String> sendGet(String name, String token, String path)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(readHost(name).apiAddress().toHttpsUrl() + path))
            .header("Authorization", "Bearer " + token)
            .timeout(WAIT_TIMEOUT)
            .build();
    return HttpClient.newBuilder()
        .sslContext(createTlsContext())
        .build()
        .send(request, HttpResponse.BodyHandlers.ofString());
  }

  private SSLContext createTlsContext() throws IOException {
    return Tls.createClientContext(
        Pem.readCertificate(root.resolve("operator/ca.pem")), Certificates.ANY_PEER);
  }

  /** Polls {@code condition}, and fails as soon as a process has exited. */
  void waitUntil(Polling.Condition condition) throws InterruptedException {
    Polling.waitUntil(
        "the condition is true",
        () -> {
          requireAllAlive();
          return condition.isSatisfied();
        });
  }

  private void requireAllAlive() {
    processes
        .values()
        .forEach(process -> assertThatNoException().isThrownBy(process::requireAllAlive));
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(ProcessGroup::close);
    ports.close();
  }
}
