package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.core.JsonGenerator;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.InstantSource;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.attendance.SoftwareInventory;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.SoftwareReport;

/** Lists the homes of a run, as JSON or CSV. */
record AgentRoutes(Ledger ledger, InstantSource clock) {
  private static final String FROZEN_REASON =
      "its plan differs from the total in frozen slots, which no run can change";
  private static final String WAITING_REASON =
      "its late or revised plans are not counted; the total has its earlier plan or its standard profile";

  private static final int CSV_BUFFER_LENGTH = 32 << 10;

  /** The query parameters. {@code search} is in lower case. */
  private record AgentQuery(
      Set<AgentStatus> statuses,
      String search,
      int minMissedDays,
      boolean sortsByMissedDays,
      int limit) {}

  /** Writes the views as they are created. */
  private interface ViewWriter {
    void writeViews(Iterator<AgentView> agents, OutputStream output) throws IOException;
  }

  void registerRoutes(RoutesConfig routes) {
    routes.get(
        "/v1/runs/{id}/agents",
        context ->
            serveAgents(
                context,
                () -> Boolean.parseBoolean(parseOption(context, "details", "false", "true")),
                ContentType.JSON,
                (agents, output) ->
                    Json.MAPPER
                        .writer()
                        .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                        .writeValue(output, Map.of("agents", agents))));
    routes.get(
        "/v1/runs/{id}/agents.csv",
        context ->
            serveAgents(context, () -> true, "text/csv; charset=utf-8", AgentRoutes::writeCsv));
  }

  /** Builds the rows on an HTTP thread, so that a long list does not hold the ledger's lock. */
  private void serveAgents(
      Context context, BooleanSupplier hasDetails, String contentType, ViewWriter writer) {
    String id = context.pathParam("id");
    var history =
        new LedgerAccess(ledger)
            .readState(
                context, ApiCredential.Role.OPERATOR, state -> state.listAttendanceHistory(id));
    Requests.sendResult(
        context,
        history,
        runs -> {
          Stream<AgentView> agents =
              streamAgents(id, runs, parseQuery(context), hasDetails.getAsBoolean());
          try {
            writer.writeViews(agents.iterator(), context.contentType(contentType).outputStream());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private Stream<AgentView> streamAgents(
      String runId, List<RunAttendance> history, AgentQuery query, boolean hasDetails) {
    if (history.isEmpty()) {
      throw new RefusedException(
          RefusedException.Reason.NOT_FOUND,
          "run " + runId + " is abandoned, or its list of homes is past retention");
    }
    LedgerState state = ledger.getLocalState();
    ZoneId zone = ZoneId.of(state.getRun(runId).request().timeZone());
    RunAttendance run = history.get(0);
    long nowMillis = clock.millis();
    List<SoftwareReport.HostGroup> hostGroups = ledger.getSoftware().listHostGroups(nowMillis);
    IntFunction<String> getId =
        agent -> state.readRegistry(registry -> registry.getAgentId(run.getAgentNumber(agent)));
    IntFunction<String> getVersion =
        agent ->
            SoftwareInventory.findGroup(hostGroups, run.getHost(agent))
                .map(SoftwareReport.HostGroup::version)
                .orElse(run.getVersion(agent));
    IntUnaryOperator countMissedDays =
        agent -> RunAttendance.countMissedRuns(history, run.getAgentNumber(agent));
    IntStream agents =
        IntStream.range(0, run.getSize())
            .filter(agent -> query.statuses().contains(run.getStatus(agent)))
            .filter(
                agent ->
                    query.minMissedDays() == 0
                        || countMissedDays.applyAsInt(agent) >= query.minMissedDays())
            .filter(
                agent ->
                    query.search().isEmpty()
                        || getId.apply(agent).toLowerCase(Locale.ROOT).contains(query.search())
                        || getVersion.apply(agent).equalsIgnoreCase(query.search()));
    return (query.sortsByMissedDays() ? sortDescending(agents, countMissedDays) : agents)
        .limit(query.limit())
        .mapToObj(
            agent -> {
              long lastSeenSeconds = run.getLastSeenSeconds(agent, nowMillis);
              String version = getVersion.apply(agent);
              return new AgentView(
                  getId.apply(agent),
                  run.getStatus(agent).getName(),
                  lastSeenSeconds == 0
                      ? null
                      : OffsetDateTime.ofInstant(Instant.ofEpochSecond(lastSeenSeconds), zone),
                  version.isEmpty() ? null : version,
                  hasDetails ? countMissedDays.applyAsInt(agent) : null,
                  hasDetails ? describeReason(run, agent) : null);
            });
  }

  /** Agents with equal keys stay in ascending order. */
  private static IntStream sortDescending(IntStream agents, IntUnaryOperator getKey) {
    return agents
        .mapToLong(agent -> (long) -getKey.applyAsInt(agent) << Integer.SIZE | agent)
        .sorted()
        .mapToInt(packed -> (int) packed);
  }

  private static String describeReason(RunAttendance run, int agent) {
    AgentCondition condition = run.getCondition(agent);
    boolean isJoined = run.isJoined(agent);
    if (run.getStatus(agent) == AgentStatus.WAITING
        && condition != AgentCondition.TOO_FEW_ENROLLED
        && condition != AgentCondition.LOST_PLANS
        && (isJoined || condition != AgentCondition.HAS_PLANS)) {
      return (condition.isInContact() ? "" : "contact lost; ")
          + (run.getDeviation(agent) == Deviation.UNCOUNTABLE ? FROZEN_REASON : WAITING_REASON);
    }
    return switch (condition) {
      case UNREPORTED -> isJoined ? "" : "no answer in this run";
      case UNREACHABLE ->
          isJoined
              ? "contact lost; counted at its last committed plan"
              : "contact lost before it joined";
      case HAS_PLANS -> isJoined ? "" : "its plans are not in a committed round";
      case NO_PLANS -> isJoined ? "" : "no plans submitted for this date";
      case HAS_REVISION, UNREACHABLE_WITH_REVISION -> WAITING_REASON;
      case LOST_PLANS -> "its host has lost the plan at which it is counted";
      case REFUSING -> "the run's settings are below its privacy floors";
      case TOO_FEW_ENROLLED -> "the enrolled homes are fewer than twice min_movers";
      case FAULTY -> "excluded: wrong secret or invalid messages";
      case WRONG_WIRE_VERSION -> "its software has another wire version";
    };
  }

  private static void writeCsv(Iterator<AgentView> agents, OutputStream output) throws IOException {
    StringBuilder csv = new StringBuilder("agent_id,status,last_seen,version,missed_days,reason\n");
    while (agents.hasNext()) {
      AgentView agent = agents.next();
      CsvText.FORMAT.printRecord(
          csv,
          CsvText.escapeText(agent.agentId()),
          agent.status(),
          agent.lastSeen() == null
              ? ""
              : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(agent.lastSeen()),
          CsvText.escapeText(Objects.requireNonNullElse(agent.version(), "")),
          agent.missedDays(),
          agent.reason());
      if (csv.length() >= CSV_BUFFER_LENGTH) {
        output.write(csv.toString().getBytes(StandardCharsets.UTF_8));
        csv.setLength(0);
      }
    }
    output.write(csv.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static AgentQuery parseQuery(Context context) {
    String statuses = context.queryParam("status");
    return new AgentQuery(
        statuses == null
            ? Set.of(AgentStatus.values())
            : Arrays.stream(statuses.split(",", -1))
                .map(AgentRoutes::parseStatus)
                .collect(Collectors.toSet()),
        Objects.requireNonNullElse(context.queryParam("search"), "")
            .strip()
            .toLowerCase(Locale.ROOT),
        Requests.parseQueryInt(context, "missed_days", 0),
        parseOption(context, "sort", "roster", "missed_days").equals("missed_days"),
        Requests.parseQueryInt(context, "limit", Integer.MAX_VALUE));
  }

  private static AgentStatus parseStatus(String name) {
    requireOneOf(
        "status", name, Arrays.stream(AgentStatus.values()).map(AgentStatus::getName).toList());
    return AgentStatus.valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** Returns the query parameter {@code name}, which defaults to the first of {@code values}. */
  private static String parseOption(Context context, String name, String... values) {
    String value = Objects.requireNonNullElse(context.queryParam(name), values[0]);
    requireOneOf(name, value, List.of(values));
    return value;
  }

  private static void requireOneOf(String name, String value, List<String> expected) {
    if (!expected.contains(value)) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "%s is '%s', expected one of %s".formatted(name, value, expected));
    }
  }
}
