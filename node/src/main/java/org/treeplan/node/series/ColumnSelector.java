package org.treeplan.node.series;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.treeplan.node.series.Column.Quantity;

/**
 * Finds the columns of {@code table} that may hold a {@link Curve}.
 *
 * @param namesCurve whether a header names the kind of curve, such as a limit
 */
record ColumnSelector(
    SeriesTable table, Quantity quantity, CurveSelection selection, Predicate<Column> namesCurve) {
  /**
   * A blank column remains a candidate unless the header of a column with numbers fits better.
   *
   * @param allowsBlanks whether a blank column is a valid curve
   */
  List<Column> listCandidates(boolean allowsBlanks) {
    String query = selection.columnName().orElse("").toLowerCase(Locale.ROOT);
    List<Column> candidates =
        table.columns().stream()
            .filter(
                column -> List.of(quantity, Quantity.UNSPECIFIED).contains(column.getQuantity()))
            .filter(column -> !selection.isFilter(column))
            .filter(column -> column.header().toLowerCase(Locale.ROOT).contains(query))
            .toList();
    if (selection.columnName().isPresent()) {
      candidates =
          Column.preferColumns(candidates, column -> column.header().equalsIgnoreCase(query));
      candidates =
          Column.preferColumns(candidates, column -> column.getName().equalsIgnoreCase(query));
    }
    candidates = Column.preferColumns(candidates, column -> !column.isUnnamedIndex(table.rows()));
    List<Column> filled =
        candidates.stream().filter(column -> column.hasNumber(table.rows())).toList();
    if (filled.isEmpty()) {
      return Column.preferColumns(candidates, column -> column.getQuantity() == quantity);
    }
    return candidates.stream()
        .filter(
            column ->
                filled.contains(column)
                    || (!column.header().isEmpty()
                        && (column.getQuantity() == quantity || !column.mentionsNote())
                        && column.isBlank(table.rows())
                        && filled.stream()
                            .noneMatch(other -> outranksBlankColumn(other, column, allowsBlanks))))
        .toList();
  }

  Column requireSingleColumn(List<Column> candidates) {
    if (candidates.size() != 1) {
      throw InputErrors.createError(
          "found %s %s columns%s among %s, expected one%s"
              .formatted(
                  candidates.size(),
                  quantity.name().toLowerCase(Locale.ROOT),
                  selection
                      .columnName()
                      .map(text -> " named " + InputErrors.quoteText(text))
                      .orElse(""),
                  table.columns().stream().map(Column::header).map(InputErrors::quoteText).toList(),
                  candidates.isEmpty() ? "" : "; select it with the file's --*-column option"));
    }
    return candidates.get(0);
  }

  /** Exports append blank columns for optional series, such as intraday after day-ahead prices. */
  private boolean outranksBlankColumn(Column filled, Column blank, boolean allowsBlanks) {
    int blankRank = rankHeader(blank);
    return rankHeader(filled) == blankRank
        ? filled.index() < blank.index() && (!allowsBlanks || blankRank == 0)
        : rankHeader(filled) > blankRank;
  }

  private int rankHeader(Column column) {
    return (namesCurve.test(column) ? 4 : 0)
        + (column.getQuantity() == quantity ? 2 : 0)
        + (column.getName().equalsIgnoreCase("value") ? 1 : 0);
  }
}
