package org.treeplan.testkit.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PortBlock;
import org.treeplan.cli.local.ProcessGroup;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.testkit.simulation.device.DeviceFault;

/**
 * The operator's processes and fleets of enrolled homes on loopback. The manifest lists each fleet
 * process as a host.
 */
public final class FleetCluster extends ClusterClient {

  private final LocalCluster servers;
  private final FleetLauncher launcher;
  private final Map<String, ProcessEntry> fleetsByAgentId = new HashMap<>();

  private FleetCluster(ClusterManifest manifest, LocalCluster servers, FleetLauncher launcher)
      throws IOException {
    super(manifest);
    this.servers = servers;
    this.launcher = launcher;
    for (ProcessEntry fleet : manifest.listProcesses(ClusterManifest.Role.HOST)) {
      Objects.requireNonNull(fleet.agentIds()).forEach(id -> fleetsByAgentId.put(id, fleet));
    }
  }

  /**
   * Starts or restarts the cluster in {@code directory}, with one enrolled home per agent of {@code
   * spec} and no stand-in host. Returns when every home is connected.
   */
  public static FleetCluster start(
      Path directory, ClusterSpec spec, int gatewayCount, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    LocalCluster servers = LocalCluster.start(directory, spec.withoutHosts(), cleanup);

    FleetLauncher launcher =
        new FleetLauncher(
            directory.toAbsolutePath(),
            spec,
            cleanup.addResource(PortBlock.reserveAnyBlock()),
            cleanup.addResource(new ProcessGroup()));
    List<ProcessEntry> entries = new ArrayList<>(servers.getManifest().processes());
    for (int index = 0; index < gatewayCount; index++) {
      entries.add(launcher.startGateway("gateway-" + index));
    }
    // A home that finds its gateway still starting returns to it only after minutes.
    waitForProcesses(entries, servers, launcher);
    entries.addAll(launcher.startFleets());
    return waitForProcesses(entries, servers, launcher);
  }

  private static FleetCluster waitForProcesses(
      List<ProcessEntry> entries, LocalCluster servers, FleetLauncher launcher) throws IOException {
    ClusterManifest manifest = servers.getManifest();
    FleetCluster cluster =
        new FleetCluster(
            new ClusterManifest(
                manifest.version(),
                manifest.caCertificate(),
                manifest.operatorToken(),
                List.copyOf(entries)),
            servers,
            launcher);
    ConcurrentCalls.mapItems(entries, entries.size(), cluster::waitUntilHealthy);
    return cluster;
  }

  /** Returns the replicas and the standalone gateways. */
  public List<ProcessEntry> listGateways() {
    return getManifest().processes().stream()
        .filter(process -> process.role() != ClusterManifest.Role.HOST)
        .toList();
  }

  /** Returns a client that submits plans with the token of {@code agentId}. */
  public ApiClient createHomeClient(String agentId) throws IOException {
    return getFleetClient(agentId)
        .withToken(HostConfig.read(launcher.getConfigDirectory(agentId)).apiToken());
  }

  /** Gives a home a wrong secret, or damages its messages from now on. */
  public void damageDevice(String agentId, DeviceFault fault)
      throws IOException, InterruptedException {
    if (fault.defect() != DeviceFault.Defect.WRONG_SECRET) {
      getFleetClient(agentId)
          .sendRequest("PUT", "/v1/faults/devices/" + ApiClient.encodeSegment(agentId), fault);
      return;
    }
    Path file = launcher.getConfigDirectory(agentId).resolve(HostConfig.FILE_NAME);
    JsonNode config = Json.MAPPER.readTree(file.toFile());
    config.withObject("/agents/0").put("secret", new byte[AgentIdentity.SECRET_BYTES]);
    Files.writeString(file, Json.format(config));
    setStoppedHomes(Set.of(agentId));
    setStoppedHomes(Set.of());
  }

  private ApiClient getFleetClient(String agentId) {
    return getClient(Objects.requireNonNull(fleetsByAgentId.get(agentId)));
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess(ProcessEntry process) {
    if (process.role() == ClusterManifest.Role.LEDGER) {
      servers.killProcess(process);
    } else {
      launcher.processes().killProcess(Path.of(process.logFile()));
    }
  }

  /** Starts a killed process again, and waits until it serves requests. */
  public void restartProcess(ProcessEntry process) throws IOException, InterruptedException {
    if (process.role() == ClusterManifest.Role.LEDGER) {
      servers.restartProcess(process);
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
    ProcessEntry home = launcher.startHome(agentId, jvmOptions);
    waitUntilHealthy(home);
    return home;
  }

  @Override
  public void requireAllAlive() throws IOException {
    servers.requireAllAlive();
    launcher.processes().requireAllAlive();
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
    callHosts((fleet, client) -> waitUntilHealthy(fleet));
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

  /**
   * Waits until every running home has the final round of {@code date} on disk, and returns when
   * the last one wrote it.
   */
  public Instant awaitStoredRounds(LocalDate date) {
    return Instant.ofEpochMilli(
        Collections.max(
            callHosts(
                (fleet, client) ->
                    client.sendJson("GET", "/v1/stored-at/" + date, null, Long.class))));
  }
}
