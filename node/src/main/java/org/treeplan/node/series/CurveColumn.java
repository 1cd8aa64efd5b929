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
    Column column = selectColumn(table, Quantity.PRICE, selection, any -> true);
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
    Column column = selectColumn(table, Quantity.POWER, selection, permitsSide);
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
    if (isExport) {
      checkSameSign(column, table.rows());
    }
    return new CurveColumn(column, table.resolveDecimalSeparator(List.of(column)), unit, isExport);
  }

  boolean isBlank(CsvRow row) {
    return row.getCell(column.index()).isEmpty();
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
    Stream<String> amounts =
        column.listValues(rows).stream()
            .filter(DecimalSeparator::isNumberInAnyNotation)
            .filter(cell -> cell.matches(".*[1-9].*"));
    if (amounts.map(cell -> cell.matches("[+.,\\d].*\\d|\\d")).distinct().count() > 1) {
      throw InputErrors.createError(
          "the export limit %s has positive and negative values; for signed totals, remove the direction from the header"
              .formatted(InputErrors.quoteText(column.header())));
    }
  }

  private static Column selectColumn(
      SeriesTable table,
      Quantity quantity,
      CurveSelection selection,
      Predicate<Column> isPreferred) {
    Optional<String> name = selection.columnName();
    String query = name.orElse("").toLowerCase(Locale.ROOT);
    List<Column> candidates =
        table.columns().stream()
            .filter(
                column -> List.of(quantity, Quantity.UNSPECIFIED).contains(column.getQuantity()))
            .filter(column -> !selection.isFilter(column))
            .filter(column -> column.header().toLowerCase(Locale.ROOT).contains(query))
            .toList();
    if (name.isPresent()) {
      candidates =
          Column.preferColumns(candidates, column -> column.getName().equalsIgnoreCase(query));
    }
    boolean hasNumbers = candidates.stream().anyMatch(column -> column.hasNumber(table.rows()));
    candidates =
        Column.preferColumns(
            candidates,
            column ->
                hasNumbers ? column.hasNumber(table.rows()) : column.getQuantity() == quantity);
    candidates = Column.preferColumns(candidates, column -> !column.isUnnamedIndex(table.rows()));
    candidates = Column.preferColumns(candidates, isPreferred);
    if (candidates.size() != 1) {
      throw InputErrors.createError(
          "found %s %s columns%s among %s, expected one%s"
              .formatted(
                  candidates.size(),
                  quantity.name().toLowerCase(Locale.ROOT),
                  name.map(text -> " named " + InputErrors.quoteText(text)).orElse(""),
                  table.columns().stream().map(Column::header).map(InputErrors::quoteText).toList(),
                  candidates.isEmpty() ? "" : "; select it with the file's --*-column option"));
    }
    return candidates.get(0);
  }
}
