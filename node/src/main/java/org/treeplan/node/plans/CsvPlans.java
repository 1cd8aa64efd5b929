package org.treeplan.node.plans;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.LoadLabels;
import org.treeplan.node.series.MeterRegisters;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.SeriesTable;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.node.series.StatedDates;
import org.treeplan.node.series.TimedTableParser;
import org.treeplan.node.series.Timeline;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Parses a CSV submission: EMHASS result files, or a spreadsheet with a time column, one column per
 * plan and an optional {@code cost} row. The first plan is the default.
 */
public final class CsvPlans {
  /** Bounds the heap, of which a row needs about 600 bytes. */
  private static final int MAX_ROW_COUNT = 40_000;

  private final Horizon horizon;
  private final FollowedPlan followed;
  private final DeliveryDay day;
  private final long maxWatts;
  private final CsvOptions options;

  /** {@code maxWatts} is the largest magnitude that a value may have. */
  public CsvPlans(Horizon horizon, FollowedPlan followed, long maxWatts, CsvOptions options) {
    this.horizon = horizon;
    this.followed = followed;
    day = horizon.day();
    this.maxWatts = maxWatts;
    this.options = options;
  }

  /** Throws a {@link RefusedException} that names the plan, the slot or line, and the cause. */
  public Submission parseSubmission(byte[] body) {
    List<SeriesTable> tables = parseTables(body, options.notation());
    var candidates = new ArrayList<Candidate>();
    for (SeriesTable table : tables) {
      if (EmhassPlan.isResultTable(table)) {
        candidates.add(
            InputErrors.parseAt(
                Candidate.describePlan(candidates.size(), ""), () -> parseEmhassTable(table)));
      } else {
        addSpreadsheetPlans(table, candidates);
      }
    }
    return Candidate.createSubmission(horizon, followed, candidates, Optional.empty());
  }

  /** Refuses a spreadsheet whose labels say that a column may not be the net load. */
  public static void requireNetLoad(byte[] body, CsvOptions options) {
    for (SeriesTable table : parseTables(body, options.notation())) {
      for (Column column :
          EmhassPlan.isResultTable(table)
              ? List.<Column>of()
              : PlanColumns.selectColumns(table, /* isDeclared= */ true)) {
        var labels = new LoadLabels(table, column);
        Optional<String> label = labels.findOtherFlowLabel().or(labels::findUnknownHeader);
        if (label.isPresent()) {
          throw InputErrors.createError(
              "the file names %s, so the column may not be the net load; replace that label by load, and write production as negative values"
                  .formatted(InputErrors.quoteText(label.get())));
        }
      }
    }
  }

  private Candidate parseEmhassTable(SeriesTable table) {
    if (table.costRow().isPresent()) {
      throw InputErrors.createError(
          "an EMHASS file takes no cost row; submit JSON with a cost field");
    }
    EmhassPlan plan = EmhassPlan.fromTable(table, day, options.unit());
    return new Candidate(
        plan.readColumn(EmhassPlan.GRID_COLUMN, followed, maxWatts),
        0,
        false,
        new Submission.Annotation(
            Optional.empty(), Optional.of("{}"), plan.readSetpoints(followed)));
  }

  private void addSpreadsheetPlans(SeriesTable table, List<Candidate> candidates) {
    List<Column> columns = PlanColumns.selectColumns(table, isDeclared(table));
    PlanValues.checkPlanCount(candidates.size() + columns.size());
    Timeline timeline = table.createTimeline(day);
    DecimalSeparator decimal = table.resolveDecimalSeparator(columns);
    for (Column column : columns) {
      candidates.add(
          InputErrors.parseAt(
              Candidate.describePlan(candidates.size(), column.header()),
              () -> parseColumn(table, column, timeline, decimal)));
    }
  }

  private boolean isDeclared(SeriesTable table) {
    return options.declaresPlans() || table.costRow().isPresent();
  }

  private Candidate parseColumn(
      SeriesTable table, Column column, Timeline timeline, DecimalSeparator decimal) {
    SeriesUnit unit = resolveUnit(table, column, day, options);
    if (unit.isEnergy()) {
      MeterRegisters.refuseRegisterHeader(column);
    }
    var values = new ArrayList<Double>();
    PlanSeries series =
        readRows(table, column, timeline, decimal, unit, maxWatts, values::add).toPlan(followed);
    if (unit.isEnergy() && !isDeclared(table)) {
      PlanColumns.refuseCumulativeEnergy(values, series.startSecond() == 0);
    }
    String cost =
        table
            .costRow()
            .map(
                row ->
                    InputErrors.parseAt(
                        row.describeLine(),
                        () -> decimal.normalizeNumber(row.getCell(column.index()))))
            .orElse("0");
    Optional<String> id = Optional.of(column.getName()).filter(name -> !name.isEmpty());
    return new Candidate(
        series,
        PlanValues.parseLocalCost(cost),
        false,
        new Submission.Annotation(id, Optional.empty()));
  }

  /** Returns at least one table. */
  static List<SeriesTable> parseTables(byte[] body, Notation notation) {
    ValueBudget.checkCsvSize(body);
    String text = InputText.decodeText(body);
    long rowCount = text.lines().filter(line -> !line.isBlank()).count();
    if (rowCount > MAX_ROW_COUNT) {
      throw InputErrors.createError(
          "found " + rowCount + " rows, expected at most " + MAX_ROW_COUNT);
    }
    List<SeriesTable> tables = TimedTableParser.parseTables(text, notation);
    if (tables.isEmpty()) {
      throw InputErrors.createError(
          "found no row with a time, such as 00:15 or 2027-01-12T00:15+01:00; expected UTF-8 CSV"
              + " with a time column and one column per plan");
    }
    return tables;
  }

  static SeriesUnit resolveUnit(
      SeriesTable table, Column column, DeliveryDay day, CsvOptions options) {
    StatedDates.checkDate(table, column, day.date());
    if (column.header().contains("\uFFFD")) {
      throw InputErrors.createError("the header is not valid UTF-8; save the file as CSV UTF-8");
    }
    return table
        .resolveUnit(column, options.unit(), Optional.empty())
        .orElseThrow(
            () ->
                InputErrors.createError(
                    "unit is missing; add (kW) for mean power or (kWh) for energy per step to the"
                        + " header, or set the parameter unit"));
  }

  /** Each number that the result reads is passed to {@code valueListener}. */
  static PowerRows readRows(
      SeriesTable table,
      Column column,
      Timeline timeline,
      DecimalSeparator decimal,
      SeriesUnit unit,
      long maxWatts,
      DoubleConsumer valueListener) {
    return new PowerRows(
        timeline,
        rowIndex -> PlanValues.hasDigit(table.rows().get(rowIndex).getCell(column.index())),
        (rowIndex, stepSeconds) -> {
          CsvRow row = table.rows().get(rowIndex);
          return InputErrors.parseAt(
              row.describeLine() + ", slot " + rowIndex,
              () -> {
                double value = decimal.parseNumber(row.getCell(column.index()));
                double watts = unit.convertToWatts(value, stepSeconds);
                valueListener.accept(value);
                return PlanValues.checkWatts(watts, maxWatts);
              });
        });
  }
}
