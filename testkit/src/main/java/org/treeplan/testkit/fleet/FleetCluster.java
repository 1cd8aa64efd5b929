package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.HostShare;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.enrollment.HostSpec;

/**
 * The operator's processes and fleets of enrolled homes on loopback. The manifest lists each fleet
 * process as a host.
 */
public final class FleetCluster extends ClusterClient {
  /** Bounds the share of the homes that one garbage collection pauses. */
  private static final int MAX_HOMES_PER_PROCESS = 8000;

  private static final long BASE_HEAP_BYTES = 256 << 20;
  private static final long HEAP_BYTES_PER_HOME = 400 << 10;

  private final LocalCluster servers;
  private final ProcessGroup processes;

  private FleetCluster(ClusterManifest manifest, LocalCluster servers, ProcessGroup processes)
      throws IOException {
    super(manifest);
    this.servers = servers;
    this.processes = processes;
  }

  /**
   * Starts or restarts the cluster in {@code directory}, with one enrolled home per agent of {@code
   * spec} and no stand-in host. Returns when every home is connected.
   */
  public static FleetCluster start(Path directory, ClusterSpec spec, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    LocalCluster servers = LocalCluster.start(directory, spec.withoutHosts(), cleanup);
    ClusterManifest manifest = servers.getManifest();
    PortBlock ports = cleanup.addResource(PortBlock.reserveAnyBlock());
    ProcessGroup processes = cleanup.addResource(new ProcessGroup());
    List<String> agentIds = spec.plans().agents().stream().map(HostSpec.Agent::id).toList();
    int shardCount =
        1
            + (agentIds.size() - 1)
                / Math.min(MAX_HOMES_PER_PROCESS, FleetServeCommand.computeMaxHomeCount());
    String homesDirectory = directory.toAbsolutePath().resolve("homes").toString();
    List<ProcessEntry> entries = new ArrayList<>(manifest.processes());
    for (int index = 0; index < shardCount; index++) {
      HostShare share = HostShare.of(agentIds.size(), shardCount, index);
      Endpoint address = ports.allocateAddress();
      List<String> command = createCommand(spec, shardCount);
      Collections.addAll(
          command,
          "--shard-index=" + index,
          "--http-listen=" + address,
          "--data-dir=" + homesDirectory,
          "--credentials=" + Path.of(manifest.caCertificate()).getParent());
      String name = "fleet-" + index;
      Path logFile = directory.resolve(name + ".log");
      entries.add(
          new ProcessEntry(
              name,
              ClusterManifest.Role.HOST,
              processes.startProcess(command, logFile),
              command,
              homesDirectory,
              logFile.toString(),
              address.toHttpsUrl(),
              null,
              agentIds.subList(share.start(), share.end())));
    }
    FleetCluster cluster =
        new FleetCluster(
            new ClusterManifest(
                manifest.version(), manifest.caCertificate(), manifest.operatorToken(), entries),
            servers,
            processes);
    cluster.waitUntilConnected();
    return cluster;
  }

  /** Returns the operator's processes. */
  public LocalCluster getServers() {
    return servers;
  }

  @Override
  public void requireAllAlive() throws IOException {
    servers.requireAllAlive();
    processes.requireAllAlive();
  }

  /**
   * Stops the homes in {@code agentIds}, restarts all other stopped homes and waits for their
   * connections.
   */
  public void setStoppedHomes(Set<String> agentIds) {
    callHosts(
        (fleet, client) ->
            client.sendRequest(
                "PUT",
                "/v1/faults/outage",
                new FleetApi.Outage(
                    Objects.requireNonNull(fleet.agentIds()).stream()
                        .filter(agentIds::contains)
                        .collect(Collectors.toSet()))));
    waitUntilConnected();
  }

  /**
   * Returns the bytes that each running home has sent and received, without TLS and TCP overhead.
   */
  public long[] fetchTransferredBytes() {
    return callHosts(
            (fleet, client) -> client.sendJson("GET", "/v1/transferred-bytes", null, long[].class))
        .stream()
        .flatMapToLong(Arrays::stream)
        .toArray();
  }

  private void waitUntilConnected() {
    callHosts((fleet, client) -> waitUntilHealthy(fleet));
  }

  private static List<String> createCommand(ClusterSpec spec, int shardCount) {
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
        "--scale=" + spec.plans().wattsPerUnit());
    spec.listDates().forEach(date -> command.add("--date=" + date));
    return command;
  }
}
