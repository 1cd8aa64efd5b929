package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.HostShare;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.simulation.device.DeviceFault;

/**
 * The operator's processes and fleets of enrolled homes, controlled through their HTTP APIs. The
 * manifest lists each fleet process as a host.
 */
public class FleetCluster extends ClusterClient {
  private static final int ENROLLMENT_THREAD_COUNT = 384;
  private static final int MIN_ENROLLMENT_COUNT = 16;
  private static final int PROCESSES_PER_ENROLLMENT = 32;

  /** The client retries each attempt for 15 s. */
  private static final int SETUP_ATTEMPT_COUNT = 40;

  private final Map<String, ApiClient> homeClientsById = new ConcurrentHashMap<>();

  FleetCluster(ClusterManifest manifest) throws IOException {
    super(manifest);
  }

  /** Returns the homes of the fleet with {@code fleetIndex}. */
  static List<String> listAgentIds(ClusterSpec spec, int fleetCount, int fleetIndex) {
    List<HostSpec.Agent> agents = spec.plans().agents();
    HostShare share = HostShare.of(agents.size(), fleetCount, fleetIndex);
    return agents.subList(share.start(), share.end()).stream().map(HostSpec.Agent::id).toList();
  }

  /**
   * Waits for all processes, enrolls and starts the homes of {@code spec}, and waits for their
   * connections.
   */
  final void addHomes(ClusterSpec spec) throws IOException, InterruptedException {
    // A home that finds its gateway still starting returns to it only after minutes.
    callHosts(getManifest().processes(), (process, client) -> waitUntilHealthy(process));
    List<HostSpec.Agent> agents = spec.plans().agents();
    Map<String, String> tokensById = FleetEnrollment.inviteAgents(getLedgerClient(), agents);
    List<ApiClient> fleetsByIndex =
        getManifest().listProcesses(ClusterManifest.Role.HOST).stream()
            .flatMap(
                fleet ->
                    Collections.nCopies(
                        Objects.requireNonNull(fleet.agentIds()).size(), getClient(fleet))
                        .stream())
            .toList();
    // A random order keeps all fleets busy.
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, agents.size()).boxed().toList());
    Collections.shuffle(indexes, new Random(0));
    // Hundreds of TLS handshakes at once starve the heartbeats of replicas whose code is not yet
    // compiled.
    ConcurrencyLimit limit =
        new ConcurrencyLimit(
            MIN_ENROLLMENT_COUNT + getManifest().processes().size() / PROCESSES_PER_ENROLLMENT,
            ENROLLMENT_THREAD_COUNT);
    ConcurrentCalls.mapItems(
        indexes,
        ENROLLMENT_THREAD_COUNT,
        limit.wrapCall(
            index -> {
              String id = agents.get(index).id();
              HomeSpec home =
                  new HomeSpec(
                      index,
                      agents.get(index),
                      tokensById.get(id),
                      spec.dayCount() == 0 ? null : HomeSpec.Plans.readFile(spec, id));
              ApiClient fleet = fleetsByIndex.get(index);
              homeClientsById.put(
                  id,
                  fleet.withToken(
                      repeatRequest(
                              fleet,
                              client ->
                                  client.sendJson(
                                      "POST", "/v1/homes", home, FleetApi.AddedHome.class))
                          .apiToken()));
              return id;
            }));
    callHosts((fleet, client) -> waitUntilHealthy(fleet));
  }

  /** Waits until any replica reaches a quorum. */
  final void waitForLedger() throws IOException, InterruptedException {
    repeatRequest(getLedgerClient(), client -> client.sendRequest("GET", "/health", null));
  }

  /** Repeats an idempotent request of the setup while its server is unavailable. */
  private static <R> R repeatRequest(ApiClient client, ConcurrentCalls.Call<ApiClient, R> request)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.apply(client);
      } catch (IOException e) {
        if (attempt == SETUP_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Returns the replicas and the standalone gateways. */
  public List<ProcessEntry> listGateways() {
    return getManifest().processes().stream()
        .filter(process -> process.role() != ClusterManifest.Role.HOST)
        .toList();
  }

  /** Returns a client that submits plans with the token of {@code agentId}. */
  public ApiClient getHomeClient(String agentId) {
    return Objects.requireNonNull(homeClientsById.get(agentId));
  }

  /** Gives a home a wrong secret, or damages its messages from now on. */
  public void damageDevice(String agentId, DeviceFault fault)
      throws IOException, InterruptedException {
    getHomeClient(agentId)
        .withToken(getManifest().operatorToken())
        .sendRequest("PUT", "/v1/faults/devices/" + ApiClient.encodeSegment(agentId), fault);
  }

  /** Ends a replica or a standalone gateway without any cleanup. */
  public void killProcess(ProcessEntry process) throws IOException, InterruptedException {
    getClient(process).sendRequest("PUT", "/v1/faults/crash", null);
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

  /** Returns how many polls each home has answered, in the order of the roster. */
  public int[] fetchPollCounts() {
    return callHosts(
            (fleet, client) -> client.sendJson("GET", "/v1/poll-counts", null, int[].class))
        .stream()
        .flatMapToInt(Arrays::stream)
        .toArray();
  }

  /** Returns the watts of each running home's instruction for {@code date}, by agent id. */
  public Map<String, int[]> fetchInstructions(LocalDate date) {
    return callHosts((fleet, client) -> client.getJson("/v1/instructions/" + date)).stream()
        .flatMap(answer -> answer.get("instructions").valueStream())
        .collect(
            Collectors.toMap(
                instruction -> instruction.get("agent_id").asText(),
                instruction -> Json.MAPPER.convertValue(instruction.get("values"), int[].class)));
  }
}
