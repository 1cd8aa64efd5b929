package org.treeplan.testkit.fleet;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.fault.AgentFaultInjector;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.http.DirectRoute;
import org.treeplan.node.http.Requests;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.testkit.simulation.device.DeviceFault;

/**
 * The control API of a fleet. It has the selection and fault routes of one host with all the
 * fleet's agents.
 */
final class FleetApi extends ControlApi {
  /** Bounds the queue at the ledger, in which the homes' queries would otherwise time out. */
  private static final int MAX_CONCURRENT_QUERIES = 1000;

  /** The homes that are stopped until the next request. */
  record Outage(Set<String> agentIds) {}

  record Enrollment(List<Fleet.NewHome> homes, int maxConcurrency) {}

  record Import(PlanOrigin origin, List<LocalDate> dates) {}

  /**
   * The state of one or more fleets.
   *
   * @param startingCount the homes that have not reached the ledger since their start
   * @param disconnectedCount those that have no gateway now. After a fault, some are always on
   *     their way back to their first one
   */
  record Status(
      int pendingRequestCount, int runningCount, int startingCount, int disconnectedCount) {
    @JsonIgnore
    boolean isReady() {
      return pendingRequestCount == 0 && startingCount == 0;
    }

    Status add(Status other) {
      return new Status(
          pendingRequestCount + other.pendingRequestCount,
          runningCount + other.runningCount,
          startingCount + other.startingCount,
          disconnectedCount + other.disconnectedCount);
    }
  }

  private interface Task {
    void run() throws InterruptedException;
  }

  private final Fleet fleet;
  private final Executor executor = Executors.newCachedThreadPool();
  private final AtomicInteger pendingRequestCount = new AtomicInteger();
  private volatile CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(true);

  FleetApi(Fleet fleet, String token) {
    super(token);
    this.fleet = fleet;
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    requireOperatorToken(
        routes, "/v1/runs/*", "/v1/faults/*", "/v1/fleet/*", "/v1/homes", "/v1/instructions/*");
    new HomeRoutes(fleet).registerRoutes(routes);
    routes.get(
        "/v1/runs/{id}/selections",
        context -> Requests.sendJson(context, fetchSelections(context)));
    registerSetupRoutes(routes);
    registerMeasurementRoutes(routes);
    registerFaultRoutes(routes);
  }

  @Override
  public List<DirectRoute> createDirectRoutes() {
    return List.of(new HomeRoutes(fleet).createInstructionRoute());
  }

  /** Fails until the enqueued requests are done, and every running home has reached the ledger. */
  @Override
  public CompletableFuture<?> checkHealth() {
    Status status = describeStatus();
    return status.isReady()
        ? super.checkHealth()
        : CompletableFuture.failedFuture(
            new RefusedException(RefusedException.Reason.UNAVAILABLE, status.toString()));
  }

  private void registerSetupRoutes(RoutesConfig routes) {
    routes.post(
        "/v1/homes",
        context -> {
          Fleet.NewHome home = Requests.readJson(context, Fleet.NewHome.class);
          Requests.sendJson(context, CompletableFuture.supplyAsync(() -> addHome(home), executor));
        });
    routes.post(
        "/v1/fleet/homes",
        context -> {
          Enrollment request = Requests.readJson(context, Enrollment.class);
          enqueueRequest(() -> fleet.addHomes(request.homes(), request.maxConcurrency()));
        });
    routes.post(
        "/v1/fleet/plans",
        context -> {
          Import request = Requests.readJson(context, Import.class);
          enqueueRequest(() -> fleet.importPlans(request.origin(), request.dates()));
        });
    routes.post(
        "/v1/fleet/devices",
        context -> {
          DescribedDevices.Request request =
              Requests.readJson(context, DescribedDevices.Request.class);
          context.json(
              ConcurrentCalls.mapItems(
                  request.agentIds(),
                  Runtime.getRuntime().availableProcessors(),
                  id -> DescribedDevices.describeDevices(fleet.getFleetHome(id), request.date())));
        });
    routes.get("/v1/fleet/status", context -> context.json(describeStatus()));
    routes.get(
        "/v1/fleet/api-tokens",
        context ->
            context.json(
                fleet.listRunningHomes().stream()
                    .map(HostRuntime::getConfig)
                    .collect(Collectors.toMap(HostConfig::name, HostConfig::apiToken))));
  }

  private void registerMeasurementRoutes(RoutesConfig routes) {
    routes.put(
        "/v1/fleet/activity",
        context -> {
          long originMillis = Requests.readJson(context, Long.class);
          fleet.listHomes().forEach(home -> home.startMeasurement(originMillis));
        });
    routes.get(
        "/v1/fleet/activity/{date}",
        context -> context.json(listActivities(context.pathParam("date"))));
    routes.get(
        "/v1/fleet/poll-counts",
        context ->
            context.json(fleet.listHomes().stream().mapToInt(FleetHome::getAnswerCount).toArray()));
  }

  private void registerFaultRoutes(RoutesConfig routes) {
    routes.put(
        "/v1/faults/devices/{agent}",
        context ->
            damageDevice(
                context.pathParam("agent"), Requests.readJson(context, DeviceFault.class)));
    routes.put(
        "/v1/faults/agents",
        context ->
            replaceAgentFaults(Requests.readJson(context, AgentFaultInjector.Request.class)));
    routes.put(
        "/v1/faults/links",
        context -> {
          LinkFaultInjector.Request request =
              Requests.readJson(context, LinkFaultInjector.Request.class);
          fleet.listHomes().forEach(home -> home.setLinkFaults(request));
        });
    routes.put(
        "/v1/faults/outage",
        context -> {
          Outage outage = Requests.readJson(context, Outage.class);
          enqueueRequest(() -> fleet.setStoppedHomes(outage.agentIds()));
        });
  }

  /** Serves scripts that add single homes, without the queue. */
  private Map<String, String> addHome(Fleet.NewHome home) {
    runTask(() -> fleet.addHomes(List.of(home), 1));
    return Map.of("api_token", fleet.getHome(home.agent().id()).getConfig().apiToken());
  }

  /** Runs {@code task} after the earlier ones, because it can outlast an HTTP request. */
  private synchronized void enqueueRequest(Task task) {
    pendingRequestCount.incrementAndGet();
    lastRequest =
        lastRequest
            .thenRunAsync(() -> runTask(task), executor)
            .thenRun(pendingRequestCount::decrementAndGet);
  }

  private static void runTask(Task task) {
    try {
      task.run();
    } catch (InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** Throws the failure of an enqueued request. */
  private Status describeStatus() {
    if (lastRequest.isCompletedExceptionally()) {
      lastRequest.join();
    }
    int requestCount = pendingRequestCount.get();
    List<HostRuntime> hosts = fleet.listRunningHomes();
    return new Status(
        requestCount,
        hosts.size(),
        (int)
            hosts.stream()
                .filter(host -> host.getQueries().getLedgerTimeMillis().isEmpty())
                .count(),
        (int) hosts.stream().filter(host -> !host.getQueries().isConnected()).count());
  }

  private void damageDevice(String agentId, DeviceFault fault) throws IOException {
    if (fault.defect() == DeviceFault.Defect.WRONG_SECRET) {
      fleet.getFleetHome(agentId).replaceSecret();
    } else {
      fleet.getFleetHome(agentId).setOutputFault(fault.createDamage());
    }
  }

  /** Without a {@code round} parameter, a random home names the latest round. */
  private CompletableFuture<HostSelections> fetchSelections(Context context) {
    String runId = context.pathParam("id");
    String round = context.queryParam("round");
    List<HostRuntime> homes = fleet.listRunningHomes();
    if (homes.size() < fleet.listHomes().size()) {
      throw new RefusedException(
          RefusedException.Reason.UNAVAILABLE, "some homes of this fleet are stopped");
    }
    if (round != null) {
      return fetchSelections(homes, runId, Requests.parseNonNegativeInt("round", round));
    }
    return homes
        .get(ThreadLocalRandom.current().nextInt(homes.size()))
        .getQueries()
        .getSelections(runId, OptionalInt.empty())
        .thenComposeAsync(latest -> fetchSelections(homes, runId, latest.round()), executor);
  }

  /** Each home queries the ledger and resolves its token with its own secret and plans. */
  private CompletableFuture<HostSelections> fetchSelections(
      List<HostRuntime> homes, String runId, int round) {
    var previousQueries = new ArrayDeque<CompletableFuture<?>>();
    List<CompletableFuture<HostSelections>> queries = new ArrayList<>();
    for (HostRuntime home : homes) {
      CompletableFuture<?> turn =
          previousQueries.size() < MAX_CONCURRENT_QUERIES
              ? CompletableFuture.completedFuture(true)
              : previousQueries.remove();
      AgentConfig agent = home.getConfig().agents().get(0);
      CompletableFuture<HostSelections> query =
          turn.thenCompose(unused -> home.getQueries().getSelections(runId, OptionalInt.of(round)))
              .thenApply(answer -> HostSelections.of(answer, Map.of(agent.number(), agent.id())));
      previousQueries.add(query);
      queries.add(query);
    }
    return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            unused -> {
              List<HostSelections> answers = queries.stream().map(CompletableFuture::join).toList();
              return new HostSelections(
                  runId,
                  round,
                  answers.stream().allMatch(HostSelections::isFinal),
                  answers.stream().flatMap(answer -> answer.selections().stream()).toList(),
                  answers.stream()
                      .flatMap(answer -> answer.unresolvedAgentIds().stream())
                      .toList());
            },
            executor);
  }

  /** Fails unless every running home has stored the final round of {@code date}. */
  private List<HomeActivity> listActivities(String date) throws IOException {
    List<FleetHome> homes =
        fleet.listHomes().stream().filter(home -> home.findHost().isPresent()).toList();
    for (FleetHome home : homes) {
      if (!home.hasStoredResult(date)) {
        throw new RefusedException(
            RefusedException.Reason.UNAVAILABLE,
            home.getAgentId() + " has not stored the final round of " + date);
      }
    }
    List<HomeActivity> activities = new ArrayList<>();
    for (FleetHome home : homes) {
      activities.add(home.describeActivity(date));
    }
    return activities;
  }

  private void replaceAgentFaults(AgentFaultInjector.Request request) {
    Set<String> offlineIds = Set.copyOf(Objects.requireNonNullElse(request.offline(), List.of()));
    for (FleetHome home : fleet.listHomes()) {
      String id = home.getAgentId();
      home.setAgentFaults(
          new AgentFaultInjector.Request(
              offlineIds.contains(id) ? List.of(id) : null,
              selectEntry(request.pausedMs(), id),
              selectEntry(request.delayedMs(), id),
              request.randomDelay()));
    }
  }

  private static @Nullable Map<String, Integer> selectEntry(
      @Nullable Map<String, Integer> millisById, String id) {
    Integer millis = millisById == null ? null : millisById.get(id);
    return millis == null ? null : Map.of(id, millis);
  }
}
