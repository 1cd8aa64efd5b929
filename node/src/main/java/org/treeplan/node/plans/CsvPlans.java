package org.treeplan.node.plans;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.plans.CsvTable.Row;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Parses a CSV submission: EMHASS result files, or a spreadsheet with a time column, one column per
 * plan and an optional {@code cost} row. The first plan is the default.
 */
public final class CsvPlans {
  private static final String EXPECTED_COLUMNS =
      "a column named time, start or timestamp, and one column per plan";
  private static final Pattern TIME_HEADER =
      Pattern.compile("(?i)time|start|time[ _]?stamp|(date|start)[ _]?time");
  private static final Pattern DATE_HEADER = Pattern.compile("(?i)date");
  private static final Pattern GRID_HEADER = Pattern.compile("(?i)" + EmhassPlan.GRID_COLUMN);
  private static final Pattern IGNORED_HEADER =
      Pattern.compile("(?i)date|end|slot|index|notes?|comments?|remarks?");
  private static final Pattern UNIT_SUFFIX =
      Pattern.compile("(?i)(?:[(\\[]([km]?wh?)[)\\]]|(?:^|[ _])([km]wh?|wh)|(?:^|_)(w))$");

  /**
   * What a spreadsheet may leave unstated.
   *
   * @param unit for columns whose header names none
   * @param timeZone for timestamps without an offset
   * @param decimal {@code point} or {@code comma}
   */
  public record Options(
      Optional<String> unit, Optional<String> timeZone, Optional<String> decimal) {}

  private final DeliveryDay day;
  private final long maxWatts;
  private final Options options;

  /** {@code maxWatts} is the largest magnitude that a value may have. */
  public CsvPlans(DeliveryDay day, long maxWatts, Options options) {
    this.day = day;
    this.maxWatts = maxWatts;
    this.options = options;
  }

  /** Throws a {@link RefusedException} that names the plan, the slot or line, and the cause. */
  public Submission parseSubmission(byte[] body) {
    var candidates = new ArrayList<Candidate>();
    for (CsvTable table :
        CsvTable.parseTables(PlanValues.decodeText(body), TIME_HEADER, EXPECTED_COLUMNS)) {
      int columnCount = table.header().cells().size();
      for (Row row : table.rows()) {
        if (row.cells().size() > columnCount) {
          throw InputErrors.createError(
              "line "
                  + row.lineNumber()
                  + ": found "
                  + row.cells().size()
                  + " cells, expected "
                  + columnCount
                  + " as in the header");
        }
      }
      if (table.header().findColumn(GRID_HEADER) >= 0) {
        candidates.add(
            InputErrors.parseAt(
                Candidate.describePlan(candidates.size(), ""), () -> parseEmhassTable(table)));
      } else {
        addSpreadsheetPlans(table, candidates);
      }
    }
    return Candidate.createSubmission(candidates, Optional.empty());
  }

  private Candidate parseEmhassTable(CsvTable table) {
    Row header = table.header();
    List<Integer> powerColumns =
        IntStream.range(0, header.cells().size())
            .filter(column -> header.getCell(column).matches("(?i)P_.*"))
            .boxed()
            .toList();
    DecimalSeparator decimal = resolveDecimalSeparator(table, powerColumns);
    var rows = new ArrayList<Map<String, String>>();
    for (Row row : table.rows()) {
      var cells = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
      for (int column = 0; column < row.cells().size(); column++) {
        cells.put(header.getCell(column), row.getCell(column));
      }
      rows.add(cells);
    }
    var plan = new EmhassPlan(rows, decimal::normalizeNumber);
    return new Candidate(
        plan.alignColumn(EmhassPlan.GRID_COLUMN, day, maxWatts),
        0,
        false,
        new Submission.Annotation(Optional.empty(), Optional.of(plan.createPayload(day))));
  }

  private void addSpreadsheetPlans(CsvTable table, List<Candidate> candidates) {
    Row header = table.header();
    int timeColumn = header.findColumn(TIME_HEADER);
    // An unnamed first column is the index of a data frame.
    List<Integer> planColumns =
        IntStream.range(header.getCell(0).isEmpty() ? 1 : 0, header.cells().size())
            .filter(
                column ->
                    column != timeColumn
                        && !IGNORED_HEADER.matcher(header.getCell(column)).matches())
            .boxed()
            .toList();
    PlanValues.checkPlanCount(candidates.size() + planColumns.size());
    Predicate<Row> isCostRow = row -> row.getCell(timeColumn).equalsIgnoreCase("cost");
    List<Row> costRows = table.rows().stream().filter(isCostRow).toList();
    if (costRows.size() > 1) {
      throw InputErrors.createError(
          "line " + costRows.get(1).lineNumber() + ": duplicate cost row");
    }
    List<Row> rows =
        table.rows().stream()
            .filter(isCostRow.negate())
            .filter(row -> !row.getCell(timeColumn).equalsIgnoreCase("total"))
            .toList();
    List<Instant> starts = parseStarts(rows, header.findColumn(DATE_HEADER), timeColumn);
    DecimalSeparator decimal = resolveDecimalSeparator(table, planColumns);
    for (int column : planColumns) {
      String name = header.getCell(column);
      candidates.add(
          InputErrors.parseAt(
              Candidate.describePlan(candidates.size(), name),
              () ->
                  parseColumn(
                      name,
                      starts,
                      slot -> decimal.normalizeNumber(rows.get(slot).getCell(column)),
                      costRows.isEmpty()
                          ? "0"
                          : decimal.normalizeNumber(costRows.get(0).getCell(column)))));
    }
  }

  private Candidate parseColumn(
      String name, List<Instant> starts, IntFunction<String> values, String cost) {
    if (name.contains("\uFFFD")) {
      throw InputErrors.createError("the header is not valid UTF-8; save the file as CSV UTF-8");
    }
    double[] watts =
        PlanValues.parseWatts(starts.size(), values, parseUnit(name).getWatts(), maxWatts);
    Optional<String> id =
        Optional.of(UNIT_SUFFIX.matcher(name).replaceFirst("").strip())
            .filter(text -> !text.isEmpty());
    return new Candidate(
        PowerSeries.fromRows(starts, watts).alignTo(day),
        PlanValues.parseLocalCost(cost),
        false,
        new Submission.Annotation(id, Optional.empty()));
  }

  private DecimalSeparator resolveDecimalSeparator(CsvTable table, List<Integer> columns) {
    if (options.decimal().isPresent()) {
      return DecimalSeparator.parse(options.decimal().get());
    }
    List<String> cells =
        table.rows().stream()
            .flatMap(
                row ->
                    columns.stream()
                        .takeWhile(column -> column < row.cells().size())
                        .map(row::getCell))
            .toList();
    return DecimalSeparator.inferFrom(cells, table.delimiter());
  }

  private PowerUnit parseUnit(String columnName) {
    Optional<PowerUnit> parameter = options.unit().map(PowerUnit::parse);
    Matcher suffix = UNIT_SUFFIX.matcher(columnName);
    if (!suffix.find()) {
      return parameter.orElseThrow(
          () ->
              InputErrors.createError(
                  "unit is missing; end the header with (W) or (kW), or add the parameter unit"));
    }
    PowerUnit unit = PowerUnit.parse(suffix.group().replaceAll("\\P{Alpha}", ""));
    if (parameter.orElse(unit) != unit) {
      throw InputErrors.createError("the unit in the header differs from the parameter unit");
    }
    return unit;
  }

  private List<Instant> parseStarts(List<Row> rows, int dateColumn, int timeColumn) {
    var timestamps = new Timestamps(day, options.timeZone().map(CsvPlans::parseTimeZone));
    var starts = new ArrayList<Instant>();
    for (Row row : rows) {
      String time = row.getCell(timeColumn);
      String text =
          dateColumn >= 0 && time.matches("\\d+:.*") ? row.getCell(dateColumn) + " " + time : time;
      starts.add(InputErrors.parseAt("line " + row.lineNumber(), () -> timestamps.parseNext(text)));
    }
    return starts;
  }

  private static ZoneId parseTimeZone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException e) {
      throw InputErrors.createError(
          "time_zone is "
              + InputErrors.quoteText(name)
              + ", expected an IANA time zone, such as Europe/Amsterdam");
    }
  }
}
