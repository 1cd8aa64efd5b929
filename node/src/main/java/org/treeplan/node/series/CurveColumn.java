package org.treeplan.node.series;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.node.series.Column.Quantity;

/**
 * The column of a table that holds a {@link Curve}. Prices have no {@code unit}.
 *
 * @param isExport whether the values are amounts of export, which are negative totals
 */
record CurveColumn(
    Column column, DecimalSeparator decimal, Optional<SeriesUnit> unit, boolean isExport) {
  static CurveColumn selectPrices(SeriesTable table, CurveSelection selection) {
    var selector =
        new ColumnSelector(
            table,
            Quantity.PRICE,
            selection,
            other -> other.getQuantity() == Quantity.PRICE || other.mentionsOtherQuantity());
    Column column = selector.requireSingleColumn(selector.listCandidates(false));
    return new CurveColumn(
        column, table.resolveDecimalSeparator(List.of(column)), Optional.empty(), false);
  }

  static CurveColumn selectPower(
      SeriesTable table,
      CurveSelection selection,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      Resampling resampling) {
    Predicate<Column> permitsSide =
        column -> !resampling.isLimit() || readHeader(table, column).permitsSide(resampling);
    var selector =
        new ColumnSelector(
            table,
            Quantity.POWER,
            selection,
            other ->
                resampling.isLimit()
                    ? new LimitHeader(other.header()).namesLimit()
                    : other.header().toLowerCase(Locale.ROOT).contains("target"));
    List<Column> candidates =
        Column.preferColumns(selector.listCandidates(resampling.isLimit()), permitsSide);
    if (candidates.stream()
        .allMatch(other -> readHeader(table, other).findUndirectedSide().isPresent())) {
      candidates =
          Column.preferColumns(
              candidates,
              other ->
                  readHeader(table, other).findUndirectedSide().equals(Optional.of(resampling)));
    }
    Column column = selector.requireSingleColumn(candidates);
    if (!permitsSide.test(column)) {
      throw InputErrors.createError(
          "the column %s is %s limit of the total, in which import is positive"
              .formatted(
                  InputErrors.quoteText(readHeader(table, column).text()),
                  resampling == Resampling.MINIMUM ? "a lower" : "an upper"));
    }
    Optional<SeriesUnit> unit = table.resolveUnit(column, requestedUnit, defaultUnit);
    if (unit.isEmpty()) {
      throw InputErrors.createError(
          "--cost-unit is required, because the header names no unit such as (kW)");
    }
    boolean isExport = resampling.isLimit() && readHeader(table, column).isExport(resampling);
    var name = new LimitHeader(column.getName());
    if (isExport) {
      checkSameSign(column, table.rows());
    } else if (resampling.isLimit()
        && !readHeader(table, column).statesSide()
        && listSigns(column, table.rows()).equals(List.of(1))) {
      checkTitleSide(table, resampling);
      if (resampling == Resampling.MAXIMUM && name.namesUnknownFlow()) {
        throw InputErrors.createError(
            "the positive values of %s may be the largest export or the lowest import; name the column export limit or lower limit"
                .formatted(InputErrors.quoteText(column.header())));
      }
    }
    return new CurveColumn(column, table.resolveDecimalSeparator(List.of(column)), unit, isExport);
  }

  /** A title never sets the sign, so it may mention only the direction of {@code side}. */
  private static void checkTitleSide(SeriesTable table, Resampling side) {
    for (String cell : table.title().split(" ; ", -1)) {
      boolean mayNameOtherSide =
          !new LimitHeader(cell).permitsSide(side)
              || (side == Resampling.MAXIMUM && FlowDirection.EXPORT.isMentionedIn(cell));
      // The title of a table without times includes its headers.
      if (mayNameOtherSide
          && table.columns().stream().noneMatch(other -> other.header().startsWith(cell))) {
        throw InputErrors.createError(
            "the title %s may name the limit of the other direction; name the column import limit, upper limit, export limit or lower limit, or set --ignore-title"
                .formatted(InputErrors.quoteText(cell)));
      }
    }
  }

  boolean isBlank(CsvRow row) {
    return row.getCell(column.index()).isEmpty();
  }

  /** Returns the numbers of {@code rows} as the file has them. */
  List<Double> listNumbers(List<CsvRow> rows) {
    return rows.stream()
        .filter(row -> DecimalSeparator.isNumberInAnyNotation(row.getCell(column.index())))
        .map(
            row ->
                InputErrors.parseAt(
                    row.describeLine(), () -> decimal.parseNumber(row.getCell(column.index()))))
        .toList();
  }

  double readValue(CsvRow row, double stepSeconds) {
    return InputErrors.parseAt(
        row.describeLine(),
        () -> {
          double number = decimal.parseNumber(row.getCell(column.index()));
          double value = unit.isEmpty() ? number : unit.get().convertToWatts(number, stepSeconds);
          if (Double.isInfinite(value)) {
            throw InputErrors.createError(number + " overflows when converted to watts");
          }
          return isExport ? -Math.abs(value) : value;
        });
  }

  /** Appends a direction that another column states for every row. */
  private static LimitHeader readHeader(SeriesTable table, Column column) {
    Stream<String> directions =
        table.columns().stream()
            .filter(other -> other.getQuantity() == Quantity.UNSPECIFIED)
            .map(other -> other.listValues(table.rows()))
            .filter(values -> values.size() == 1)
            .map(values -> values.get(0))
            .filter(
                cell -> Stream.of(FlowDirection.values()).anyMatch(flow -> flow.isNamedBy(cell)));
    return new LimitHeader(
        Stream.concat(directions, Stream.of(column.header())).collect(Collectors.joining(" ")));
  }

  /** Files write an export limit with either sign, so one with both has no single reading. */
  private static void checkSameSign(Column column, List<CsvRow> rows) {
    if (listSigns(column, rows).size() > 1) {
      throw InputErrors.createError(
          "the export limit %s has positive and negative values; for signed totals, remove the direction from the header"
              .formatted(InputErrors.quoteText(column.header())));
    }
  }

  /** Returns the distinct signs, 1 or -1, of the numbers other than zero. */
  static List<Integer> listSigns(Column column, List<CsvRow> rows) {
    return column.listValues(rows).stream()
        .filter(DecimalSeparator::isNumberInAnyNotation)
        .filter(cell -> cell.matches(".*[1-9].*"))
        .map(cell -> cell.matches("[+.,\\d].*\\d|\\d") ? 1 : -1)
        .distinct()
        .toList();
  }
}
