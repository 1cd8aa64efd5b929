package org.treeplan.testkit.fleet;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.fault.AgentFaultInjector;
import org.treeplan.node.fault.LinkFaultInjector;
import org.treeplan.node.hostapi.HostSelections;
import org.treeplan.node.http.DirectRoute;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.http.Requests;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.Selections;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.testkit.simulation.device.DeviceFault;

/**
 * The control API of a fleet. It has the selection and fault routes of one host with all the
 * fleet's agents.
 */
final class FleetApi implements HttpApi {
  /** The homes that are stopped until the next request. */
  record Outage(Set<String> agentIds) {}

  record AddedHome(String apiToken) {}

  private final Fleet fleet;
  private final String token;
  private final Executor startupExecutor = Executors.newCachedThreadPool();
  private volatile CompletableFuture<?> outageChange = CompletableFuture.completedFuture(true);

  FleetApi(Fleet fleet, String token) {
    this.fleet = fleet;
    this.token = token;
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    for (String path :
        List.of(
            "/v1/runs/*",
            "/v1/faults/*",
            "/v1/homes",
            "/v1/transferred-bytes",
            "/v1/poll-counts",
            "/v1/instructions/*")) {
      routes.before(
          path,
          context ->
              Requests.authenticateBearer(
                  context, bearer -> Optional.of(bearer).filter(token::equals)));
    }
    new HomeRoutes(fleet).registerRoutes(routes);
    routes.get("/v1/poll-counts", context -> context.json(fleet.listPollCounts()));
    routes.post(
        "/v1/homes",
        context -> Requests.sendJson(context, addHome(Requests.readJson(context, HomeSpec.class))));
    routes.put(
        "/v1/faults/devices/{agent}",
        context ->
            damageDevice(
                context.pathParam("agent"), Requests.readJson(context, DeviceFault.class)));
    routes.get(
        "/v1/runs/{id}/selections",
        context -> Requests.sendJson(context, fetchSelections(context)));
    routes.get(
        "/v1/transferred-bytes",
        context ->
            context.json(
                fleet.listRunningHomes().stream()
                    .mapToLong(home -> home.getTransport().getTransferredBytes())
                    .toArray()));
    routes.get(
        "/v1/stored-at/{date}",
        context -> context.json(findStoredAtMillis(context.pathParam("date"))));
    routes.put(
        "/v1/faults/agents",
        context ->
            replaceAgentFaults(Requests.readJson(context, AgentFaultInjector.Request.class)));
    routes.put(
        "/v1/faults/links",
        context -> {
          LinkFaultInjector.Request request =
              Requests.readJson(context, LinkFaultInjector.Request.class);
          fleet.listRunningHomes().forEach(home -> home.getLinkFaults().replaceFaults(request));
        });
    routes.put(
        "/v1/faults/outage", context -> startOutage(Requests.readJson(context, Outage.class)));
  }

  @Override
  public List<DirectRoute> createDirectRoutes() {
    return List.of(new HomeRoutes(fleet).createInstructionRoute());
  }

  @Override
  public String getOpenApiResource() {
    return "/org/treeplan/node/hostapi/openapi.yaml";
  }

  /**
   * Fails until the last outage request is carried out and every running home has heard from the
   * ledger through its own connection.
   */
  @Override
  public CompletableFuture<?> checkHealth() {
    if (!outageChange.isDone()) {
      return refuseHealthCheck("homes are still starting or stopping");
    }
    outageChange.join();
    long waitingCount =
        fleet.listRunningHomes().stream()
            .filter(home -> home.getQueries().getLedgerTimeMillis().isEmpty())
            .count();
    return waitingCount == 0
        ? CompletableFuture.completedFuture(Map.of("status", "ok"))
        : refuseHealthCheck(waitingCount + " homes have not reached the ledger");
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {
    Gauge.builder("treeplan.fleet.homes", () -> fleet.listRunningHomes().size()).register(registry);
  }

  /** Runs outside the HTTP threads, which are too few to wait for the ledger. */
  private CompletableFuture<AddedHome> addHome(HomeSpec home) {
    return CompletableFuture.supplyAsync(
            () -> ConcurrentCalls.applyCall(fleet::addHome, home), startupExecutor)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof IOException cause
                        ? new RefusedException(
                            RefusedException.Reason.UNAVAILABLE, cause.toString())
                        : failure))
        .thenApply(host -> new AddedHome(host.getConfig().apiToken()));
  }

  private void damageDevice(String agentId, DeviceFault fault) throws IOException {
    if (fault.defect() == DeviceFault.Defect.WRONG_SECRET) {
      fleet.replaceSecret(agentId);
    } else {
      fleet.setOutputFault(agentId, fault.createDamage());
    }
  }

  /** Runs in the background, because starting thousands of homes can outlast a request. */
  private synchronized void startOutage(Outage outage) {
    outageChange = outageChange.thenRunAsync(() -> fleet.setStoppedHomes(outage.agentIds()));
  }

  private static CompletableFuture<?> refuseHealthCheck(String reason) {
    return CompletableFuture.failedFuture(
        new RefusedException(RefusedException.Reason.UNAVAILABLE, reason));
  }

  /** Without a {@code round} parameter, a random home names the latest round. */
  private CompletableFuture<HostSelections> fetchSelections(Context context) {
    String runId = context.pathParam("id");
    String round = context.queryParam("round");
    if (round != null) {
      return fetchSelections(runId, Requests.parseNonNegativeInt("round", round));
    }
    List<HostRuntime> homes = fleet.listRunningHomes();
    return homes
        .get(ThreadLocalRandom.current().nextInt(homes.size()))
        .getQueries()
        .getSelections(runId, OptionalInt.empty())
        .thenComposeAsync(latest -> fetchSelections(runId, latest.round()), startupExecutor);
  }

  /** Each home queries the ledger and resolves its token with its own secret and plans. */
  private CompletableFuture<HostSelections> fetchSelections(String runId, int round) {
    List<HostRuntime> homes = fleet.listRunningHomes();
    Map<Integer, String> idsByNumber =
        homes.stream()
            .flatMap(home -> home.getConfig().agents().stream())
            .collect(Collectors.toMap(AgentConfig::number, AgentConfig::id));
    List<CompletableFuture<Selections>> queries =
        homes.stream()
            .map(home -> home.getQueries().getSelections(runId, OptionalInt.of(round)))
            .toList();
    return CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused -> {
              List<HostSelections> answers =
                  queries.stream()
                      .map(query -> HostSelections.of(query.join(), idsByNumber))
                      .toList();
              return new HostSelections(
                  runId,
                  round,
                  answers.stream().allMatch(HostSelections::isFinal),
                  answers.stream().flatMap(answer -> answer.selections().stream()).toList(),
                  answers.stream()
                      .flatMap(answer -> answer.unresolvedAgentIds().stream())
                      .toList());
            });
  }

  /**
   * Returns when the last running home wrote the final round of {@code date}, or fails if one has
   * not.
   */
  private long findStoredAtMillis(String date) throws IOException {
    long latestMillis = 0;
    for (HostRuntime home : fleet.listRunningHomes()) {
      if (home.getRounds().getRounds(date).rounds().stream().noneMatch(KnownRound::isFinal)) {
        throw new RefusedException(
            RefusedException.Reason.UNAVAILABLE,
            home.getConfig().name() + " has not stored the final round of " + date);
      }
      latestMillis =
          Math.max(
              latestMillis, Files.getLastModifiedTime(home.getRounds().getFile(date)).toMillis());
    }
    return latestMillis;
  }

  private void replaceAgentFaults(AgentFaultInjector.Request request) {
    Set<String> offlineIds = Set.copyOf(Objects.requireNonNullElse(request.offline(), List.of()));
    for (HostRuntime home : fleet.listRunningHomes()) {
      String id = home.getConfig().name();
      home.getAgentFaults()
          .replaceFaults(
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
