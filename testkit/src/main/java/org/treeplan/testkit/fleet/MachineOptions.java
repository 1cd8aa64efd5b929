package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.enroll.GatewayEnrollment;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.Endpoint;
import picocli.CommandLine.Option;

/**
 * Spreads a {@link FleetCluster} over machines that each run the same command. In the order of
 * their indexes, they run one replica each, the standalone gateways, the driver, and the fleets.
 *
 * <p>Machines start in any order within 10 minutes, and use ports from 7400. The driver needs 12 KB
 * of heap per home, and a fleet 4 GB per 16,000 homes. All but the driver run until they are
 * stopped; each measurement needs a new {@code --data-dir}. The same command restarts a machine on
 * its data, for {@code benchmark} only if it has had {@code --reuse} from the start.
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
          "Fleet processes on each machine for homes (default: 1). Provide one per 16,000 homes.")
  private int fleetsPerMachine = 1;

  @Option(
      names = "--gateways-per-machine",
      paramLabel = "N",
      description = "Gateway processes on each machine for gateways (default: 1).")
  private int gatewaysPerMachine = 1;

  /** Returns whether this machine runs the driver. Throws if an option is out of range. */
  public boolean isDriver(int gatewayCount) throws IOException {
    Arguments.requirePositive("--fleets-per-machine", fleetsPerMachine);
    Arguments.requirePositive("--gateways-per-machine", gatewaysPerMachine);
    int driverIndex = computeDriverIndex(gatewayCount);
    Arguments.requireAtLeast("--machine-count", machineCount, driverIndex + 2);
    Arguments.requireRange("--machine-index", machineIndex, 0, machineCount - 1);
    return machineIndex == driverIndex;
  }

  /**
   * Runs the processes of a machine other than the driver's in {@code directory}, and throws when
   * one exits without the driver's request.
   *
   * @param jvmOptions apply to a replica or a gateway
   */
  public void runProcesses(
      Path directory, int gatewayCount, List<String> jvmOptions, FleetOptions options)
      throws IOException, InterruptedException {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      Path root = Files.createDirectories(directory).toAbsolutePath();
      FleetLauncher launcher =
          new FleetLauncher(
              root,
              options.createHomesDirectory(root, cleanup),
              getDeployment(),
              cleanup.addResource(new ProcessGroup()));
      List<ProcessEntry> entries;
      if (machineIndex < countReplicas()) {
        entries = List.of(launcher.startReplica(machineIndex, shareMachine(1, jvmOptions)));
      } else if (machineIndex < computeDriverIndex(gatewayCount)) {
        entries = startGateways(launcher, gatewayCount, jvmOptions);
      } else {
        entries = startFleets(launcher, options);
      }
      cleanup.addResource(
          new MachineApi(launcher, entries, cleanup.addResource(new UsageSampler(entries)))
              .startServer(launcher.deployment(), getAddress(machineIndex, 0)));
      while (true) {
        launcher.processes().requireAllAlive();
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
    List<ProcessEntry> entries = new ArrayList<>();
    Map<String, Endpoint> machinesByProcess = new HashMap<>();
    for (Endpoint address : getDeployment().readOperatorConfig().replicas()) {
      String name = "ledger-" + entries.size();
      machinesByProcess.put(name, getAddress(entries.size(), 0));
      entries.add(ProcessEntry.createRemote(name, Role.LEDGER, address, null, null));
    }
    for (int index = 0; index < gatewayCount; index++) {
      GatewayEnrollment gateway = describeGateway(index);
      machinesByProcess.put(gateway.name(), getAddress(getGatewayMachine(index), 0));
      entries.add(
          ProcessEntry.createRemote(
              gateway.name(), Role.GATEWAY, gateway.apiAddress(), null, null));
    }
    int firstFleetMachine = computeDriverIndex(gatewayCount) + 1;
    int fleetCount = (machineCount - firstFleetMachine) * fleetsPerMachine;
    for (int index = 0; index < fleetCount; index++) {
      int machine = firstFleetMachine + index / fleetsPerMachine;
      String name = getFleetName(machine, index % fleetsPerMachine);
      machinesByProcess.put(name, getAddress(machine, 0));
      entries.add(
          ProcessEntry.createRemote(
              name,
              Role.HOST,
              getAddress(machine, 1 + index % fleetsPerMachine),
              null,
              FleetCluster.listAgentIds(spec, fleetCount, index)));
    }
    FleetCluster cluster =
        new RemoteFleetCluster(getDeployment().createManifest(entries), machinesByProcess);
    cluster.addHomes(spec);
    return cluster;
  }

  private List<ProcessEntry> startGateways(
      FleetLauncher launcher, int gatewayCount, List<String> jvmOptions)
      throws IOException, InterruptedException {
    Retries.repeatRequest(
        ApiClient.createForLedger(getDeployment().getOperatorDirectory()),
        client -> client.sendRequest("GET", "/health", null));
    List<ProcessEntry> entries = new ArrayList<>();
    for (int index = 0; index < gatewayCount; index++) {
      if (getGatewayMachine(index) == machineIndex) {
        entries.add(
            launcher.startGateway(
                describeGateway(index), shareMachine(gatewaysPerMachine, jvmOptions)));
      }
    }
    return entries;
  }

  private List<ProcessEntry> startFleets(FleetLauncher launcher, FleetOptions options)
      throws IOException {
    List<ProcessEntry> entries = new ArrayList<>();
    for (int index = 0; index < fleetsPerMachine; index++) {
      entries.add(
          launcher.startFleet(
              getFleetName(machineIndex, index),
              getAddress(machineIndex, 1 + index),
              shareMachine(fleetsPerMachine, options.appendJvmOptions()),
              null));
    }
    return entries;
  }

  /** Prepends the heap and the cores of one of {@code processCount} JVMs to {@code jvmOptions}. */
  private static List<String> shareMachine(int processCount, List<String> jvmOptions) {
    int coreCount = 1 + (Runtime.getRuntime().availableProcessors() - 1) / processCount;
    return Stream.concat(
            Stream.of(
                "-XX:MaxRAMPercentage=" + HEAP_PERCENT / processCount,
                "-XX:ActiveProcessorCount=" + coreCount),
            jvmOptions.stream())
        .toList();
  }

  private GatewayEnrollment describeGateway(int index) throws IOException {
    int machine = getGatewayMachine(index);
    int portIndex = 1 + 2 * (index % gatewaysPerMachine);
    return new GatewayEnrollment(
        "gateway-" + index, getAddress(machine, portIndex + 1), getAddress(machine, portIndex));
  }

  private static String getFleetName(int machine, int index) {
    return "fleet-" + machine + "-" + index;
  }

  private int getGatewayMachine(int gatewayIndex) throws IOException {
    return countReplicas() + gatewayIndex / gatewaysPerMachine;
  }

  private int computeDriverIndex(int gatewayCount) throws IOException {
    return getGatewayMachine(gatewayCount + gatewaysPerMachine - 1);
  }

  private int countReplicas() throws IOException {
    return getDeployment().readOperatorConfig().replicas().size();
  }

  private DeploymentDirectory getDeployment() {
    return new DeploymentDirectory(deploymentDirectory.toAbsolutePath());
  }

  /** Index 0 is the {@link MachineApi}. The ports follow the three of the first replica. */
  private Endpoint getAddress(int machine, int portIndex) throws IOException {
    return new Endpoint(
        machinePrefix + machine,
        getDeployment().readOperatorConfig().replicas().get(0).port() + 3 + portIndex);
  }
}
