package org.treeplan.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClientConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.storage.DirectoryLock;
import org.treeplan.node.tls.Credentials;

/** Ledger replicas and hosts as child processes on loopback, with TLS and their own directories. */
public final class LocalCluster extends ClusterClient {

  private record StartedNode(
      ProcessDirectory directory, long pid, List<String> command, Path logFile) {}

  private final ClusterSpec spec;
  private final ProcessGroup processes;

  private LocalCluster(ClusterSpec spec, LocalDeployment deployment, ProcessGroup processes)
      throws IOException {
    super(startProcesses(spec, deployment, processes));
    this.spec = spec;
    this.processes = processes;
  }

  private static ClusterManifest startProcesses(
      ClusterSpec spec, LocalDeployment deployment, ProcessGroup processes) throws IOException {
    ProcessCommands commands = new ProcessCommands(spec);
    ProcessLayout layout = spec.layout();
    var replicas =
        startNodes(
            deployment,
            processes,
            deployment::getReplicaDirectory,
            spec.replicaCount(),
            layout.replicaProcessCount(),
            commands::createReplicaCommand);
    var gateways =
        startNodes(
            deployment,
            processes,
            deployment::getGatewayDirectory,
            layout.gatewayCount(),
            layout.gatewayProcessCount(),
            commands::createGatewayCommand);
    var hosts =
        startNodes(
            deployment,
            processes,
            deployment::getHostDirectory,
            spec.hostCount(),
            layout.hostProcessCount(),
            commands::createHostCommand);
    deployment.provisionIfAbsent(spec);
    ClientConfig operator = ClientConfig.read(deployment.getOperatorDirectory());
    List<ProcessEntry> entries = new ArrayList<>();
    for (StartedNode node : replicas) {
      entries.add(
          createEntry(node, Role.LEDGER, operator.replicas().get(entries.size()), null, null));
    }
    for (StartedNode node : gateways) {
      GatewayConfig gateway = GatewayConfig.read(node.directory().getConfigDirectory());
      entries.add(createEntry(node, Role.GATEWAY, gateway.apiAddress(), gateway.apiToken(), null));
    }
    for (StartedNode node : hosts) {
      HostConfig host = HostConfig.read(node.directory().getConfigDirectory());
      List<String> agentIds = host.agents().stream().map(AgentConfig::id).toList();
      entries.add(createEntry(node, Role.HOST, host.apiAddress(), host.apiToken(), agentIds));
    }
    Path authorityFile = deployment.getOperatorDirectory().resolve(Credentials.AUTHORITY_FILE);
    return new ClusterManifest(
        ConfigFiles.VERSION, authorityFile.toString(), operator.token(), entries);
  }

  /**
   * Starts a new cluster in {@code directory}, or restarts the one that is there. Returns when
   * every process serves requests and {@code cluster.json} is written. {@code cleanup} stops the
   * cluster.
   */
  public static LocalCluster start(Path directory, ClusterSpec spec, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    cleanup.addResource(DirectoryLock.acquire(directory));
    var deployment =
        cleanup.addResource(
            new LocalDeployment(directory.toRealPath().resolve("deployment"), spec));
    Path manifestFile = directory.resolve(ClusterManifest.FILE_NAME);
    Files.deleteIfExists(manifestFile);
    var cluster = new LocalCluster(spec, deployment, cleanup.addResource(new ProcessGroup()));

    List<ProcessEntry> entries = cluster.getManifest().processes();
    ConcurrentCalls.mapItems(entries, entries.size(), cluster::waitUntilHealthy);
    cluster.requireAllAlive();
    ConfigFiles.writeFile(manifestFile, cluster.getManifest());
    return cluster;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  /** Sends SIGKILL and waits for the exit, which {@link #requireAllAlive} then ignores. */
  public void killProcess(ProcessEntry process) {
    processes.killProcess(Path.of(process.logFile()));
  }

  /** Halts the processes, which write their {@link ClassArchives} if they record them. */
  public void haltProcesses() throws IOException, InterruptedException {
    processes.haltProcesses(Duration.ofMinutes(2));
  }

  /** Starts a process again after its exit, and waits until it serves requests. */
  public void restartProcess(ProcessEntry process) throws IOException, InterruptedException {
    processes.startProcess(process.command(), Path.of(process.logFile()));
    waitUntilHealthy(process);
  }

  @Override
  public void requireAllAlive() throws IOException {
    processes.requireAllAlive();
  }

  /** Divides {@code nodeCount} nodes among {@code processCount} new processes. */
  private static List<StartedNode> startNodes(
      LocalDeployment deployment,
      ProcessGroup processes,
      IntFunction<ProcessDirectory> getDirectory,
      int nodeCount,
      int processCount,
      Function<List<ProcessDirectory>, List<String>> createCommand)
      throws IOException {
    List<StartedNode> nodes = new ArrayList<>();
    for (int index = 0; index < processCount; index++) {
      HostShare share = HostShare.of(nodeCount, processCount, index);
      var directories = IntStream.range(share.start(), share.end()).mapToObj(getDirectory).toList();
      List<String> command = createCommand.apply(directories);
      Path logFile = directories.get(0).root().resolve(LocalDeployment.LOG_FILE_NAME);
      long pid =
          processes.startProcess(command, logFile, deployment.reserveLogFile(directories.get(0)));
      directories.forEach(
          directory -> nodes.add(new StartedNode(directory, pid, command, logFile)));
    }
    return nodes;
  }

  private static ProcessEntry createEntry(
      StartedNode node,
      Role role,
      Endpoint apiAddress,
      @Nullable String token,
      @Nullable List<String> agentIds) {
    return new ProcessEntry(
        node.directory().root().getFileName().toString(),
        role,
        node.pid(),
        node.command(),
        node.directory().getDataDirectory().toString(),
        node.logFile().toString(),
        apiAddress.toHttpsUrl(),
        token,
        agentIds);
  }
}
