package org.treeplan.node.hostapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.dashboard.Pages;
import org.treeplan.node.http.DirectRoute;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.HostQueries;

/** A host's HTTP API, through which households submit plans and read their selections. */
public final class HostApi implements HttpApi {
  private static final Logger LOG = LoggerFactory.getLogger(HostApi.class);
  private static final long MAX_CLOCK_SKEW_SECONDS = 60;
  public static final String PLANS_PATH = "/v1/agents/{agent}/plans/{date}";
  private static final String OPT_OUT_PATH = "/v1/agents/{agent}/opt-out/{date}";

  /** {@code clockSkewSeconds} is local time minus ledger time; null until the ledger answers. */
  record Health(
      String status,
      int agentCount,
      @Nullable Long clockSkewSeconds,
      int damagedFileCount,
      List<String> warnings) {}

  record Status(
      List<String> agentIds,
      boolean connected,
      OffsetDateTime time,
      ZoneId timeZone,
      List<String> warnings) {}

  private final HostConfig config;
  private final HostQueries host;
  private final PlanStore store;
  private final RoundFiles rounds;
  private final HostAccess access;
  private final PlanRoutes plans;
  private final SelectionRoutes selections;
  private final InstructionReader instructions;

  public HostApi(HostConfig config, HostQueries host, PlanStore store, RoundFiles rounds) {
    this.config = config;
    this.host = host;
    this.store = store;
    this.rounds = rounds;
    access = new HostAccess(config);
    plans = new PlanRoutes(config.cluster(), host, store, new FixedSlots(host, store, rounds));
    selections = new SelectionRoutes(config.agents(), host, store);
    instructions = new InstructionReader(config.cluster(), host, store, rounds);
  }

  public InstructionReader getInstructions() {
    return instructions;
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    routes.get("/", context -> Pages.sendPage(context, Pages.renderHousehold()));
    routes.get(
        "/v1/status",
        context ->
            context.json(
                new Status(
                    access.listAgentIds(context),
                    host.isConnected(),
                    instructions.getCurrentTime().toOffsetDateTime(),
                    config.cluster().timeZone(),
                    listWarnings())));
    var days = new DayViews(instructions, store);
    routes.get(
        "/v1/agents/{agent}/days",
        context -> context.json(days.listDays(access.authorizeAgent(context))));
    routes.get(
        "/v1/agents/{agent}/days/{date}",
        context ->
            context.json(
                days.describeDay(access.authorizeAgent(context), context.pathParam("date"))));
    routes.get(
        "/v1/agents/{agent}/schedule",
        context ->
            context.json(
                Map.of(
                    "slots",
                    instructions.listSlots(
                        access.authorizeAgent(context), instructions.getCurrentTime()))));
    routes.put(PLANS_PATH, this::putPlans);
    routes.get(PLANS_PATH, context -> plans.getPlans(context, access.authorizeAgent(context)));
    routes.delete(
        PLANS_PATH, context -> plans.deletePlans(context, access.authorizeAgent(context)));
    routes.get(OPT_OUT_PATH, context -> plans.getOptOut(context, access.authorizeAgent(context)));
    routes.put(OPT_OUT_PATH, context -> setOptOut(context, true));
    routes.delete(OPT_OUT_PATH, context -> setOptOut(context, false));
    routes.get(
        "/v1/runs/{id}/selections",
        context -> {
          access.authorizeHost(context);
          selections.listSelections(context);
        });
  }

  /** Serves a PUT of {@link #PLANS_PATH}. */
  public void putPlans(Context context) {
    plans.putPlans(context, access.authorizeAgent(context));
  }

  private void setOptOut(Context context, boolean isOptedOut) {
    plans.setOptOut(
        context,
        access.authorizeAgent(context),
        isOptedOut,
        instructions.getCurrentTime().toLocalDate());
  }

  @Override
  public List<DirectRoute> createDirectRoutes() {
    return List.of(
        new DirectRoute(
            "/v1/agents/{agent}/instruction/{date}",
            (token, parameters, executor) -> {
              AgentConfig agent =
                  access.authorizeAgent(token, Objects.requireNonNull(parameters.get("agent")));
              return CompletableFuture.supplyAsync(
                  () ->
                      instructions
                          .requireInstruction(agent, Objects.requireNonNull(parameters.get("date")))
                          .view(),
                  executor);
            }),
        new DirectRoute(
            "/v1/agents/{agent}/selection/{date}",
            (token, parameters, executor) ->
                selections.getSelection(
                    access.authorizeAgent(token, Objects.requireNonNull(parameters.get("agent"))),
                    Objects.requireNonNull(parameters.get("date")),
                    executor)));
  }

  @Override
  public String getOpenApiResource() {
    return "/org/treeplan/node/hostapi/openapi.yaml";
  }

  @Override
  public CompletableFuture<?> checkHealth() {
    Optional<Long> skew = computeClockSkewSeconds();
    List<String> warnings = listWarnings();
    if (skew.isEmpty()) {
      warnings.add(0, "the ledger has not answered yet");
    }
    return CompletableFuture.completedFuture(
        new Health(
            warnings.isEmpty() ? "ok" : "degraded",
            config.agents().size(),
            skew.orElse(null),
            store.getDamagedFiles().size(),
            warnings));
  }

  /** Returns the problems of the host itself. */
  private List<String> listWarnings() {
    Optional<Long> skew = computeClockSkewSeconds();
    var warnings = new ArrayList<String>();
    if (skew.isPresent() && Math.abs(skew.get()) > MAX_CLOCK_SKEW_SECONDS) {
      warnings.add(
          "the local clock differs from the ledger's by "
              + skew.get()
              + " s; synchronize it before devices follow a schedule");
    }
    if (!store.getDamagedFiles().isEmpty()) {
      warnings.add(
          "stored plans are damaged; submit the plans again for the dates that the log names");
    }
    if (!config.agents().stream().allMatch(agent -> host.hasEnrolledSecret(agent.number()))) {
      warnings.add(SelectionRoutes.WRONG_SECRET_MESSAGE);
    }
    if (rounds.hasUnwrittenDates()) {
      warnings.add("instructions could not be synced to disk and would not survive a restart");
    }
    return warnings;
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {
    Gauge.builder("treeplan.host.agents", () -> config.agents().size())
        .description("Agents on this host")
        .register(registry);
    Gauge.builder(
            "treeplan.host.clock.skew",
            () -> computeClockSkewSeconds().map(Long::doubleValue).orElse(Double.NaN))
        .description("Local time minus ledger time")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("treeplan.host.damaged.files", () -> store.getDamagedFiles().size())
        .description("Plan files that failed validation")
        .register(registry);
  }

  /** Unloads idle dates and deletes expired ones. Blocks on disk I/O; call it every few minutes. */
  public void runMaintenance() {
    store.unloadIdleDates();
    rounds.retryWrites();
    // Both clocks must agree that a date has expired, so one wrong clock deletes nothing.
    host.getLedgerTimeMillis()
        .ifPresent(
            ledgerMillis -> {
              try {
                Instant now =
                    Instant.ofEpochMilli(Math.min(ledgerMillis, System.currentTimeMillis()));
                store.pruneDates(now);
                rounds.pruneDates(now);
              } catch (IOException | UncheckedIOException e) {
                LOG.error(
                    "Cannot delete expired plans; check the data directory's disk: {}",
                    e.toString());
              }
            });
  }

  private Optional<Long> computeClockSkewSeconds() {
    return host.getLedgerTimeMillis().stream()
        .mapToObj(ledgerMillis -> (System.currentTimeMillis() - ledgerMillis) / 1000)
        .findFirst();
  }
}
