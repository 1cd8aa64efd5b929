package org.treeplan.testkit.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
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
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.HostShare;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.http.Json;
import org.treeplan.testkit.simulation.device.DeviceFault;

/**
 * The operator's processes and fleets of enrolled homes, controlled through their HTTP APIs. The
 * manifest lists each fleet process as a host.
 */
public abstract class FleetCluster extends ClusterClient {
  /** Their enrollment tokens fit in one request. */
  private static final int HOMES_PER_REQUEST = 500;

  private static final int DESCRIPTIONS_PER_REQUEST = 50;
  private static final int MAX_ENROLLMENT_COUNT = 1536;
  private static final int MAX_ENROLLMENTS_PER_FLEET = 64;
  private static final long STATUS_INTERVAL_MILLIS = 200;
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(30);
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(10);

  private final Map<String, ApiClient> homeClientsById = new HashMap<>();

  FleetCluster(ClusterManifest manifest) throws IOException {
    super(manifest);
  }

  /** Ends a process with SIGKILL. */
  public abstract void killProcess(ProcessEntry process) throws IOException, InterruptedException;

  /** Starts a killed process again, and waits until it serves requests. */
  public abstract void restartProcess(ProcessEntry process)
      throws IOException, InterruptedException;

  /** Returns the usage of every process between two past times. */
  public abstract List<UsageSampler.Usage> fetchUsage(Instant start, Instant end);

  /** Returns the homes of the fleet with {@code fleetIndex}. */
  static List<String> listAgentIds(ClusterSpec spec, int fleetCount, int fleetIndex) {
    List<HostSpec.Agent> agents = spec.plans().agents();
    HostShare share = HostShare.of(agents.size(), fleetCount, fleetIndex);
    return agents.subList(share.start(), share.end()).stream().map(HostSpec.Agent::id).toList();
  }

  /**
   * Waits for all processes, enrolls and starts the homes of {@code spec}, and waits for their
   * connections. Each home then has its plan file for the dates of {@code spec}.
   */
  final void addHomes(ClusterSpec spec) throws IOException, InterruptedException {
    // A home that finds its gateway still starting returns to it only after minutes.
    callHosts(getManifest().processes(), (process, client) -> waitUntilHealthy(process));
    List<HostSpec.Agent> agents = spec.plans().agents();
    List<ProcessEntry> fleets = getManifest().listProcesses(ClusterManifest.Role.HOST);
    int concurrency = Math.min(MAX_ENROLLMENTS_PER_FLEET, 1 + MAX_ENROLLMENT_COUNT / fleets.size());
    // The fleets take turns, and enroll their homes while the next ones are invited.
    for (int offset = 0; offset <= agents.size() / fleets.size(); offset += HOMES_PER_REQUEST) {
      for (int index = 0; index < fleets.size(); index++) {
        HostShare share = HostShare.of(agents.size(), fleets.size(), index);
        int start = Math.min(share.end(), share.start() + offset);
        var homes =
            FleetEnrollment.inviteAgents(
                getLedgerClient(),
                spec.minMoversFloor(),
                agents,
                start,
                Math.min(share.end(), start + HOMES_PER_REQUEST));
        Retries.repeatRequest(
            getClient(fleets.get(index)),
            client ->
                client.sendRequest(
                    "POST", "/v1/fleet/homes", new FleetApi.Enrollment(homes, concurrency)));
      }
    }
    waitForFleets();
    if (spec.dayCount() > 0) {
      importPlans(spec.plans().origin(), spec.listDates());
    }
  }

  /** Makes every home store its plans for {@code dates}, which must have no open run. */
  public final void importPlans(PlanOrigin origin, List<LocalDate> dates)
      throws IOException, InterruptedException {
    callHosts(
        (fleet, client) ->
            client.sendRequest("POST", "/v1/fleet/plans", new FleetApi.Import(origin, dates)));
    waitForFleets();
  }

  /**
   * Waits until the fleets have carried out all requests, and every running home has reached the
   * ledger.
   */
  public final void waitForFleets() throws IOException, InterruptedException {
    FleetApi.Status reported = fetchStatus();
    Instant reportTime = Instant.now();
    Instant progressTime = reportTime;
    for (var status = reported; !status.isReady(); status = fetchStatus()) {
      requireAllAlive();
      if (reportTime.plus(REPORT_INTERVAL).isBefore(Instant.now())) {
        reportTime = Instant.now();
        progressTime = status.equals(reported) ? progressTime : reportTime;
        reported = status;
        System.err.println("treeplan: waiting for the fleets: " + status);
        if (progressTime.plus(STALL_TIMEOUT).isBefore(reportTime)) {
          throw new IOException("the fleets have stalled at " + status);
        }
      }
      Thread.sleep(STATUS_INTERVAL_MILLIS);
    }
  }

  /** Returns the number of running homes that have no gateway. */
  public final int countDisconnectedHomes() {
    return fetchStatus().disconnectedCount();
  }

  /** Returns the replicas and the standalone gateways. */
  public final List<ProcessEntry> listGateways() {
    return getManifest().processes().stream()
        .filter(process -> process.role() != ClusterManifest.Role.HOST)
        .toList();
  }

  /** Returns a client that submits plans with the token of {@code agentId}. */
  public final synchronized ApiClient getHomeClient(String agentId) {
    if (!homeClientsById.containsKey(agentId)) {
      ApiClient fleet = getClient(getManifest().findHost(agentId));
      ConcurrentCalls.applyCall(fleet::getJson, "/v1/fleet/api-tokens")
          .forEachEntry((id, token) -> homeClientsById.put(id, fleet.withToken(token.asText())));
    }
    return Objects.requireNonNull(homeClientsById.get(agentId));
  }

  /** Submits {@code plans} for the whole UTC day {@code date} through the home's own API. */
  public final void submitPlans(String agentId, LocalDate date, PlanSet plans)
      throws IOException, InterruptedException {
    IntFunction<Map<String, Object>> describePlan =
        index ->
            Map.of(
                "start",
                date + "T00:00:00Z",
                "duration",
                "P1D",
                "unit",
                "W",
                "values",
                plans.getWatts(index),
                "cost",
                (double) plans.getLocalCost(index) / Aggregate.LOCAL_COST_SCALE,
                "default",
                index == plans.getDefaultIndex());
    getHomeClient(agentId)
        .sendRequest(
            "PUT",
            "/v1/agents/" + ApiClient.encodeSegment(agentId) + "/plans/" + date,
            Map.of(
                "plans", IntStream.range(0, plans.getPlanCount()).mapToObj(describePlan).toList()));
  }

  /**
   * Describes devices at the homes in {@code agentIds}, and returns their plans for {@code date}.
   */
  public final List<DescribedDevices.GeneratedPlans> describeDevices(
      Set<String> agentIds, LocalDate date) {
    return callHosts(
            (fleet, client) -> {
              List<String> ids =
                  Objects.requireNonNull(fleet.agentIds()).stream()
                      .filter(agentIds::contains)
                      .toList();
              List<DescribedDevices.GeneratedPlans> plans = new ArrayList<>();
              for (int start = 0; start < ids.size(); start += DESCRIPTIONS_PER_REQUEST) {
                var request =
                    new DescribedDevices.Request(
                        ids.subList(start, Math.min(ids.size(), start + DESCRIPTIONS_PER_REQUEST)),
                        date);
                Collections.addAll(
                    plans,
                    client.sendJson(
                        "POST",
                        "/v1/fleet/devices",
                        request,
                        DescribedDevices.GeneratedPlans[].class));
              }
              return plans;
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Gives a home a wrong secret, or damages its messages from now on. */
  public final void damageDevice(String agentId, DeviceFault fault)
      throws IOException, InterruptedException {
    getClient(getManifest().findHost(agentId))
        .sendRequest("PUT", "/v1/faults/devices/" + ApiClient.encodeSegment(agentId), fault);
  }

  /**
   * Stops the homes in {@code agentIds}, restarts all other stopped homes and waits for their
   * connections.
   */
  public final void setStoppedHomes(Set<String> agentIds) throws IOException, InterruptedException {
    requestStoppedHomes(agentIds);
    waitForFleets();
  }

  /** Returns whether a fleet is still stopping, starting or enrolling homes. */
  public final boolean hasPendingRequests() {
    return fetchStatus().pendingRequestCount() > 0;
  }

  /** Like {@link #setStoppedHomes}, but does not wait. */
  public final void requestStoppedHomes(Set<String> agentIds) {
    callHosts(
        (fleet, client) ->
            client.sendRequest(
                "PUT",
                "/v1/faults/outage",
                new FleetApi.Outage(
                    Objects.requireNonNull(fleet.agentIds()).stream()
                        .filter(agentIds::contains)
                        .collect(Collectors.toSet()))));
  }

  /**
   * Clears each home's {@link HomeActivity} and poll count. Times then count from {@code origin}.
   */
  public final void startMeasurement(Instant origin) {
    callHosts(
        (fleet, client) -> client.sendRequest("PUT", "/v1/fleet/activity", origin.toEpochMilli()));
  }

  /**
   * Waits until every running home has the final round of {@code date} on disk. Returns their
   * activities, with one list per fleet.
   */
  public final List<List<HomeActivity>> awaitActivities(LocalDate date) {
    return callHosts(
        (fleet, client) ->
            List.of(
                Retries.repeatRequest(
                    client,
                    same ->
                        same.sendJson(
                            "GET", "/v1/fleet/activity/" + date, null, HomeActivity[].class))));
  }

  /** Returns how many polls each home has answered, in the order of the fleets' agent ids. */
  public final int[] fetchPollCounts() {
    return callHosts(
            (fleet, client) -> client.sendJson("GET", "/v1/fleet/poll-counts", null, int[].class))
        .stream()
        .flatMapToInt(Arrays::stream)
        .toArray();
  }

  /** Returns the watts of each running home's instruction for {@code date}, by agent id. */
  public final Map<String, int[]> fetchInstructions(LocalDate date) {
    return fetchInstructionViews(date)
        .collect(
            Collectors.toMap(
                instruction -> instruction.get("agent_id").asText(),
                instruction -> Json.MAPPER.convertValue(instruction.get("values"), int[].class)));
  }

  /** Returns the ids of the running homes that do not follow their counted plan on {@code date}. */
  public final Set<String> fetchWaitingIds(LocalDate date) {
    return fetchInstructionViews(date)
        .filter(instruction -> !instruction.get("source").asText().equals("selection"))
        .map(instruction -> instruction.get("agent_id").asText())
        .collect(Collectors.toSet());
  }

  /** Returns the watts at which the latest round of {@code runId} counts each home, by agent id. */
  public final Map<String, int[]> fetchCountedWatts(String runId) {
    String path = "/v1/runs/" + runId + "/selections";
    return callHosts((fleet, client) -> client.sendJson("GET", path, null, HostSelections.class))
        .stream()
        .flatMap(answer -> answer.selections().stream())
        .collect(Collectors.toMap(AgentEntry::agentId, AgentEntry::watts));
  }

  private Stream<JsonNode> fetchInstructionViews(LocalDate date) {
    return callHosts((fleet, client) -> client.getJson("/v1/instructions/" + date)).stream()
        .flatMap(answer -> answer.get("instructions").valueStream());
  }

  /** Returns the sum over all fleets. */
  final FleetApi.Status fetchStatus() {
    return callHosts(
            (fleet, client) ->
                Retries.repeatRequest(
                    client,
                    same -> same.sendJson("GET", "/v1/fleet/status", null, FleetApi.Status.class)))
        .stream()
        .reduce(FleetApi.Status::add)
        .orElseThrow();
  }
}
