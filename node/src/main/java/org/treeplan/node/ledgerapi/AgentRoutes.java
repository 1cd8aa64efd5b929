package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.http.Requests;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.ApiCredential;
import org.treeplan.protocol.runtime.RefusedException;

/** Lists the homes of a run, as JSON or CSV. */
record AgentRoutes(Ledger ledger, InstantSource clock) {
  /** The query parameters. {@code search} is in lower case. */
  private record AgentQuery(
      Set<AgentStatus> statuses, String search, int minMissedDays, int limit) {}

  void registerRoutes(RoutesConfig routes) {
    routes.get(
        "/v1/runs/{id}/agents",
        context ->
            serveAgents(
                context,
                () -> parseDetails(context),
                agents -> context.json(new AgentView.Listing(agents))));
    routes.get(
        "/v1/runs/{id}/agents.csv",
        context ->
            serveAgents(
                context,
                () -> true,
                agents ->
                    context.contentType("text/csv; charset=utf-8").result(formatCsv(agents))));
  }

  /** Builds the rows on an HTTP thread, so that a long list does not hold the ledger's lock. */
  private void serveAgents(
      Context context, BooleanSupplier hasDetails, Consumer<List<AgentView>> send) {
    String id = context.pathParam("id");
    var history =
        new LedgerAccess(ledger)
            .readState(
                context, ApiCredential.Role.OPERATOR, state -> state.listAttendanceHistory(id));
    Requests.sendResult(
        context,
        history,
        runs -> send.accept(listAgents(id, runs, parseQuery(context), hasDetails.getAsBoolean())));
  }

  private List<AgentView> listAgents(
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
    List<AgentView> agents = new ArrayList<>();
    for (int agent = 0; agent < run.getSize() && agents.size() < query.limit(); agent++) {
      int number = run.getAgentNumber(agent);
      int missedDays = RunAttendance.countMissedRuns(history, number);
      if (!query.statuses().contains(run.getStatus(agent)) || missedDays < query.minMissedDays()) {
        continue;
      }
      String agentId = state.readRegistry(registry -> registry.getAgent(number).id());
      if (agentId.toLowerCase(Locale.ROOT).contains(query.search())
          || run.getVersion(agent).equalsIgnoreCase(query.search())) {
        long lastSeenSeconds = run.getLastSeenSeconds(agent, nowMillis);
        agents.add(
            new AgentView(
                agentId,
                run.getStatus(agent).getName(),
                lastSeenSeconds == 0
                    ? null
                    : OffsetDateTime.ofInstant(Instant.ofEpochSecond(lastSeenSeconds), zone),
                run.getVersion(agent).isEmpty() ? null : run.getVersion(agent),
                hasDetails ? missedDays : null,
                hasDetails ? describeReason(run.getCondition(agent), run.isJoined(agent)) : null));
      }
    }
    return agents;
  }

  private static String describeReason(AgentCondition condition, boolean isJoined) {
    return switch (condition) {
      case UNREPORTED -> isJoined ? "" : "no answer in this run";
      case UNREACHABLE ->
          isJoined
              ? "contact lost; counted at its last committed plan"
              : "contact lost before it joined";
      case HAS_PLANS -> isJoined ? "" : "its plans are not in a committed round";
      case NO_PLANS -> isJoined ? "" : "no plans submitted for this date";
      case HAS_REVISION -> "its revised plans are not in a committed round";
      case LOST_PLANS -> "its host has lost the plans with which it joined";
      case REFUSING -> "the run's settings are below its privacy floors";
      case TOO_FEW_ENROLLED -> "the enrolled homes are fewer than twice min_movers";
      case FAULTY -> "excluded: wrong secret or invalid messages";
      case WRONG_WIRE_VERSION -> "its software has another wire version";
    };
  }

  private static String formatCsv(List<AgentView> agents) {
    StringBuilder csv = new StringBuilder("agent_id,status,last_seen,version,missed_days,reason\n");
    try {
      for (AgentView agent : agents) {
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
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return csv.toString();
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
        Requests.parseQueryInt(context, "limit", Integer.MAX_VALUE));
  }

  private static AgentStatus parseStatus(String name) {
    requireOneOf(
        "status", name, Arrays.stream(AgentStatus.values()).map(AgentStatus::getName).toList());
    return AgentStatus.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static boolean parseDetails(Context context) {
    String value = Objects.requireNonNullElse(context.queryParam("details"), "false");
    requireOneOf("details", value, List.of("true", "false"));
    return Boolean.parseBoolean(value);
  }

  private static void requireOneOf(String name, String value, List<String> expected) {
    if (!expected.contains(value)) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "%s is '%s', expected one of %s".formatted(name, value, expected));
    }
  }
}
