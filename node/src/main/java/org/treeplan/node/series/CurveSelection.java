package org.treeplan.node.series;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The part of a file that holds a {@link Curve}.
 *
 * @param columnName part of the header of its column
 * @param rowValues by header, the cell that each of its rows has
 */
public record CurveSelection(Optional<String> columnName, Map<String, String> rowValues) {
  public static final CurveSelection ALL = new CurveSelection(Optional.empty(), Map.of());

  /** Returns the selected rows of {@code table}. Refuses a filter that leaves none. */
  SeriesTable filterRows(SeriesTable table) {
    SeriesTable filtered = table;
    for (Map.Entry<String, String> filter : rowValues.entrySet()) {
      Column column = findColumn(table, filter.getKey());
      Predicate<CsvRow> isSelected =
          row -> row.getCell(column.index()).equalsIgnoreCase(filter.getValue().strip());
      if (filtered.rows().stream().noneMatch(isSelected)) {
        throw InputErrors.createError(
            "no row has %s in the column %s, which holds %s"
                .formatted(
                    InputErrors.quoteText(filter.getValue()),
                    InputErrors.quoteText(column.header()),
                    InputErrors.quoteItems(column.listValues(filtered.rows()))));
      }
      filtered = filtered.filterRows(isSelected);
    }
    return filtered;
  }

  boolean isFilter(Column column) {
    return rowValues.keySet().stream()
        .map(String::strip)
        .anyMatch(column.header()::equalsIgnoreCase);
  }

  private static Column findColumn(SeriesTable table, String name) {
    List<Column> columns = table.columns();
    return columns.stream()
        .filter(column -> column.header().equalsIgnoreCase(name.strip()))
        .findFirst()
        .orElseThrow(
            () ->
                InputErrors.createError(
                    "the row filter names the column %s, expected one of %s"
                        .formatted(InputErrors.quoteText(name), Column.quoteHeaders(columns))));
  }
}
