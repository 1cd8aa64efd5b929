package org.treeplan.node.series;

import java.util.List;
import java.util.Optional;
import org.treeplan.node.series.Column.Quantity;
import org.treeplan.protocol.runtime.RefusedException;

/** The non-empty columns of {@code table} that give a {@link Curve} neither values nor times. */
record UnreadColumns(SeriesTable table, List<Column> columns) {
  static UnreadColumns find(SeriesTable table, Column valueColumn, CurveSelection selection) {
    return new UnreadColumns(
        table,
        table.columns().stream()
            .filter(column -> !column.equals(valueColumn) && !selection.isFilter(column))
            .filter(column -> !(column.isIndex() && column.hasNumber(table.rows())))
            .filter(column -> !column.isUnnamedIndex(table.rows()))
            .filter(column -> column.hasContent(table.rows()))
            .toList());
  }

  Optional<String> describeColumns() {
    return columns.isEmpty()
        ? Optional.empty()
        : Optional.of("ignored the columns " + Column.quoteHeaders(columns));
  }

  /** Refuses labels such as a node or a weekday, without which a limit would apply too widely. */
  void refuseRowLabels() {
    for (Column column : columns) {
      if (isLabel(column) && column.listValues(table.rows()).size() > 1) {
        throw InputErrors.createError(
            describeLabels(column) + ", or name the column notes to apply every row");
      }
    }
  }

  /**
   * Only a header that declares a note exempts the text beside a period with a start and an end.
   */
  private boolean isLabel(Column column) {
    return switch (column.getQuantity()) {
      case POWER, PRICE -> false;
      case OTHER -> !column.isNote() && table.hasIntervals() && !column.hasNumber(table.rows());
      case UNSPECIFIED -> !column.hasNumber(table.rows());
    };
  }

  /** Adds the column that separates rows with equal timestamps, if any, to {@code refusal}. */
  RefusedException explainDuplicates(RefusedException refusal) {
    return columns.stream()
        .filter(column -> column.getQuantity() == Quantity.UNSPECIFIED)
        .filter(table::separatesDuplicates)
        .findFirst()
        .map(
            column -> InputErrors.createError(refusal.getMessage() + "; " + describeLabels(column)))
        .orElse(refusal);
  }

  private String describeLabels(Column column) {
    List<String> values = column.listValues(table.rows());
    return "the column %s divides the rows into %s; select some with the file's --*-rows option, such as %s"
        .formatted(
            InputErrors.quoteText(column.header()),
            InputErrors.quoteItems(values),
            InputErrors.quoteText(column.header() + "=" + values.get(0)));
  }
}
