package org.treeplan.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.config.LedgerConfig;
import org.treeplan.node.config.Secrets;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.enrollment.Provisioner;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.storage.DurableFiles;

/** The credentials, configuration and reserved ports of a local cluster. */
final class LocalDeployment implements Closeable {
  static final String LOG_FILE_NAME = "output.log";

  private final Path directory;
  private final Path stagingDirectory;
  private final PortBlock ports;
  private final List<String> stagedLogNames = new ArrayList<>();

  /** Reserves new ports, or those of {@code directory} if it exists. */
  LocalDeployment(Path directory, ClusterSpec spec) throws IOException {
    this.directory = directory;
    stagingDirectory = directory.resolveSibling(".provisioning");
    if (Files.exists(directory)) {
      ClusterConfig cluster =
          LedgerConfig.read(getReplicaDirectory(0).getConfigDirectory()).cluster();
      requireSameSpec(cluster, spec);
      ports = PortBlock.reserveBlock(cluster.listApiAddresses().get(0).port());
      for (int index = 0; index < spec.hostCount(); index++) {
        raisePowerLimits(getHostDirectory(index).getConfigDirectory(), spec.getAgents(index));
      }
    } else {
      ports = PortBlock.reserveAnyBlock();
      DurableFiles.deleteRecursively(stagingDirectory);
      DurableFiles.createDirectories(stagingDirectory);
    }
  }

  /**
   * Returns the current path of a process's log, which {@link #provisionIfAbsent} moves into {@code
   * node}.
   */
  Path reserveLogFile(ProcessDirectory node) {
    if (Files.exists(directory)) {
      return node.root().resolve(LOG_FILE_NAME);
    }
    String name = node.root().getFileName().toString();
    stagedLogNames.add(name);
    return stagingDirectory.resolve(name + ".log");
  }

  /** Creates the directory atomically. */
  void provisionIfAbsent(ClusterSpec spec) throws IOException {
    if (!Files.exists(directory)) {
      provisionCluster(stagingDirectory, spec);
      for (String name : stagedLogNames) {
        Files.move(
            stagingDirectory.resolve(name + ".log"),
            stagingDirectory.resolve(name).resolve(LOG_FILE_NAME));
      }
      DurableFiles.moveAtomically(stagingDirectory, directory);
    }
  }

  Path getOperatorDirectory() {
    return directory.resolve("operator");
  }

  ProcessDirectory getReplicaDirectory(int index) {
    return new ProcessDirectory(directory.resolve("ledger-" + index));
  }

  ProcessDirectory getGatewayDirectory(int index) {
    return new ProcessDirectory(directory.resolve(getGatewayName(index)));
  }

  ProcessDirectory getHostDirectory(int index) {
    return new ProcessDirectory(directory.resolve(getHostName(index)));
  }

  @Override
  public void close() throws IOException {
    ports.close();
  }

  private static String getGatewayName(int index) {
    return "local-gateway-" + index;
  }

  private static int countDirectories(IntFunction<ProcessDirectory> directories) {
    return (int)
        IntStream.iterate(
                0, index -> Files.exists(directories.apply(index).root()), index -> index + 1)
            .count();
  }

  private static String getHostName(int index) {
    return "host-" + index;
  }

  private void provisionCluster(Path outputDirectory, ClusterSpec spec) throws IOException {
    List<ClusterConfig.Replica> replicas = new ArrayList<>();
    for (int index = 0; index < spec.replicaCount(); index++) {
      replicas.add(
          new ClusterConfig.Replica(
              ports.allocateAddress(), ports.allocateAddress(), ports.allocateAddress()));
    }
    List<HostSpec> hosts = new ArrayList<>();
    for (int index = 0; index < spec.hostCount(); index++) {
      hosts.add(
          new HostSpec(
              getHostName(index),
              ports.allocateAddress(),
              ports.allocateAddress(),
              spec.minMoversFloor(),
              spec.getAgents(index)));
    }
    ClusterConfig cluster =
        new ClusterConfig(replicas, spec.day().timeZone(), spec.day().slotSeconds());
    List<GatewayConfig> gateways = new ArrayList<>();
    for (int index = 0; index < spec.layout().gatewayCount(); index++) {
      gateways.add(
          new GatewayConfig(
              ConfigFiles.VERSION,
              index,
              getGatewayName(index),
              cluster,
              ports.allocateAddress(),
              ports.allocateAddress(),
              Secrets.generateToken()));
    }
    Provisioner.provisionCluster(outputDirectory, cluster, hosts, gateways);
  }

  private void requireSameSpec(ClusterConfig cluster, ClusterSpec spec) throws IOException {
    requireSameValue("--replicas", cluster.replicas().size(), spec.replicaCount());
    requireSameValue("--time-zone", cluster.timeZone(), spec.day().timeZone());
    requireSameValue(
        "the slot duration in seconds", cluster.slotSeconds(), spec.day().slotSeconds());
    requireSameValue(
        "--local-gateways",
        countDirectories(this::getGatewayDirectory),
        spec.layout().gatewayCount());
    int hostCount = countDirectories(this::getHostDirectory);
    requireSameValue("--hosts", hostCount, spec.hostCount());
    for (int index = 0; index < hostCount; index++) {
      List<AgentConfig> agents =
          HostConfig.read(getHostDirectory(index).getConfigDirectory()).agents();
      requireSameValue("--min-movers", agents.get(0).minMoversFloor(), spec.minMoversFloor());
      List<String> agentIds = spec.getAgents(index).stream().map(HostSpec.Agent::id).toList();
      if (!agents.stream().map(AgentConfig::id).toList().equals(agentIds)) {
        throw createMismatchError("--plans has other agent ids");
      }
    }
  }

  /**
   * A limit above the default follows from a plan file, which may have changed since the first
   * start.
   */
  private static void raisePowerLimits(Path configDirectory, List<HostSpec.Agent> requested)
      throws IOException {
    HostConfig host = HostConfig.read(configDirectory);
    List<AgentConfig> agents = new ArrayList<>(host.agents());
    for (int index = 0; index < agents.size(); index++) {
      int limitWatts = requested.get(index).powerLimitWatts();
      if (limitWatts
          > Math.max(AgentConfig.DEFAULT_POWER_LIMIT_WATTS, agents.get(index).powerLimitWatts())) {
        agents.set(index, agents.get(index).withPowerLimitWatts(limitWatts));
      }
    }
    if (!agents.equals(host.agents())) {
      host.withAgents(agents).write(configDirectory);
    }
  }

  private void requireSameValue(String name, Object existing, Object requested) {
    if (!existing.equals(requested)) {
      throw createMismatchError(name + " is " + requested + ", expected " + existing);
    }
  }

  private IllegalArgumentException createMismatchError(String difference) {
    return new IllegalArgumentException(
        "cannot restart the cluster in "
            + directory.getParent()
            + ": "
            + difference
            + "; restore the setting or use a new --data-dir");
  }
}
