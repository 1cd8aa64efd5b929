package org.treeplan.node.series;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.treeplan.node.series.Column.Quantity;

/** The column of a table that holds a {@link Curve}. Prices have no {@code unit}. */
record CurveColumn(int index, DecimalSeparator decimal, Optional<SeriesUnit> unit) {
  static CurveColumn selectPrices(SeriesTable table, Optional<String> name) {
    Column column = selectColumn(table, Quantity.PRICE, name);
    return new CurveColumn(
        column.index(), table.resolveDecimalSeparator(List.of(column)), Optional.empty());
  }

  static CurveColumn selectPower(
      SeriesTable table,
      Optional<String> name,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit) {
    Column column = selectColumn(table, Quantity.POWER, name);
    Optional<SeriesUnit> unit = table.resolveUnit(column, requestedUnit, defaultUnit);
    if (unit.isEmpty()) {
      throw InputErrors.createError(
          "--cost-unit is required, because the header names no unit such as (kW)");
    }
    return new CurveColumn(column.index(), table.resolveDecimalSeparator(List.of(column)), unit);
  }

  boolean isBlank(CsvRow row) {
    return row.getCell(index).isEmpty();
  }

  double readValue(CsvRow row, double stepSeconds) {
    return InputErrors.parseAt(
        row.describeLine(),
        () -> {
          double number = decimal.parseNumber(row.getCell(index));
          double value = unit.isEmpty() ? number : unit.get().convertToWatts(number, stepSeconds);
          if (Double.isInfinite(value)) {
            throw InputErrors.createError(number + " overflows when converted to watts");
          }
          return value;
        });
  }

  private static Column selectColumn(SeriesTable table, Quantity quantity, Optional<String> name) {
    String query = name.orElse("").toLowerCase(Locale.ROOT);
    List<Column> candidates =
        table.columns().stream()
            .filter(
                column -> List.of(quantity, Quantity.UNSPECIFIED).contains(column.getQuantity()))
            .filter(column -> column.header().toLowerCase(Locale.ROOT).contains(query))
            .toList();
    if (name.isPresent()) {
      candidates =
          Column.preferColumns(candidates, column -> column.getName().equalsIgnoreCase(query));
    }
    candidates = Column.preferColumns(candidates, column -> column.hasNumber(table.rows()));
    candidates = Column.preferColumns(candidates, column -> !column.isUnnamedIndex(table.rows()));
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
