package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.cli.enroll.GatewayEnrollment;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.cli.local.ProcessGroup;

/** A {@link FleetCluster} whose processes are children of this one, on loopback. */
public final class LocalFleetCluster extends FleetCluster {
  private static final long BASE_HEAP_BYTES = 256 << 20;
  private static final long HEAP_BYTES_PER_HOME = 110 << 10;

  private final LocalCluster replicas;
  private final FleetLauncher launcher;
  private final PortBlock ports;
  private final UsageSampler sampler;

  private LocalFleetCluster(
      List<ProcessEntry> entries,
      LocalCluster replicas,
      FleetLauncher launcher,
      PortBlock ports,
      UsageSampler sampler)
      throws IOException {
    super(launcher.deployment().createManifest(entries));
    this.replicas = replicas;
    this.launcher = launcher;
    this.ports = ports;
    this.sampler = sampler;
  }

  /**
   * Starts or restarts the cluster in {@code directory}, with one enrolled home per agent of {@code
   * spec} and no stand-in host. Returns when every home is connected.
   */
  public static LocalFleetCluster start(
      Path directory, ClusterSpec spec, int gatewayCount, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    return start(directory, spec, gatewayCount, new FleetOptions(), cleanup);
  }

  public static LocalFleetCluster start(
      Path directory, ClusterSpec spec, int gatewayCount, FleetOptions options, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    LocalCluster replicas = LocalCluster.start(directory, spec.withoutHosts(), cleanup);
    Path root = directory.toAbsolutePath();
    PortBlock ports = cleanup.addResource(PortBlock.reserveAnyBlock());
    FleetLauncher launcher =
        new FleetLauncher(
            root,
            options.createHomesDirectory(root, cleanup),
            new DeploymentDirectory(root.resolve("deployment")),
            cleanup.addResource(new ProcessGroup()));
    List<ProcessEntry> entries = new ArrayList<>(replicas.getManifest().processes());
    int coreCount = Runtime.getRuntime().availableProcessors();
    for (int index = 0; index < gatewayCount; index++) {
      entries.add(
          launcher.startGateway(
              new GatewayEnrollment(
                  "gateway-" + index, ports.allocateAddress(), ports.allocateAddress()),
              Stream.concat(
                      Stream.of(
                          "-Xmx512m",
                          "-XX:ActiveProcessorCount="
                              + Math.max(2, coreCount / (gatewayCount + spec.replicaCount()))),
                      spec.jvmOptions().stream())
                  .toList()));
    }
    int fleetCount = FleetLauncher.computeFleetCount(spec.plans().agents().size());
    int processorCount = Math.max(2, coreCount * 2 / 3 / fleetCount);
    for (int index = 0; index < fleetCount; index++) {
      List<String> agentIds = listAgentIds(spec, fleetCount, index);
      long heapMebibytes = (BASE_HEAP_BYTES + HEAP_BYTES_PER_HOME * agentIds.size()) >> 20;
      entries.add(
          launcher.startFleet(
              "fleet-" + index,
              ports.allocateAddress(),
              options.appendJvmOptions(
                  "-Xms" + heapMebibytes + "m",
                  "-Xmx" + heapMebibytes + "m",
                  "-XX:ActiveProcessorCount=" + processorCount),
              agentIds));
    }
    LocalFleetCluster cluster =
        new LocalFleetCluster(
            entries, replicas, launcher, ports, cleanup.addResource(new UsageSampler(entries)));
    cluster.addHomes(spec);
    return cluster;
  }

  public LocalCluster getReplicas() {
    return replicas;
  }

  @Override
  public List<UsageSampler.Usage> fetchUsage(Instant start, Instant end) {
    return sampler.computeUsage(start.toEpochMilli(), end.toEpochMilli());
  }

  @Override
  public void killProcess(ProcessEntry process) {
    if (process.role() == ClusterManifest.Role.LEDGER) {
      replicas.killProcess(process);
    } else {
      launcher.processes().killProcess(Path.of(process.logFile()));
    }
  }

  @Override
  public void restartProcess(ProcessEntry process) throws IOException, InterruptedException {
    if (process.role() == ClusterManifest.Role.LEDGER) {
      replicas.restartProcess(process);
    } else {
      launcher.processes().startProcess(process.command(), Path.of(process.logFile()));
      waitUntilHealthy(process);
    }
  }

  /**
   * Runs a home that {@link #setStoppedHomes} has stopped in its own process, and waits for its
   * HTTP API.
   */
  public ProcessEntry startHomeProcess(String agentId, List<String> jvmOptions)
      throws IOException, InterruptedException {
    ProcessEntry home = launcher.startHome(agentId, ports.allocateAddress(), jvmOptions);
    waitUntilHealthy(home);
    return home;
  }

  @Override
  public void requireAllAlive() throws IOException {
    replicas.requireAllAlive();
    launcher.processes().requireAllAlive();
  }
}
