package org.treeplan.node.hostapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.dashboard.Pages;
import org.treeplan.node.http.DirectRoute;
import org.treeplan.node.http.HttpApi;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.runtime.RefusedException;

/** A host's HTTP API, through which households submit plans and read their selections. */
public final class HostApi implements HttpApi {
  private static final Logger LOG = LoggerFactory.getLogger(HostApi.class);
  public static final String PLANS_PATH = "/v1/agents/{agent}/plans/{date}";
  public static final String INSTRUCTION_PATH = "/v1/agents/{agent}/instruction/{date}";
  public static final String OPT_OUT_PATH = "/v1/agents/{agent}/opt-out/{date}";

  private final HostQueries host;
  private final PlanStore store;
  private final RoundFiles rounds;
  private final HostAccess access;
  private final HostHealth health;
  private final SignInRoute signIn;
  private final PrivacyFloors floors;
  private final PlanningViews planning;
  private final HomePlans homePlans;
  private final PlanRoutes plans;
  private final OptOutRoutes optOuts;
  private final SelectionRoutes selections;
  private final DeviceRoutes devices;
  private final InstructionReader instructions;
  private final List<AgentConfig> agents;
  private final HomeMeters meters;
  private final MeterRoutes meterRoutes;

  public HostApi(
      HostConfig config,
      HostQueries host,
      HomePlans homePlans,
      SignInRoute signIn,
      PrivacyFloors floors) {
    this.floors = floors;
    this.host = host;
    this.signIn = signIn;
    this.homePlans = homePlans;
    store = homePlans.getStore();
    rounds = homePlans.getRounds();
    access = new HostAccess(config);
    PlanEditor editor = homePlans.connectHost(host);
    var chargers = new ChargerRegistry();
    health = new HostHealth(config.agents(), host, homePlans, chargers);
    HomeSchedule schedule = editor.schedule();
    var writes = new PlanWrites(schedule);
    var parser = new SubmissionParser(host);
    plans = new PlanRoutes(schedule, editor, writes, parser);
    optOuts = new OptOutRoutes(schedule, editor, writes);
    selections = new SelectionRoutes(config.agents(), host, store);
    instructions = new InstructionReader(schedule, homePlans.getDevicePlanner().devices());
    devices =
        new DeviceRoutes(
            new DeviceControl(homePlans.getDevicePlanner(), instructions, chargers),
            schedule,
            writes,
            parser);
    planning = new PlanningViews(schedule, floors);
    agents = config.agents();
    meters = new HomeMeters(schedule, homePlans.getMeters());
    meterRoutes = new MeterRoutes(schedule, meters, access);

    store.verifyDates(instructions.getCurrentTime().toLocalDate().minusDays(1));
  }

  public InstructionReader getInstructions() {
    return instructions;
  }

  public HomeMeters getMeters() {
    return meters;
  }

  public MeterRoutes getMeterRoutes() {
    return meterRoutes;
  }

  public DeviceControl getDeviceControl() {
    return devices.control();
  }

  @Override
  public void registerRoutes(RoutesConfig routes) {
    devices.registerRoutes(routes, access, health);
    meterRoutes.registerRoutes(routes);
    floors.registerRoutes(routes, access);
    routes.get("/", context -> Pages.sendPage(context, Pages.renderHousehold()));
    routes.post("/v1/sign-in", signIn::signIn);
    routes.get(
        "/v1/status",
        context ->
            context.json(
                health.describeStatus(access.listAgents(context), instructions.getCurrentTime())));
    var days = new DayViews(instructions, planning.schedule());
    routes.get(
        "/v1/agents/{agent}/days",
        context -> context.json(days.listDays(access.authorizeAgent(context))));
    routes.get(
        "/v1/agents/{agent}/days/{date}",
        context ->
            Requests.sendLargeJson(
                context,
                () -> days.describeDay(access.authorizeAgent(context), context.pathParam("date"))));
    routes.get(
        "/v1/agents/{agent}/planning/{date}",
        context ->
            context.json(
                planning.describePlanning(
                    access.authorizeAgent(context), context.pathParam("date"))));
    routes.get("/v1/agents/{agent}/schedule", this::getSchedule);
    routes.put(PLANS_PATH, this::putPlans);
    routes.get(PLANS_PATH, context -> plans.getPlans(context, access.authorizeAgent(context)));
    routes.delete(
        PLANS_PATH, context -> optOuts.deletePlans(context, access.authorizeAgent(context)));
    routes.get(OPT_OUT_PATH, this::getOptOut);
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
    AgentConfig agent = access.authorizeAgent(context);
    health.requireEnrollment(agent);
    plans.putPlans(context, agent);
  }

  private void getSchedule(Context context) {
    AgentConfig agent = access.authorizeAgent(context);
    QueryParameters.requireKnownNames(context, List.of("date"));
    String date = context.queryParam("date");
    context.json(
        Map.of(
            "slots",
            date == null
                ? instructions.listSlots(agent, instructions.getCurrentTime())
                : instructions.listSlots(agent, instructions.parseDay(date).date())));
  }

  /** Serves a GET of {@link #OPT_OUT_PATH}. */
  public void getOptOut(Context context) {
    optOuts.getOptOut(context, access.authorizeAgent(context));
  }

  /** Serves a GET of {@link #INSTRUCTION_PATH}. */
  public CompletableFuture<?> getInstruction(
      String token, Map<String, String> parameters, Executor executor) {
    AgentConfig agent =
        access.authorizeAgent(token, Objects.requireNonNull(parameters.get("agent")));
    String date = Objects.requireNonNull(parameters.get("date"));
    return CompletableFuture.supplyAsync(
        () -> instructions.requireInstruction(agent, date).view(), executor);
  }

  /** Serves a PUT or DELETE of {@link #OPT_OUT_PATH}. */
  public void setOptOut(Context context, boolean isOptedOut) {
    optOuts.setOptOut(context, access.authorizeAgent(context), isOptedOut);
  }

  @Override
  public List<DirectRoute> createDirectRoutes() {
    return List.of(
        new DirectRoute(INSTRUCTION_PATH, this::getInstruction),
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
    return CompletableFuture.completedFuture(health.describeHealth());
  }

  @Override
  public void registerMetrics(MeterRegistry registry) {
    health.registerMetrics(registry);
  }

  /**
   * Protects instructions from a wrong clock. May block on disk I/O; call it every second, on one
   * thread.
   */
  public void checkTime() {
    homePlans.checkTime();
  }

  /** Reserves the disk space for rounds, if it is missing. Blocks on disk I/O. */
  public void reserveSpace() {
    try {
      rounds.reserveSpace(agents.size());
    } catch (IOException e) {
      LOG.error(
          "Cannot reserve space for rounds; check the data directory's disk: {}", e.toString());
    }
  }

  /** Unloads idle dates and deletes expired ones. Blocks on disk I/O; call it every few minutes. */
  public void runMaintenance() {
    store.unloadIdleDates();
    rounds.retryWrites();
    homePlans.repeatUpdates();
    LocalDate today = instructions.getCurrentTime().toLocalDate();
    rounds.getServed().unloadDatesBefore(today.minusDays(1));
    // Both clocks must agree that a date has expired, so one wrong clock deletes nothing.
    // A revoked host never learns the ledger's time again.
    OptionalLong ledgerTime =
        host.isRevoked() ? OptionalLong.of(Long.MAX_VALUE) : host.getLedgerTimeMillis();
    ledgerTime.ifPresent(
        ledgerMillis -> {
          try {
            Instant now = Instant.ofEpochMilli(Math.min(ledgerMillis, System.currentTimeMillis()));
            meters.runMaintenance(agents, now);
            store.pruneDates(now);
            rounds.pruneDates(now);
          } catch (IOException | UncheckedIOException | RefusedException e) {
            LOG.error(
                "Cannot delete expired plans; check the data directory's disk: {}", e.toString());
          }
        });
  }
}
