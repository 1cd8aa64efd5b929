package org.treeplan.node.series;

import java.util.List;
import java.util.regex.Pattern;

/** Moves the units in a row or a column of their own into the headers. */
final class UnitCells {
  private static final Pattern UNIT_HEADER = Pattern.compile("(?i)unit|einheit|eenheid");

  private UnitCells() {}

  /** Replaces a column that repeats a unit in every row by that unit in the other headers. */
  static List<Column> applyUnitColumn(List<Column> columns, List<CsvRow> dataRows) {
    for (Column unitColumn : columns) {
      String unit = dataRows.get(0).getCell(unitColumn.index());
      boolean holdsUnits =
          Column.isUnit(unit)
              || (UNIT_HEADER.matcher(unitColumn.header()).matches() && unit.matches("\\D+"));
      if (!holdsUnits || unitColumn.getQuantity() == Column.Quantity.OTHER) {
        continue;
      }
      for (CsvRow row : dataRows) {
        String cell = row.getCell(unitColumn.index());
        if (!cell.isEmpty() && !cell.equals(unit)) {
          throw InputErrors.createError(
              "%s: the unit is %s, expected %s as in the first row"
                  .formatted(row.describeLine(), InputErrors.quoteText(cell), unit));
        }
      }
      return columns.stream()
          .filter(column -> !column.equals(unitColumn))
          .map(
              column ->
                  column.getQuantity() == Column.Quantity.UNSPECIFIED
                          && !column.mentionsOtherQuantity()
                          && column.hasNumber(dataRows)
                      ? new Column(column.index(), column.withUnit(unit).header(), true)
                      : column)
          .toList();
    }
    return columns;
  }

  /** A header such as "time;kW" is no row of units, because it names the time column. */
  static boolean isUnitRow(CsvRow row) {
    return row.cells().stream()
            .anyMatch(
                cell ->
                    Column.isUnit(cell)
                        || cell.matches("[(\\[]?k?A[)\\]]?")
                        || Column.isCurrency(cell)
                        || cell.equals(Column.NO_UNIT))
        && !row.hasNumber()
        && row.cells().stream().noneMatch(TimeColumns::isTimeHeader);
  }

  static List<Column> applyUnitRow(List<Column> columns, CsvRow row) {
    return columns.stream().map(column -> column.withUnit(row.getCell(column.index()))).toList();
  }
}
