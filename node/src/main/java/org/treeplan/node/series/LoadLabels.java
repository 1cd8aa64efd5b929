package org.treeplan.node.series;

import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.treeplan.node.series.Column.Quantity;

/** The text in {@code table} that contradicts reading {@code column} as a net electric load. */
public record LoadLabels(SeriesTable table, Column column) {
  private static final Pattern OTHER_FLOW =
      Pattern.compile("(?i)generat|erzeugung|opwek|solar|(?<!\\p{L})(pv|gas)(?!\\p{L})");

  /** Returns the header, title or label cell that names an export, production or gas. */
  public Optional<String> findOtherFlowLabel() {
    // The title of a table without times includes its headers.
    Stream<String> titleCells =
        Stream.of(table.title().split(" ; ", -1))
            .filter(
                cell ->
                    table.columns().stream().noneMatch(other -> other.header().startsWith(cell)));
    Stream<String> labelCells =
        table.columns().stream()
            .filter(other -> other.getQuantity() == Quantity.UNSPECIFIED && !other.mentionsNote())
            .flatMap(other -> other.listValues(table.rows()).stream());
    return Stream.concat(Stream.of(column.header()), Stream.concat(titleCells, labelCells))
        .filter(text -> FlowDirection.EXPORT.isMentionedIn(text) || OTHER_FLOW.matcher(text).find())
        .findFirst();
  }

  /** Returns the header if one of its words is not known to name a load. */
  public Optional<String> findUnknownHeader() {
    return HeaderWords.parse(column.header()).findNonLoadWord().map(word -> column.header());
  }

  /**
   * Returns the header of another nonzero flow, unless {@code column} is the net load. A phase is
   * none.
   */
  public Optional<String> findOmittedFlowHeader() {
    return table.columns().stream()
        .filter(
            other -> !other.equals(column) && !HeaderWords.parse(column.header()).namesNetLoad())
        .filter(other -> !HeaderWords.parse(other.header()).namesNetLoad())
        .filter(
            other ->
                !HeaderWords.parse(other.header()).namesPhase()
                    || FlowDirection.EXPORT.isMentionedIn(other.header()))
        .filter(
            other ->
                other.getQuantity() == Quantity.POWER
                    || (other.getQuantity() == Quantity.UNSPECIFIED
                        && !other.isUnnamedIndex(table.rows())
                        && (column.getQuantity() == Quantity.UNSPECIFIED
                            || FlowDirection.EXPORT.isMentionedIn(other.header()))))
        .filter(other -> !CurveColumn.listSigns(other, table.rows()).isEmpty())
        .map(Column::header)
        .findFirst();
  }
}
