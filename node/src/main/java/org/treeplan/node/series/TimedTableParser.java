package org.treeplan.node.series;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the title, the header and the data rows in CSV whose rows have timestamps. */
public final class TimedTableParser {
  private static final Pattern COST_LABEL = Pattern.compile("(?i)costs?|kosten");

  private final CsvDocument document;
  private final Notation notation;
  private final List<CsvRow> rows;

  private TimedTableParser(CsvDocument document, Notation notation) {
    this.document = document;
    this.notation = notation;
    rows = document.rows().stream().filter(CsvRow::hasContent).toList();
  }

  /** Returns one table per concatenated file, or none if {@code text} has no timestamps. */
  public static List<SeriesTable> parseTables(String text, Notation notation) {
    return CsvDocument.parseMatching(text, row -> row.cells().size() > 1 && hasTime(row))
        .map(document -> new TimedTableParser(document, notation).splitTables())
        .orElse(List.of());
  }

  private List<SeriesTable> splitTables() {
    int dataIndex = findFirstDataRow();
    int headerIndex = findHeader(dataIndex);
    if (headerIndex < 0) {
      List<CsvRow> body = rows.subList(dataIndex, rows.size());
      return List.of(createTable(document.joinTitle(body.get(0)), Optional.empty(), body));
    }
    String title = document.joinTitle(rows.get(headerIndex));
    CsvRow firstHeader = rows.get(headerIndex);
    String timeHeader = firstHeader.getCell(findTimeColumn(rows.get(dataIndex)));
    var tables = new ArrayList<SeriesTable>();
    for (int index = dataIndex + 1; index <= rows.size(); index++) {
      if (index == rows.size()
          || rows.get(index).cells().equals(firstHeader.cells())
          || (!timeHeader.isEmpty()
              && rows.get(index).cells().stream().anyMatch(timeHeader::equalsIgnoreCase))) {
        tables.add(
            createTable(
                title, Optional.of(rows.get(headerIndex)), rows.subList(headerIndex + 1, index)));
        headerIndex = index;
      }
    }
    return tables;
  }

  /** Skips titles such as "Exported;2027-01-11 14:00", which have a timestamp but no number. */
  private int findFirstDataRow() {
    int[] timedRows =
        IntStream.range(0, rows.size()).filter(row -> hasTime(rows.get(row))).toArray();
    int index =
        IntStream.of(timedRows)
            .filter(row -> rows.get(row).hasNumber())
            .findFirst()
            .orElse(timedRows[timedRows.length - 1]);
    int timeColumn = findTimeColumn(rows.get(index));
    while (index > 0 && TimeColumns.isTime(rows.get(index - 1).getCell(timeColumn))) {
      index--;
    }
    return index;
  }

  /** Returns the index of the row above the data, the cost row and the row of units; or -1. */
  private int findHeader(int dataIndex) {
    int timeColumn = findTimeColumn(rows.get(dataIndex));
    int index = dataIndex - 1;
    while (index > 0
        && (COST_LABEL.matcher(rows.get(index).getCell(timeColumn)).matches()
            || (UnitCells.isUnitRow(rows.get(index))
                && rows.get(index - 1).cells().size() >= rows.get(index).cells().size()))) {
      index--;
    }
    if (index < 0 || rows.get(index).cells().size() < 2) {
      return -1;
    }
    CsvRow header = rows.get(index);
    String timeHeader = header.getCell(timeColumn);
    boolean followsHeader =
        index > 0 && rows.get(index - 1).cells().size() == header.cells().size();
    if (header.hasNumber() && (followsHeader || timeHeader.matches("\\d.*"))) {
      throw InputErrors.createError(
          "%s: %s is neither a timestamp nor a header"
              .formatted(header.describeLine(), InputErrors.quoteText(timeHeader)));
    }
    return index;
  }

  private SeriesTable createTable(String title, Optional<CsvRow> header, List<CsvRow> body) {
    List<Column> columns = Column.listColumns(header, body);
    var dataRows = new ArrayList<CsvRow>();
    var skippedRows = new ArrayList<CsvRow>();
    Optional<CsvRow> costRow = Optional.empty();
    for (CsvRow row : body) {
      row.checkCellCount(columns.size());
      if (hasTime(row)) {
        dataRows.add(row);
      } else if (row.findColumn(COST_LABEL) >= 0) {
        if (costRow.isPresent()) {
          throw InputErrors.createError(row.describeLine() + ": duplicate cost row");
        }
        costRow = Optional.of(row);
      } else if (UnitCells.isUnitRow(row)) {
        columns = UnitCells.applyUnitRow(columns, row);
      } else if (row.findColumn(CsvRow.SUM_LABEL) < 0
          && row.findColumn(CsvRow.CELL_WITH_DIGIT) >= 0) {
        // Neither a sum nor a footnote, so its invalid timestamp must be reported.
        dataRows.add(row);
      } else if (row.findColumn(CsvRow.SUM_LABEL) < 0) {
        skippedRows.add(row);
      }
    }
    CsvRow firstRow =
        dataRows.stream()
            .filter(TimedTableParser::hasTime)
            .findFirst()
            .orElseThrow(() -> InputErrors.createError("found a header without rows below it"));
    var timeColumns = new TimeColumns(columns, firstRow, notation.stepBoundary());
    return new SeriesTable(
        document.delimiter(),
        notation,
        title,
        document.joinFootnotes(firstRow, skippedRows),
        timeColumns.joinHeaders(),
        UnitCells.applyUnitColumn(
            columns.stream().filter(column -> !timeColumns.containsColumn(column)).toList(),
            dataRows),
        dataRows,
        timeColumns.parsePeriods(dataRows),
        costRow);
  }

  private static boolean hasTime(CsvRow row) {
    return findTimeColumn(row) >= 0;
  }

  private static int findTimeColumn(CsvRow row) {
    return IntStream.range(0, row.cells().size())
        .filter(column -> TimeColumns.isTime(row.getCell(column)))
        .findFirst()
        .orElse(-1);
  }
}
