package org.treeplan.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private record StartedProcess(long pid, List<String> command, Path logFile) {}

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
    ClientConfig operator = ClientConfig.read(deployment.getOperatorDirectory());
    ProcessCommands commands = new ProcessCommands(spec);
    List<ProcessEntry> entries = new ArrayList<>();
    ProcessLayout layout = spec.layout();
    for (List<ProcessDirectory> directories :
        groupDirectories(
            deployment::getReplicaDirectory, spec.replicaCount(), layout.replicaProcessCount())) {
      StartedProcess process =
          startProcess(processes, directories.get(0), commands.createReplicaCommand(directories));
      for (ProcessDirectory directory : directories) {
        Endpoint address = operator.replicas().get(entries.size());
        entries.add(createEntry(process, directory, Role.LEDGER, address, null, null));
      }
    }
    for (List<ProcessDirectory> directories :
        groupDirectories(
            deployment::getGatewayDirectory, layout.gatewayCount(), layout.gatewayProcessCount())) {
      StartedProcess process =
          startProcess(processes, directories.get(0), commands.createGatewayCommand(directories));
      for (ProcessDirectory directory : directories) {
        GatewayConfig gateway = GatewayConfig.read(directory.getConfigDirectory());
        entries.add(
            createEntry(
                process, directory, Role.GATEWAY, gateway.apiAddress(), gateway.apiToken(), null));
      }
    }
    for (List<ProcessDirectory> directories :
        groupDirectories(
            deployment::getHostDirectory, spec.hostCount(), layout.hostProcessCount())) {
      StartedProcess process =
          startProcess(processes, directories.get(0), commands.createHostCommand(directories));
      for (ProcessDirectory directory : directories) {
        HostConfig host = HostConfig.read(directory.getConfigDirectory());
        entries.add(
            createEntry(
                process,
                directory,
                Role.HOST,
                host.apiAddress(),
                host.apiToken(),
                host.agents().stream().map(AgentConfig::id).toList()));
      }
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

  private static List<List<ProcessDirectory>> groupDirectories(
      IntFunction<ProcessDirectory> directories, int nodeCount, int processCount) {
    return IntStream.range(0, processCount)
        .mapToObj(index -> HostShare.of(nodeCount, processCount, index))
        .map(share -> IntStream.range(share.start(), share.end()).mapToObj(directories).toList())
        .toList();
  }

  private static StartedProcess startProcess(
      ProcessGroup processes, ProcessDirectory directory, List<String> command) throws IOException {
    Path logFile = directory.root().resolve("output.log");
    return new StartedProcess(processes.startProcess(command, logFile), command, logFile);
  }

  private static ProcessEntry createEntry(
      StartedProcess process,
      ProcessDirectory directory,
      Role role,
      Endpoint apiAddress,
      @Nullable String token,
      @Nullable List<String> agentIds) {
    return new ProcessEntry(
        directory.root().getFileName().toString(),
        role,
        process.pid(),
        process.command(),
        directory.getDataDirectory().toString(),
        process.logFile().toString(),
        apiAddress.toHttpsUrl(),
        token,
        agentIds);
  }
}
