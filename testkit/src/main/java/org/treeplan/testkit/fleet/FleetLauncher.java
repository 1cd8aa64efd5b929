package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.enroll.GatewayEnrollment;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.HostShare;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.http.Json;

/** Starts the processes that a {@link FleetCluster} adds to the replicas in {@code directory}. */
record FleetLauncher(Path directory, ClusterSpec spec, PortBlock ports, ProcessGroup processes) {
  /** Bounds the share of the homes that one garbage collection pauses. */
  private static final int MAX_HOMES_PER_PROCESS = 8000;

  private static final long BASE_HEAP_BYTES = 256 << 20;
  private static final long HEAP_BYTES_PER_HOME = 400 << 10;

  /** Starts a standalone gateway, after adding it unless it has a directory. */
  ProcessEntry startGateway(String name) throws IOException, InterruptedException {
    Path configDirectory = directory.resolve(name);
    if (!Files.exists(configDirectory)) {
      new GatewayEnrollment(name, ports.allocateAddress(), ports.allocateAddress())
          .addGateway(getOperatorDirectory(), configDirectory);
    }
    GatewayConfig config = GatewayConfig.read(configDirectory);
    List<String> jvmOptions =
        new ArrayList<>(
            List.of("-Xmx512m", "-XX:ActiveProcessorCount=2", "-XX:+ExitOnOutOfMemoryError"));
    jvmOptions.addAll(spec.jvmOptions());
    List<String> command = JavaCommand.createCliCommand(jvmOptions);
    Collections.addAll(
        command, "gateway", "--config=" + configDirectory, "--enable-fault-injection");
    return startProcess(name, Role.GATEWAY, command, config.apiAddress(), config.apiToken(), null);
  }

  /** Starts as many fleet processes as the homes of {@code spec} need. */
  List<ProcessEntry> startFleets() throws IOException {
    List<String> agentIds = spec.plans().agents().stream().map(HostSpec.Agent::id).toList();
    int shardCount =
        1
            + (agentIds.size() - 1)
                / Math.min(MAX_HOMES_PER_PROCESS, FleetServeCommand.computeMaxHomeCount());
    Files.writeString(
        getEnergyFile(),
        Json.format(
            spec.plans().agents().stream()
                .collect(Collectors.toMap(HostSpec.Agent::id, HostSpec.Agent::dailyWattHours))));
    List<ProcessEntry> entries = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      HostShare share = HostShare.of(agentIds.size(), shardCount, index);
      Endpoint address = ports.allocateAddress();
      List<String> command = createFleetCommand(shardCount);
      Collections.addAll(command, "--shard-index=" + index, "--http-listen=" + address);
      entries.add(
          startProcess(
              "fleet-" + index,
              Role.HOST,
              command,
              address,
              null,
              agentIds.subList(share.start(), share.end())));
    }
    return entries;
  }

  /** Starts {@code treeplan host} on the directories of a home that its fleet has stopped. */
  ProcessEntry startHome(String agentId, List<String> jvmOptions) throws IOException {
    Path configDirectory = getConfigDirectory(agentId);
    Endpoint address = ports.allocateAddress();
    List<String> command = JavaCommand.createCliCommand(jvmOptions);
    Collections.addAll(command, "host", "--config=" + configDirectory, "--http-listen=" + address);
    return startProcess(
        "home-" + agentId,
        Role.HOST,
        command,
        address,
        HostConfig.read(configDirectory).apiToken(),
        List.of(agentId));
  }

  Path getConfigDirectory(String agentId) {
    return new ProcessDirectory(getHomesDirectory().resolve(agentId)).getConfigDirectory();
  }

  private Path getEnergyFile() {
    return directory.resolve("declared-energy.json");
  }

  private Path getOperatorDirectory() {
    return directory.resolve("deployment/operator");
  }

  private Path getHomesDirectory() {
    return directory.resolve("homes");
  }

  private ProcessEntry startProcess(
      String name,
      Role role,
      List<String> command,
      Endpoint apiAddress,
      @Nullable String token,
      @Nullable List<String> agentIds)
      throws IOException {
    Path logFile = directory.resolve(name + ".log");
    return new ProcessEntry(
        name,
        role,
        processes.startProcess(command, logFile),
        command,
        directory.toString(),
        logFile.toString(),
        apiAddress.toHttpsUrl(),
        token,
        agentIds);
  }

  private List<String> createFleetCommand(int shardCount) {
    long heapMebibytes =
        (BASE_HEAP_BYTES + HEAP_BYTES_PER_HOME * spec.plans().agents().size() / shardCount) >> 20;
    int processorCount =
        Math.max(
            2, Runtime.getRuntime().availableProcessors() / (shardCount + spec.replicaCount()));
    List<String> command =
        JavaCommand.createCommand(
            FleetMain.class,
            List.of(
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=" + processorCount,
                "-XX:+UseParallelGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"));
    Collections.addAll(
        command,
        "serve",
        "--shard-count=" + shardCount,
        "--plans=" + spec.plans().path(),
        "--scale=" + spec.plans().wattsPerUnit(),
        "--declared-energy=" + getEnergyFile(),
        "--data-dir=" + getHomesDirectory(),
        "--credentials=" + getOperatorDirectory());
    spec.listDates().forEach(date -> command.add("--date=" + date));
    return command;
  }
}
