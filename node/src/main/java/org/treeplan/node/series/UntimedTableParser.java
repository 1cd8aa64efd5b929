package org.treeplan.node.series;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses CSV without timestamps: one line of values, or one row per step below optional titles. */
final class UntimedTableParser {
  private static final Pattern HOUR_RANGE =
      Pattern.compile("(\\d\\d?)[ab]? ?[-\\u2013] ?(\\d\\d?)[ab]?");
  private static final int MIN_HOURS_PER_DAY = 23;

  private UntimedTableParser() {}

  /** The table's rows include blank ones. */
  static SeriesTable parseTable(String text, Notation notation) {
    CsvDocument document = parseDocument(text, notation);
    List<CsvRow> allRows = document.rows();
    int dataIndex = 0;
    for (int index = 0; !isDataRow(allRows.get(index)); index++) {
      dataIndex = allRows.get(index).hasContent() ? index + 1 : dataIndex;
    }
    int headerIndex = findHeader(allRows, dataIndex);
    Optional<CsvRow> header =
        headerIndex < 0 ? Optional.empty() : Optional.of(allRows.get(headerIndex));
    List<CsvRow> rows = allRows.stream().skip(dataIndex).filter(row -> !row.isComment()).toList();
    List<CsvRow> filledRows = rows.stream().filter(CsvRow::hasContent).toList();
    if (filledRows.size() == 1
        && document.columnCount() > rows.size()
        && header.filter(row -> row.cells().size() > 1).isEmpty()) {
      rows = transposeRow(filledRows.get(0), document, notation);
    }
    List<Column> columns = Column.listColumns(header, rows);
    for (CsvRow row : rows) {
      row.checkCellCount(columns.size());
    }
    if (headerIndex < dataIndex - 1) {
      columns = UnitCells.applyUnitRow(columns, allRows.get(dataIndex - 1));
    }
    columns = UnitCells.applyUnitColumn(columns, filledRows);
    if (columns.size() > 1) {
      for (Column column : columns) {
        checkPositionColumn(column, filledRows);
        checkHourRanges(column, filledRows);
      }
    }
    if (columns.stream().anyMatch(column -> column.isIndex() || column.isUnnamedIndex(filledRows))
        && columns.size() > 1) {
      rows = filledRows;
    }
    // A comma in a title or within quotes says nothing about the notation of a single column.
    char delimiter = filledRows.get(0).cells().size() > 1 ? document.delimiter() : ';';
    return new SeriesTable(
        delimiter,
        notation,
        document.joinTitle(filledRows.get(0)),
        document.joinFootnotes(filledRows.get(0), List.of()),
        columns.stream()
            .filter(column -> column.findIndexViolation(filledRows).isEmpty())
            .map(Column::header)
            .collect(Collectors.joining(" ; ")),
        columns,
        rows,
        List.of(),
        Optional.empty());
  }

  /** Returns the index of the row above the data and above a row of units; or -1. */
  private static int findHeader(List<CsvRow> rows, int dataIndex) {
    if (dataIndex < 2) {
      return dataIndex - 1;
    }
    CsvRow last = rows.get(dataIndex - 1);
    int index = dataIndex - 2;
    // Above a single column, an empty row ends a title.
    while (index > 0 && last.cells().size() > 1 && !rows.get(index).hasContent()) {
      index--;
    }
    boolean hasUnitRow =
        UnitCells.isUnitRow(last)
            && !new Column(0, last.getCell(0)).isIndex()
            && rows.get(index).hasContent()
            && (last.cells().size() > 1
                || !new LimitHeader(rows.get(index).getCell(0)).mayBeTitle())
            && rows.get(index).cells().size() >= last.cells().size();
    return hasUnitRow ? index : dataIndex - 1;
  }

  /** An invalid first value is data, so that it is not skipped as a title. */
  private static boolean isDataRow(CsvRow row) {
    return row.hasContent()
        && (row.hasNumber()
            || (row.findColumn(Column.INVALID_VALUE) == 0
                && row.cells().stream().noneMatch(Column::isUnit)));
  }

  private static CsvDocument parseDocument(String text, Notation notation) {
    return CsvDocument.parseMatching(text, row -> row.hasContent() && row.hasNumber())
        .filter(table -> table.delimiter() != ',' || !hasCommasInNumbers(table, notation))
        .or(() -> CsvDocument.parseRows(text, ';', row -> row.hasContent() && row.hasNumber()))
        .orElseThrow(
            () ->
                InputErrors.createError(
                    "found no numbers; expected UTF-8 CSV with one value per step of the day"));
  }

  /** Returns whether each of several lines is one number, which the delimiter has split. */
  private static boolean hasCommasInNumbers(CsvDocument table, Notation notation) {
    List<CsvRow> rows = table.rows().stream().filter(CsvRow::hasContent).toList();
    List<CsvRow> dataRows = rows.stream().dropWhile(row -> !isDataRow(row)).toList();
    List<CsvRow> splitRows = dataRows.stream().filter(row -> row.cells().size() > 1).toList();
    if (dataRows.size() < 2
        || splitRows.isEmpty()
        || !splitRows.stream()
            .map(row -> String.join(",", row.cells()))
            .allMatch(DecimalSeparator::isNumberInAnyNotation)) {
      return false;
    }
    boolean hasDecimalComma = notation.decimal().equals(Optional.of(DecimalSeparator.COMMA));
    int headerIndex = rows.size() - dataRows.size() - 1;
    if (headerIndex >= 0 && rows.get(headerIndex).cells().size() > 1) {
      return hasDecimalComma && !namesTwoColumns(rows.get(headerIndex), dataRows);
    }
    if (hasDecimalComma) {
      return true;
    }
    if (new Column(0, "").isUnnamedIndex(dataRows)) {
      throw InputErrors.createError(
          "the rows are ambiguous: either an index and a value, or one number with a decimal"
              + " comma; add the header slot,value or the option --decimal comma");
    }
    return true;
  }

  /** Distinguishes "slot,watts" from one header with a comma, such as "Limit, kW". */
  private static boolean namesTwoColumns(CsvRow header, List<CsvRow> dataRows) {
    var first = new Column(0, header.getCell(0));
    var second = new Column(1, header.getCell(1));
    return first.isIndex()
        || first.findIndexViolation(dataRows).isEmpty()
        || (first.getQuantity() == Column.Quantity.POWER
            && second.getQuantity() != Column.Quantity.UNSPECIFIED);
  }

  private static List<CsvRow> transposeRow(CsvRow row, CsvDocument document, Notation notation) {
    if (document.delimiter() == ','
        && !notation.decimal().equals(Optional.of(DecimalSeparator.POINT))
        && SplitDecimals.areLikely(List.of(String.join(",", row.cells())))) {
      throw InputErrors.createError(row.describeLine() + ": " + SplitDecimals.MESSAGE);
    }
    return IntStream.range(0, document.columnCount())
        .mapToObj(row::getCell)
        .map(cell -> new CsvRow(row.lineNumber(), cell.isEmpty() ? List.of() : List.of(cell)))
        .toList();
  }

  /** Ranges such as "06 - 07" must ascend from midnight, because rows are read by position. */
  private static void checkHourRanges(Column column, List<CsvRow> rows) {
    List<Integer> startHours =
        rows.stream()
            .map(row -> HOUR_RANGE.matcher(row.getCell(column.index())))
            .filter(Matcher::matches)
            .map(range -> Integer.parseInt(range.group(1)) % 24)
            .toList();
    if (startHours.size() == rows.size()
        && startHours.stream().distinct().count() >= MIN_HOURS_PER_DAY
        && (startHours.get(0) != 0 || !startHours.equals(startHours.stream().sorted().toList()))) {
      throw InputErrors.createError(
          "the hours in the column %s do not ascend from midnight; sort the rows, or write times such as 06:00 - 07:00"
              .formatted(InputErrors.quoteText(column.header())));
    }
  }

  /** Rows are read by position, so a column that states another order or a date is refused. */
  private static void checkPositionColumn(Column column, List<CsvRow> rows) {
    String firstCell = rows.get(0).getCell(column.index());
    boolean isTimeColumn =
        column.getQuantity() == Column.Quantity.UNSPECIFIED
            && (TimeColumns.isTimeHeader(column.header())
                || TimeColumns.isDate(firstCell)
                || firstCell.contains(":"));
    Optional<CsvRow> violation = column.findIndexViolation(rows);
    if ((column.isIndex() || isTimeColumn) && violation.isPresent()) {
      throw InputErrors.createError(
          "%s: %s is neither the row's index nor a timestamp, such as 2027-01-12T00:00:00+01:00"
              .formatted(
                  violation.get().describeLine(),
                  InputErrors.quoteText(violation.get().getCell(column.index()))));
    }
  }
}
