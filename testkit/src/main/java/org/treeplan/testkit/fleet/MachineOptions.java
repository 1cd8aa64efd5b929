package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.cli.enroll.GatewayEnrollment;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.Endpoint;
import picocli.CommandLine.Option;

/**
 * Spreads a {@link FleetCluster} over machines that each run the same command. In the order of
 * their indexes, they run one replica each, one standalone gateway each, the driver, and the
 * fleets.
 */
public final class MachineOptions {
  private static final double HEAP_PERCENT = 60;

  @Option(
      names = "--deployment",
      required = true,
      paramLabel = "DIR",
      description =
          "The output directory of 'init', with the first machines as its replicas. Every machine needs a copy.")
  private Path deploymentDirectory = Path.of("");

  @Option(
      names = "--machine-prefix",
      required = true,
      paramLabel = "TEXT",
      description = "The address of a machine is TEXT followed by its index.")
  private String machinePrefix = "";

  @Option(
      names = "--machine-count",
      required = true,
      paramLabel = "N",
      description = "The number of machines.")
  private int machineCount;

  @Option(
      names = "--machine-index",
      required = true,
      paramLabel = "I",
      description = "The index of this machine, from 0.")
  private int machineIndex;

  @Option(
      names = "--fleets-per-machine",
      paramLabel = "N",
      description =
          "Fleet processes on each machine for homes (default: 1). Provide one per 8,000 homes.")
  private int fleetsPerMachine = 1;

  /** Returns whether this machine runs the driver. Throws if an option is out of range. */
  public boolean isDriver(int gatewayCount) throws IOException {
    int driverIndex = listReplicas().size() + gatewayCount;
    Arguments.requireAtLeast("--machine-count", machineCount, driverIndex + 2);
    Arguments.requireRange("--machine-index", machineIndex, 0, machineCount - 1);
    Arguments.requirePositive("--fleets-per-machine", fleetsPerMachine);
    return machineIndex == driverIndex;
  }

  /**
   * Runs the processes of a machine other than the driver's in {@code directory}, and throws when
   * one exits.
   *
   * @param jvmOptions apply to a replica or a gateway
   */
  public void runProcesses(Path directory, int gatewayCount, List<String> jvmOptions)
      throws IOException, InterruptedException {
    try (ProcessGroup processes = new ProcessGroup()) {
      FleetLauncher launcher =
          new FleetLauncher(
              Files.createDirectories(directory).toAbsolutePath(), getDeployment(), processes);
      List<ProcessEntry> replicas = listReplicas();
      int gatewayIndex = machineIndex - replicas.size();
      List<String> operatorOptions =
          Stream.concat(Stream.of("-XX:MaxRAMPercentage=" + HEAP_PERCENT), jvmOptions.stream())
              .toList();
      if (gatewayIndex < 0) {
        launcher.startReplica(machineIndex, operatorOptions);
      } else if (gatewayIndex < gatewayCount) {
        new FleetCluster(getDeployment().createManifest(replicas)).waitForLedger();
        launcher.startGateway(
            new GatewayEnrollment(
                "gateway-" + gatewayIndex,
                getAddress(machineIndex, 1),
                getAddress(machineIndex, 0)),
            operatorOptions);
      } else {
        startFleets(launcher);
      }
      while (true) {
        processes.requireAllAlive();
        Thread.sleep(1000);
      }
    }
  }

  /**
   * Adds the homes of {@code spec} to the other machines' processes. Returns when every home is
   * connected.
   */
  public FleetCluster connectCluster(ClusterSpec spec, int gatewayCount)
      throws IOException, InterruptedException {
    List<ProcessEntry> entries = listReplicas();
    for (int index = 0; index < gatewayCount; index++) {
      entries.add(
          ProcessEntry.createRemote(
              "gateway-" + index, Role.GATEWAY, getAddress(entries.size(), 0), null, null));
    }
    int firstFleetMachine = entries.size() + 1;
    int fleetCount = (machineCount - firstFleetMachine) * fleetsPerMachine;
    for (int index = 0; index < fleetCount; index++) {
      entries.add(
          ProcessEntry.createRemote(
              "fleet-" + index,
              Role.HOST,
              getAddress(firstFleetMachine + index / fleetsPerMachine, index % fleetsPerMachine),
              null,
              FleetCluster.listAgentIds(spec, fleetCount, index)));
    }
    FleetCluster cluster = new FleetCluster(getDeployment().createManifest(entries));
    cluster.addHomes(spec);
    return cluster;
  }

  private void startFleets(FleetLauncher launcher) throws IOException {
    List<String> jvmOptions =
        List.of(
            "-XX:MaxRAMPercentage=" + HEAP_PERCENT / fleetsPerMachine,
            "-XX:ActiveProcessorCount="
                + (1 + (Runtime.getRuntime().availableProcessors() - 1) / fleetsPerMachine));
    for (int index = 0; index < fleetsPerMachine; index++) {
      launcher.startFleet("fleet-" + index, getAddress(machineIndex, index), jvmOptions, null);
    }
  }

  private DeploymentDirectory getDeployment() {
    return new DeploymentDirectory(deploymentDirectory.toAbsolutePath());
  }

  private List<ProcessEntry> listReplicas() throws IOException {
    List<ProcessEntry> entries = new ArrayList<>();
    for (Endpoint address : getDeployment().readOperatorConfig().replicas()) {
      entries.add(
          ProcessEntry.createRemote("ledger-" + entries.size(), Role.LEDGER, address, null, null));
    }
    return entries;
  }

  /** The ports of gateways and fleets follow those of the first replica. */
  private Endpoint getAddress(int machine, int portIndex) throws IOException {
    return new Endpoint(
        machinePrefix + machine,
        getDeployment().readOperatorConfig().replicas().get(0).port() + 1 + portIndex);
  }
}
