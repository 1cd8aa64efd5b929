package org.treeplan.node.series;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.treeplan.node.series.Column.Quantity;
import org.treeplan.protocol.runtime.RefusedException;

/** The non-empty columns of {@code table} that give a {@link Curve} neither values nor times. */
record UnreadColumns(SeriesTable table, List<Column> columns) {
  private static final Pattern CANCELLATION =
      Pattern.compile("(?i)cancell?ed|withdrawn|revoked|storniert|geannuleerd");
  private static final Pattern ACTIVE_HEADER =
      Pattern.compile("(?i)active|enabled|valid|aktiv|actief");
  private static final Pattern FALSE =
      Pattern.compile("(?i)0([.,]0+)?|f(alse)?|no?|falsch|nein|onwaar|nee");
  private static final Pattern NULL = Pattern.compile("(?i)|-|null|none|nan|n/?a|\\\\N");

  static UnreadColumns find(SeriesTable table, Column valueColumn, CurveSelection selection) {
    return new UnreadColumns(
        table,
        table.columns().stream()
            .filter(column -> !column.equals(valueColumn) && !selection.isFilter(column))
            .filter(column -> !column.isUnnamedIndex(table.rows()))
            .filter(column -> column.hasContent(table.rows()))
            .toList());
  }

  Optional<String> describeColumns() {
    List<Column> named =
        columns.stream()
            .filter(column -> !(column.isIndex() && column.hasNumber(table.rows())))
            .toList();
    return named.isEmpty()
        ? Optional.empty()
        : Optional.of("ignored the columns " + Column.quoteHeaders(named));
  }

  /**
   * Refuses labels such as a node or a weekday, without which {@code limit} would apply too widely.
   * The label of a blank limit counts too, since that row may be the one that applies.
   */
  void refuseRowLabels(CurveColumn limit) {
    List<CsvRow> limitRows = table.rows().stream().filter(row -> !limit.isBlank(row)).toList();
    for (Column column : columns) {
      if (column.isNote()) {
        continue;
      }
      List<String> values = column.listValues(isStatus(column) ? limitRows : table.rows());
      if (values.stream().anyMatch(value -> !value.equalsIgnoreCase(values.get(0)))
          && mayLabelRows(column, limit.column())) {
        throw InputErrors.createError(describeLabels(column) + ", or set --all-rows");
      }
      for (CsvRow row : limitRows) {
        String cell = row.getCell(column.index());
        if (cancelsRow(column, cell)) {
          throw InputErrors.createError(
              "%s: the column %s marks the row as %s; leave its limit blank"
                  .formatted(row.describeLine(), InputErrors.quoteText(column.header()), cell));
        }
      }
    }
  }

  private static boolean cancelsRow(Column column, String cell) {
    String name = column.header().replaceFirst("(?i)^is[ _]?", "");
    return FALSE.matcher(cell).matches()
        ? ACTIVE_HEADER.matcher(name).matches()
        : CANCELLATION.matcher(cell).matches()
            || (!NULL.matcher(cell).matches() && CANCELLATION.matcher(name).matches());
  }

  /** Only a measurement with its unit, another limit and an index of the rows exclude no row. */
  private boolean mayLabelRows(Column column, Column limit) {
    if (!column.hasNumber(table.rows())) {
      return true;
    }
    if (column.isIndex()) {
      return column.findIndexViolation(table.rows()).isPresent()
          && (!table.hasDates() || table.separatesDuplicates(column));
    }
    return !column.hasOwnUnit()
        && (limit.hasOwnUnit() || !new LimitHeader(column.header()).namesLimit());
  }

  /** A status says whether its own row applies, which is irrelevant for a blank limit. */
  private static boolean isStatus(Column column) {
    return column.header().equalsIgnoreCase("status");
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
