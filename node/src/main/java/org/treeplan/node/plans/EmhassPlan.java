package org.treeplan.node.plans;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.SeriesTable;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.series.Timeline;
import org.treeplan.node.series.Timestamp;

/**
 * One EMHASS optimization result, from its JSON API or its CSV file.
 *
 * @param rows the cells of each time step by column name
 */
record EmhassPlan(
    List<Map<String, String>> rows, Timeline timeline, ToDoubleFunction<String> numberParser) {
  /** Watts at the grid connection; positive is import. */
  static final String GRID_COLUMN = "P_grid";

  /**
   * "Optimal (Incumbent)" meets every constraint, but the solver timed out. Excludes "Optimal
   * (Relaxed)", which is solved without the devices' on/off constraints.
   */
  private static final Pattern FEASIBLE_STATUS =
      Pattern.compile("(?i)optimal([ _]\\(?(inaccurate|incumbent)\\)?)?");

  /** The suffix is the index of a battery or an inverter; without it, the column is their sum. */
  private static final Pattern SETPOINT_COLUMN =
      Pattern.compile("(?i)P_deferrable\\d+|P_(batt|PV_curtailment)(_\\d+)?");

  private static final Pattern COMPONENT_COLUMN = Pattern.compile(SETPOINT_COLUMN + "|P_PV|P_Load");

  /** A home's largest power is above this value in W, and below it in kW. */
  private static final double MIN_PEAK_WATTS = 100;

  private static final Pattern LARGE_POWER_UNIT =
      Pattern.compile("(?i)(?<![\\p{L}/])[km]w(?![\\w/]| h\\b)");

  /** The unit of one value, as in "PV size (kW); 5.2". */
  private static final Pattern UNIT_BEFORE_AMOUNT =
      Pattern.compile("(?i)[(\\[][km]?(wh?|va)[)\\]][ ;:]*\\d+([.,]\\d+)?(?= *(;|$))");

  private static final Pattern POWER_UNIT_STATEMENT =
      Pattern.compile("(?i)(?<=\\bin |\\bunits?[ :;]{1,4}1 ?|[(\\[])[km]?w(?![\\w/]| h\\b)");

  /** A unit after a number or within a quotient is not that of the columns. */
  private static final Pattern AMOUNT_OR_QUOTIENT =
      Pattern.compile(
          "(?i)(?<![\\w.,/-]|\\d:)\\d[\\d.,]*+[ ;]*[km]?(wh?|va)\\b|(/|\\bp(er|ro)) ?[km]wh\\b|\\b[km]?wh?/m");

  EmhassPlan {
    for (int slot = 0; slot < rows.size(); slot++) {
      String status = rows.get(slot).getOrDefault("optim_status", "Optimal");
      if (!FEASIBLE_STATUS.matcher(status.strip()).matches()) {
        throw InputErrors.createError(
            "slot %s: optim_status is %s, expected Optimal; this plan may violate the devices' constraints"
                .formatted(slot, InputErrors.quoteText(status)));
      }
    }
  }

  /** Reads the response of {@code /api/v1/plan} or {@code /api/v1/dry-run}. */
  static EmhassPlan fromResponse(JsonNode response) {
    checkResponse(response);
    var rows = new ArrayList<Map<String, String>>();
    var starts = new ArrayList<Instant>();
    for (JsonNode row : response.path("plan")) {
      var cells = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
      row.forEachEntry((name, cell) -> cells.put(name, cell.asText()));
      Optional<String> start = Optional.ofNullable(cells.get("timestamp"));
      starts.add(
          InputErrors.parseAt(
              "slot " + rows.size(),
              () -> Timestamp.parseInstant(requireCell(start, "timestamp"))));
      rows.add(cells);
    }
    return new EmhassPlan(rows, Timeline.fromStarts(starts), InputText::parseNumber);
  }

  /** Also matches renamed headers, so that the columns of devices are never taken for plans. */
  static boolean isResultTable(SeriesTable table) {
    List<String> keys = table.columns().stream().map(EmhassPlan::formatKey).toList();
    return table.columns().stream()
            .anyMatch(column -> column.header().matches("(?i)P[ _]grid|optim[ _]status"))
        || (keys.stream().anyMatch(GRID_COLUMN::equalsIgnoreCase)
            && keys.stream().anyMatch(COMPONENT_COLUMN.asMatchPredicate()));
  }

  /** Unless a header or {@code requestedUnit} states a unit, the powers are in watts. */
  static EmhassPlan fromTable(
      SeriesTable table, DeliveryDay day, Optional<SeriesUnit> requestedUnit) {
    List<Column> columns = listOriginalColumns(table);
    var rows = new ArrayList<Map<String, String>>();
    for (CsvRow row : table.rows()) {
      var cells = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
      columns.stream()
          .takeWhile(column -> column.index() < row.cells().size())
          .forEach(column -> cells.put(formatKey(column), row.getCell(column.index())));
      rows.add(cells);
    }
    List<Column> powerColumns =
        table.columns().stream().filter(column -> column.header().matches("(?i)P[ _].*")).toList();
    DecimalSeparator decimal = table.resolveDecimalSeparator(powerColumns);
    Matcher largeUnit = LARGE_POWER_UNIT.matcher(table.title());
    boolean hasStatedUnit =
        requestedUnit.isPresent()
            || columns.stream()
                .anyMatch(
                    column ->
                        formatKey(column).equalsIgnoreCase(GRID_COLUMN) && !lacksUnit(column));
    String unitStatement =
        !hasStatedUnit && largeUnit.find() && hasOnlySmallValues(table, powerColumns, decimal)
            ? largeUnit.group()
            : extractUnitStatement(table.title());
    SeriesUnit unit = resolveUnit(table.withTitle(unitStatement), columns, requestedUnit);
    return new EmhassPlan(
        rows, table.createTimeline(day), cell -> decimal.parseNumber(cell) * unit.watts());
  }

  /** Returns whether the powers may be in kW or MW, even if the title only has a rating. */
  private static boolean hasOnlySmallValues(
      SeriesTable table, List<Column> powerColumns, DecimalSeparator decimal) {
    double peak =
        table.rows().stream()
            .flatMap(row -> row.streamCells(powerColumns))
            .filter(decimal::isNumber)
            .mapToDouble(cell -> Math.abs(decimal.parseNumber(cell)))
            .max()
            .orElse(0);
    return peak > 0 && peak < MIN_PEAK_WATTS;
  }

  /** Omits converted copies, such as "P_grid (kW)" beside "P_grid". */
  private static List<Column> listOriginalColumns(SeriesTable table) {
    var originalKeys = new TreeSet<String>(String.CASE_INSENSITIVE_ORDER);
    table.columns().stream()
        .filter(EmhassPlan::lacksUnit)
        .map(EmhassPlan::formatKey)
        .forEach(originalKeys::add);
    return table.columns().stream()
        .filter(column -> lacksUnit(column) || !originalKeys.contains(formatKey(column)))
        .toList();
  }

  private static boolean lacksUnit(Column column) {
    return column.getName().equals(column.header());
  }

  /** Returns the part of {@code title} that may state the unit of the powers. */
  private static String extractUnitStatement(String title) {
    String text = UNIT_BEFORE_AMOUNT.matcher(title).replaceAll("");
    Matcher statement = POWER_UNIT_STATEMENT.matcher(text);
    return statement.find() ? statement.group() : AMOUNT_OR_QUOTIENT.matcher(text).replaceAll("");
  }

  /** Returns the one unit of the grid column and the setpoints. */
  private static SeriesUnit resolveUnit(
      SeriesTable table, List<Column> columns, Optional<SeriesUnit> requestedUnit) {
    SeriesUnit watts = SeriesUnit.parse("W");
    List<SeriesUnit> units =
        columns.stream()
            .filter(
                column ->
                    formatKey(column).equalsIgnoreCase(GRID_COLUMN)
                        || SETPOINT_COLUMN.matcher(formatKey(column)).matches())
            .flatMap(
                column -> table.resolveUnit(column, requestedUnit, Optional.of(watts)).stream())
            .distinct()
            .toList();
    if (units.size() > 1 || units.stream().anyMatch(SeriesUnit::isEnergy)) {
      throw InputErrors.createError(
          "%s and the setpoints have the units %s, expected one of W, kW or MW; state it in each header"
              .formatted(GRID_COLUMN, units));
    }
    return units.stream().findFirst().orElse(watts);
  }

  private static String formatKey(Column column) {
    return column.getName().replace(' ', '_');
  }

  /** The result retains only the cells of {@code column}. */
  PlanSeries readColumn(String column, FollowedPlan followed, long maxWatts) {
    List<Optional<String>> cells =
        rows.stream().map(row -> Optional.ofNullable(row.get(column))).toList();
    ToDoubleFunction<String> parser = numberParser;
    return PlanSeries.create(
        followed,
        timeline,
        slot -> cells.get(slot).filter(PlanValues::hasDigit).isPresent(),
        (slot, stepSeconds) ->
            InputErrors.parseAt(
                "slot " + slot,
                () ->
                    PlanValues.checkWatts(
                        parser.applyAsDouble(requireCell(cells.get(slot), column)), maxWatts)));
  }

  /** Returns the device setpoints that realize this plan, in whole watts. */
  List<Setpoint> readSetpoints(FollowedPlan followed) {
    return rows.get(0).keySet().stream()
        .filter(SETPOINT_COLUMN.asMatchPredicate())
        .map(column -> InputErrors.parseAt(column, () -> readSetpoint(column, followed)))
        .toList();
  }

  private Setpoint readSetpoint(String column, FollowedPlan followed) {
    PlanSeries series = readColumn(column, followed, PlanSet.MAX_WATTS);
    // A device finds its setpoint by EMHASS's own spelling.
    String name = column.toLowerCase(Locale.ROOT).replaceFirst("^p", "P").replace("_pv_", "_PV_");
    return new Setpoint(name, series.readSteps(series.wattsReader()).mapValues(Math::rint));
  }

  private static void checkResponse(JsonNode response) {
    String status = response.path("status").asText("ok");
    if (!status.equals("ok")) {
      throw InputErrors.createError(
          "the EMHASS status is " + InputErrors.quoteText(status) + ", expected ok");
    }
    // EMHASS drops an invalid input, such as a short price list, and still reports "ok".
    JsonNode errors = response.path("errors");
    if (!errors.isEmpty() || !errors.asText("").isEmpty()) {
      throw InputErrors.createError(
          "the EMHASS result has errors, so it may ignore part of its request: "
              + InputErrors.quoteText(errors.path(0).asText(errors.toString())));
    }
    if (response.path("infeasible").asBoolean()) {
      throw InputErrors.createError("the EMHASS result is marked infeasible");
    }
    // A new major version may change units or signs.
    String version =
        response.path("emhass_schema_version").asText(response.path("schema_version").asText("1"));
    if (!version.matches("1(\\..*)?")) {
      throw InputErrors.createError(
          "the EMHASS schema version is " + InputErrors.quoteText(version) + ", expected 1.x");
    }
  }

  private static String requireCell(Optional<String> cell, String column) {
    return cell.orElseThrow(() -> InputErrors.createError(column + " is missing"));
  }
}
