package org.treeplan.node.series;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.treeplan.node.series.Column.Quantity;
import org.treeplan.protocol.runtime.RefusedException;

/** The non-empty columns of {@code table} that give a {@link Curve} neither values nor times. */
record UnreadColumns(SeriesTable table, List<Column> columns) {
  /** Below these headers, a number is a label too. */
  private static final Pattern LABEL_HEADER =
      Pattern.compile("(?i)" + Column.LABEL_NAME + "|node(.?id)?");

  private static final Pattern CALENDAR_HEADER =
      Pattern.compile("(?i)period|(week)?day|month|season");
  private static final Pattern TIME_OF_DAY =
      Pattern.compile("(?i)((morning|(after)?noon|(mid)?day|evening|night|off|peak)\\P{L}*){1,3}");
  private static final Pattern CANCELLATION =
      Pattern.compile("(?i)cancell?ed|withdrawn|revoked|storniert|geannuleerd");
  private static final Pattern ACTIVE_HEADER =
      Pattern.compile("(?i)active|enabled|valid|aktiv|actief");
  private static final Pattern FALSE =
      Pattern.compile("(?i)0([.,]0+)?|f(alse)?|no?|falsch|nein|onwaar|nee");
  private static final Pattern NULL = Pattern.compile("(?i)|-|null|none|nan|n/?a|\\\\N");

  private static final Pattern FLAG = Pattern.compile("(-?[01]([.,]0+)?)?");
  private static final Pattern ROW_ID_HEADER =
      Pattern.compile("(?i)(row.?)?(id|idx|no\\.?|number)|row|unnamed: 0");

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
          && (isLabel(column, values) || isFlag(column, values, limit.column()))) {
        throw InputErrors.createError(
            describeLabels(column) + ", or name the column notes to apply every row");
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

  /** Returns whether {@code values} may restrict a row in a way that its times do not state. */
  private boolean isLabel(Column column, List<String> values) {
    boolean isUnspecified = column.getQuantity() == Quantity.UNSPECIFIED;
    if (isUnspecified && !column.hasNumber(table.rows())) {
      return true;
    }
    if (!table.hasIntervals()) {
      return false;
    }
    boolean countsRows = column.findIndexViolation(table.rows()).isEmpty();
    if (CALENDAR_HEADER.matcher(column.header()).matches()) {
      return (table.hasDates() ? table.separatesDuplicates(column) : !table.partitionsDay())
          && !(column.isIndex() && countsRows)
          && !values.stream().allMatch(TIME_OF_DAY.asMatchPredicate());
    }
    return LABEL_HEADER.matcher(column.header()).matches();
  }

  /** Returns whether {@code values} are booleans, unless the header gives them another meaning. */
  private static boolean isFlag(Column column, List<String> values, Column limit) {
    boolean isOtherLimit = lacksOwnUnit(limit) && new LimitHeader(column.header()).namesLimit();
    return (lacksOwnUnit(column) || isStatus(column))
        && !isOtherLimit
        && !ROW_ID_HEADER.matcher(column.getName()).matches()
        && values.stream().allMatch(FLAG.asMatchPredicate());
  }

  private static boolean lacksOwnUnit(Column column) {
    return column.getQuantity() == Quantity.UNSPECIFIED || column.hasSharedUnit();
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
