package org.treeplan.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.treeplan.cli.Main;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.cli.local.ProcessLayout;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.ReplicaView;
import org.treeplan.node.tls.Pem;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.fault.Polling;
import org.treeplan.testkit.history.Deployment;
import org.treeplan.testkit.history.Exemptions;
import org.treeplan.testkit.history.HistoryChecker;
import org.treeplan.testkit.history.Recorder;
import org.treeplan.testkit.history.Verdict;

/**
 * A local cluster with a gateway and with addresses for more replicas, all of which a {@link
 * Recorder} queries.
 */
final class ChangingCluster implements AutoCloseable {
  static final int AGENT_COUNT = 300;
  private static final int DATE_COUNT = 10;

  private static final int HOST_COUNT = 3;
  private static final int ADDRESS_COUNT = 8;
  private static final int LEDGER_QUERIES_PER_SECOND = 60;
  private static final int HOST_QUERIES_PER_SECOND = 15;

  private final ExitCleanup cleanup = new ExitCleanup();
  private final Path directory;
  private final LocalCluster local;
  private final ProcessGroup processes = cleanup.addResource(new ProcessGroup());
  private final List<Endpoint> addresses;
  private final Set<Integer> startedNumbers = new HashSet<>();
  private final Recorder recorder;
  private final ApiClient ledger;

  ChangingCluster(Path directory, int replicaCount) throws IOException, InterruptedException {
    this.directory = directory;
    Path plans = directory.resolve("plans");
    PlanFileWriter.writeHomes(plans, 1, IntStream.range(0, AGENT_COUNT));
    ClusterSpec spec =
        new ClusterSpec(
                PlanDirectory.validateFiles(plans, PlanFileWriter.WATTS_PER_UNIT),
                ClusterSpec.createNominalDay(),
                DATE_COUNT,
                HOST_COUNT,
                replicaCount,
                TreeSettings.DEFAULT_MIN_MOVERS,
                false,
                List.of("-XX:TieredStopAtLevel=1"))
            .withLayout(new ProcessLayout(HOST_COUNT, 1, 1, replicaCount));
    local = LocalCluster.start(directory, spec, cleanup);
    ClientConfig operator = ClientConfig.read(resolveDirectory("operator"));
    addresses = new ArrayList<>(operator.replicas());
    Deployment initial = Deployment.read(directory.resolve(ClusterManifest.FILE_NAME));
    List<Deployment.Server> servers = new ArrayList<>(initial.processes());
    PortBlock ports = cleanup.addResource(PortBlock.reserveAnyBlock());
    while (addresses.size() < ADDRESS_COUNT) {
      Endpoint address = allocateReplicaAddress(ports);
      servers.add(
          new Deployment.Server(
              "ledger-" + addresses.size(),
              "ledger",
              address.toHttpsUrl(),
              null,
              null,
              null,
              null));
      addresses.add(address);
    }
    ledger =
        ApiClient.createForLedger(
            Pem.readCertificate(Path.of(initial.caCertificate())), addresses, operator.token());
    recorder =
        cleanup.addResource(
            new Recorder(
                new Deployment(initial.caCertificate(), initial.operatorToken(), servers),
                plans,
                directory.resolve("history.jsonl")));
    recorder.startClients(LEDGER_QUERIES_PER_SECOND, HOST_QUERIES_PER_SECOND);
  }

  private static Endpoint allocateReplicaAddress(PortBlock ports) throws IOException {
    while (true) {
      Endpoint first = ports.allocateAddress();
      ports.allocateAddress();
      if (ports.allocateAddress().port() == first.port() + 2) {
        return first;
      }
    }
  }

  private Path resolveDirectory(String name) {
    return directory.resolve("deployment").resolve(name);
  }

  /** Returns a client that knows every address from the start, unlike {@link #runCommand}. */
  ApiClient getLedger() {
    return ledger;
  }

  List<ReplicaView> listReplicas() throws IOException, InterruptedException {
    return ledger.sendJson("GET", "/v1/replicas", null, ReplicaView.Listing.class).replicas();
  }

  /** Runs the CLI with the operator's {@code client.json}, and returns its output. */
  String runCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    Collections.addAll(command, "--credentials", resolveDirectory("operator").toString());
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int status =
        Main.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(command.toArray(String[]::new));
    assertThat(status).as("%s: %s", command, output).isZero();
    return output.toString();
  }

  /**
   * Runs {@code replica} with {@code arguments} and the options for a new replica {@code number}.
   */
  String enrollReplica(int number, String... arguments) {
    List<String> command = new ArrayList<>(List.of("replica"));
    Collections.addAll(command, arguments);
    Collections.addAll(
        command,
        "--address=" + addresses.get(number),
        "--from=" + resolveDirectory("ledger-" + (number - 1) + "/config"),
        "--output=" + resolveDirectory("ledger-" + number + "/config"));
    return runCommand(command.toArray(String[]::new));
  }

  boolean isConfigured(int number) {
    return Files.exists(resolveDirectory("ledger-" + number + "/config/ledger.json"));
  }

  void startReplica(int number) throws IOException {
    List<String> command =
        JavaCommand.createCliCommand(
            List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    Collections.addAll(
        command, "ledger", "--config", resolveDirectory("ledger-" + number + "/config").toString());
    processes.startProcess(command, getLogFile(number));
    startedNumbers.add(number);
  }

  /** Sends SIGKILL, whether the local cluster or {@link #startReplica} has started the process. */
  void killReplica(int number) {
    if (startedNumbers.remove(number)) {
      processes.killProcess(getLogFile(number));
    } else {
      local.killProcess(local.getManifest().listProcesses(Role.LEDGER).get(number));
    }
  }

  private Path getLogFile(int number) {
    return resolveDirectory("ledger-" + number + "/output.log");
  }

  boolean hasLogged(String text) throws IOException {
    for (int number = 0; number < ADDRESS_COUNT; number++) {
      if (Files.exists(getLogFile(number)) && Files.readString(getLogFile(number)).contains(text)) {
        return true;
      }
    }
    return false;
  }

  /** They then know only the addresses that they have stored. */
  void restartGatewaysAndHosts() throws IOException, InterruptedException {
    List<ProcessEntry> entries = new ArrayList<>(local.getManifest().listProcesses(Role.GATEWAY));
    entries.addAll(local.getManifest().listProcesses(Role.HOST));
    entries.forEach(local::killProcess);
    for (ProcessEntry entry : entries) {
      local.restartProcess(entry);
    }
  }

  String openRun(int dateIndex, OpenRunBody.Finalization finalization, Duration timeToCutoff)
      throws IOException, InterruptedException {
    OpenRunBody body = new OpenRunBody();
    LocalDate firstDate = local.getSpec().day().date();
    body.date = firstDate.plusDays(dateIndex);
    body.slotCount = local.getSpec().plans().slotCount();
    body.finalize = finalization;
    body.fresh = true;
    body.startAt =
        OffsetDateTime.now(local.getSpec().day().timeZone()).plus(timeToCutoff.dividedBy(3));
    body.cutoff = body.startAt.plus(timeToCutoff.multipliedBy(2).dividedBy(3));
    return new RunClient(ledger).openRun(body);
  }

  /** Polls {@code condition}, and fails as soon as a process has exited by itself. */
  void waitUntil(String description, Polling.Condition condition) throws InterruptedException {
    Polling.waitUntil(
        description,
        () -> {
          requireAllAlive();
          return condition.isSatisfied();
        });
  }

  private void requireAllAlive() {
    assertThatNoException().isThrownBy(local::requireAllAlive);
    assertThatNoException().isThrownBy(processes::requireAllAlive);
  }

  /** Fails unless every process still runs and the history keeps every guarantee. */
  void checkHistory() throws Exception {
    requireAllAlive();
    recorder.finishRecording(3, Duration.ofSeconds(1));
    recorder.close();
    Verdict verdict =
        HistoryChecker.checkFile(
            directory.resolve("history.jsonl"), new Exemptions(Set.of(), (run, host) -> 0));
    System.out.println(verdict);
    assertThat(verdict.isPassed()).as("%s", verdict).isTrue();
  }

  @Override
  public void close() {
    cleanup.close();
  }
}
