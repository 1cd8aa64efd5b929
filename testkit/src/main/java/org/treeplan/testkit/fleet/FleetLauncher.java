package org.treeplan.testkit.fleet;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.enroll.GatewayEnrollment;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.GatewayConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.http.Resources;
import org.treeplan.node.storage.DurableFiles;

/**
 * Starts this machine's processes of a {@link FleetCluster}, with their data and logs in {@code
 * directory}. Each home has a subdirectory of {@code homesDirectory}.
 */
record FleetLauncher(
    Path directory, Path homesDirectory, DeploymentDirectory deployment, ProcessGroup processes) {
  /** Each process compiles the host's code again, but a garbage collection pauses all its homes. */
  private static final int MAX_HOMES_PER_PROCESS = 16_000;

  /** Beside one per home, for the files that are being written and for HTTP. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 768;

  /** Returns the number of processes that {@code homeCount} homes need on this machine. */
  static int computeFleetCount(int homeCount) {
    long descriptorLimit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    long maxHomeCount =
        Math.min(MAX_HOMES_PER_PROCESS, descriptorLimit - RESERVED_DESCRIPTOR_COUNT);
    return (int) (1 + (homeCount - 1) / maxHomeCount);
  }

  /**
   * Starts a replica on a copy of its configuration, so that the deployment directory can start
   * further clusters.
   */
  ProcessEntry startReplica(int replicaIndex, List<String> jvmOptions) throws IOException {
    String name = "ledger-" + replicaIndex;
    Path configDirectory = new ProcessDirectory(directory.resolve(name)).getConfigDirectory();
    if (!Files.exists(configDirectory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(deployment.getReplicaConfigDirectory(replicaIndex))) {
        for (Path file : files) {
          DurableFiles.writeAtomically(
              configDirectory.resolve(file.getFileName()), Files.readAllBytes(file));
        }
      }
    }
    return startProcess(
        name,
        Role.LEDGER,
        createOperatorCommand("ledger", configDirectory, jvmOptions),
        deployment.readOperatorConfig().replicas().get(replicaIndex),
        null,
        null);
  }

  /**
   * Starts a standalone gateway, after adding it unless it is configured. Its fault routes take the
   * operator's token.
   */
  ProcessEntry startGateway(GatewayEnrollment gateway, List<String> jvmOptions)
      throws IOException, InterruptedException {
    Path configDirectory = directory.resolve(gateway.name());
    if (!Files.exists(configDirectory.resolve(GatewayConfig.FILE_NAME))) {
      gateway.addGateway(deployment.getOperatorDirectory(), configDirectory);
    }
    GatewayConfig config = GatewayConfig.read(configDirectory);
    new GatewayConfig(
            config.version(),
            config.number(),
            config.name(),
            config.cluster(),
            config.transportAddress(),
            config.apiAddress(),
            deployment.readOperatorConfig().token())
        .write(configDirectory);
    return startProcess(
        gateway.name(),
        Role.GATEWAY,
        createOperatorCommand(
            "gateway", configDirectory, prependLauncherOptions("gateway", jvmOptions)),
        config.apiAddress(),
        null,
        null);
  }

  /** Starts a fleet without homes. The driver adds those in {@code agentIds}. */
  ProcessEntry startFleet(
      String name, Endpoint address, List<String> jvmOptions, @Nullable List<String> agentIds)
      throws IOException {
    List<String> allOptions =
        new ArrayList<>(
            List.of(
                "-XX:+UseParallelGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseTransparentHugePages",
                // Less inlining cuts the time that C2 takes in each of these processes.
                "-XX:FreqInlineSize=80",
                "-XX:InlineSmallCode=700",
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"));
    allOptions.addAll(jvmOptions);
    List<String> command = JavaCommand.createCommand(FleetMain.class, allOptions);
    Collections.addAll(
        command,
        "serve",
        "--deployment=" + deployment.root(),
        "--data-dir=" + homesDirectory,
        "--address=" + address);
    return startProcess(name, Role.HOST, command, address, null, agentIds);
  }

  /** Starts {@code treeplan host} on the directories of a home that its fleet has stopped. */
  ProcessEntry startHome(String agentId, Endpoint address, List<String> jvmOptions)
      throws IOException {
    Path configDirectory =
        new ProcessDirectory(homesDirectory.resolve(agentId)).getConfigDirectory();
    List<String> command = JavaCommand.createCliCommand(prependLauncherOptions("home", jvmOptions));
    Collections.addAll(command, "host", "--config=" + configDirectory, "--http-listen=" + address);
    return startProcess(
        "home-" + agentId,
        Role.HOST,
        command,
        address,
        HostConfig.read(configDirectory).apiToken(),
        List.of(agentId));
  }

  /** Adds the options with which the product's launcher starts a process of {@code kind}. */
  private static List<String> prependLauncherOptions(String kind, List<String> jvmOptions) {
    return Stream.concat(
            Resources.readText("/" + kind + ".options")
                .lines()
                .filter(line -> !line.startsWith("#")),
            jvmOptions.stream())
        .toList();
  }

  private static List<String> createOperatorCommand(
      String subcommand, Path configDirectory, List<String> jvmOptions) {
    List<String> command =
        JavaCommand.createCliCommand(
            Stream.concat(Stream.of("-XX:+ExitOnOutOfMemoryError"), jvmOptions.stream()).toList());
    Collections.addAll(
        command, subcommand, "--config=" + configDirectory, "--enable-fault-injection");
    return command;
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
}
