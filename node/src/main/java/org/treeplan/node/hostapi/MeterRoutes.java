package org.treeplan.node.hostapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.plans.CsvOptions;
import org.treeplan.node.plans.MeterDay;
import org.treeplan.node.plans.ReadingsParser;
import org.treeplan.node.plans.ReadingsUpdate;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.runtime.RefusedException;

/** The routes of a home's readings and statements. A refused request changes nothing. */
public final class MeterRoutes {
  public static final String METER_PATH = "/v1/agents/{agent}/meter/{date}";

  /**
   * A day's readings beside its plans.
   *
   * @param values null in a gap
   * @param plannedValues the instruction; like {@code defaultValues}, null if the host has none
   */
  record View(
      OffsetDateTime start,
      int slotSeconds,
      String unit,
      List<@Nullable Integer> values,
      int @Nullable [] plannedValues,
      int @Nullable [] defaultValues,
      Statement.Figures figures) {}

  record Receipt(LocalDate date, int meteredSlotCount, int gapSlotCount) {}

  private final HomeSchedule schedule;
  private final HomeMeters meters;
  private final HostAccess access;

  MeterRoutes(HomeSchedule schedule, HomeMeters meters, HostAccess access) {
    this.schedule = schedule;
    this.meters = meters;
    this.access = access;
  }

  void registerRoutes(RoutesConfig routes) {
    routes.put(METER_PATH, this::putReadings);
    routes.get(METER_PATH, this::getReadings);
    routes.delete(METER_PATH, this::deleteReadings);
    routes.get("/v1/agents/{agent}/meter", this::listDates);
    routes.get("/v1/agents/{agent}/statements/{month}", this::getStatement);
  }

  /** Serves a PUT of {@link #METER_PATH}. */
  public void putReadings(Context context) {
    AgentConfig agent = access.authorizeAgent(context);
    DeliveryDay day = schedule.parseDay(context.pathParam("date"));
    ReadingsUpdate update =
        parseReadings(context, new ReadingsParser(day, agent.powerLimitWatts()));
    try {
      int gapCount = meters.storeReadings(agent, day, update).readings().countGaps();
      context.json(new Receipt(day.date(), day.getSlotCount() - gapCount, gapCount));
    } catch (IOException e) {
      throw refuseWrite(e);
    }
  }

  /** Synchronized to bound memory: a parsed table is many times larger than its body. */
  private synchronized ReadingsUpdate parseReadings(Context context, ReadingsParser parser) {
    byte[] body = Requests.readBody(context, Requests.MAX_BODY_BYTES);
    if (!SubmissionParser.isCsv(context)) {
      QueryParameters.requireKnownNames(context, List.of());
      return parser.parseJson(body);
    }
    QueryParameters.requireKnownNames(context, ReadingsParser.CSV_PARAMETERS);
    return parser.parseCsv(
        body,
        CsvOptions.parse(context::queryParam),
        Optional.ofNullable(context.queryParam("column")),
        QueryParameters.parseChoice(context, "cumulative", List.of("false")).isPresent(),
        Optional.ofNullable(context.queryParam("sign-convention")));
  }

  private void getReadings(Context context) {
    AgentConfig agent = access.authorizeAgent(context);
    DeliveryDay day = schedule.parseDay(context.pathParam("date"));
    MeterDay stored =
        meters
            .findDay(agent, day)
            .orElseThrow(
                () ->
                    new RefusedException(
                        RefusedException.Reason.NOT_FOUND,
                        "agent " + agent.id() + " has no readings for " + day.date()));
    context.json(
        new View(
            OffsetDateTime.ofInstant(day.getStart(), day.timeZone()),
            day.slotSeconds(),
            "W",
            stored.readings().listValues(),
            stored.hasPlan() ? stored.plannedWatts() : null,
            stored.hasPlan() ? stored.defaultWatts() : null,
            Statement.Figures.compute(List.of(stored), day.slotSeconds())));
  }

  private void deleteReadings(Context context) {
    try {
      meters.deleteReadings(
          access.authorizeAgent(context), schedule.parseDay(context.pathParam("date")));
      context.status(204);
    } catch (IOException e) {
      throw refuseWrite(e);
    }
  }

  private void listDates(Context context) {
    AgentConfig agent = access.authorizeAgent(context);
    context.json(Map.of("dates", meters.listDates(agent)));
  }

  private void getStatement(Context context) {
    AgentConfig agent = access.authorizeAgent(context);
    QueryParameters.requireKnownNames(context, List.of("format"));
    String text = context.pathParam("month");
    RefusedException.Reason.INVALID.require(
        text.matches("\\d{4}-(0[1-9]|1[0-2])"),
        "month is %s, expected YYYY-MM",
        InputErrors.quoteText(text));
    YearMonth month = YearMonth.parse(text);
    var statement =
        Statement.create(
            agent.id(), month, meters.listDays(agent, month), schedule.cluster().slotSeconds());
    if (QueryParameters.parseChoice(context, "format", List.of("json", "csv"))
        .equals(Optional.of("csv"))) {
      context.contentType("text/csv; charset=utf-8").result(statement.formatCsv());
    } else {
      context.json(statement);
    }
  }

  private static RefusedException refuseWrite(IOException cause) {
    return new RefusedException(
        RefusedException.Reason.UNAVAILABLE, "the readings could not be synced to disk: " + cause);
  }
}
