package org.treeplan.cli.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.CsvDocument;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * A header and its rows in one of the operator's lists. Every failure is an {@code INVALID}
 * refusal.
 *
 * @param expectedColumns describes the header in error messages
 */
public record CsvTable(CsvRow header, List<CsvRow> rows, char delimiter, String expectedColumns) {
  public static final Pattern AGENT_ID = Pattern.compile("(?i)agent[ _-]?id");

  /** What a spreadsheet makes of a long number, such as an 18-digit meter code. */
  private static final Pattern ROUNDED_ID = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

  /** Returns one table per header, so that files can be concatenated. Skips title rows. */
  public static List<CsvTable> parseTables(String text, Pattern keyColumn, String expectedColumns) {
    Predicate<CsvRow> isHeader =
        row -> row.hasContent() && row.cells().size() > 1 && row.findColumn(keyColumn) >= 0;
    CsvDocument document =
        CsvDocument.parseMatching(text, isHeader)
            .orElseThrow(
                () ->
                    InputErrors.createError(
                        "found no header row; expected UTF-8 CSV with " + expectedColumns));
    List<CsvTable> tables = new ArrayList<>();
    for (CsvRow row : document.rows()) {
      if (isHeader.test(row)) {
        tables.add(new CsvTable(row, new ArrayList<>(), document.delimiter(), expectedColumns));
      } else if (row.hasContent() && !tables.isEmpty()) {
        CsvTable table = tables.get(tables.size() - 1);
        row.checkCellCount(table.header().cells().size());
        table.rows().add(row);
      }
    }
    return tables;
  }

  /** Returns the index of the only column whose name matches {@code pattern}. */
  public int getColumn(Pattern pattern) {
    int[] columns =
        IntStream.range(0, header.cells().size())
            .filter(column -> pattern.matcher(header.getCell(column)).matches())
            .toArray();
    if (columns.length != 1) {
      throw InputErrors.createError(
          "the header is " + header.cells() + ", expected " + expectedColumns);
    }
    return columns[0];
  }

  /** Returns the columns with content, except those at {@code readIndexes}. */
  public List<Column> listOtherColumns(Integer... readIndexes) {
    return IntStream.range(0, header.cells().size())
        .filter(index -> !List.of(readIndexes).contains(index))
        .mapToObj(index -> new Column(index, header.getCell(index)))
        .filter(column -> column.hasContent(rows))
        .toList();
  }

  /** Passes each row to {@code reader}, and adds the line to its refusal. */
  public void readRows(Consumer<CsvRow> reader) {
    for (CsvRow row : rows) {
      try {
        reader.accept(row);
      } catch (RefusedException e) {
        throw InputErrors.addLocation(row.describeLine(), e);
      }
    }
  }

  public DecimalSeparator inferSeparator(int... columns) {
    return DecimalSeparator.inferFrom(
        rows.stream().flatMap(row -> IntStream.of(columns).mapToObj(row::getCell)).toList(),
        delimiter);
  }

  /** Returns a cell's number with a decimal point and without grouping. */
  public String normalizeNumber(CsvRow row, int column, DecimalSeparator separator) {
    String cell = row.getCell(column);
    if (cell.chars().noneMatch(Character::isDigit)) {
      throw InputErrors.createError(
          header.getCell(column) + " is '" + cell + "', expected a number");
    }
    return separator.normalizeNumber(cell);
  }

  /** Returns the id in {@code cell} of the column {@code name}, unless a spreadsheet damaged it. */
  public static String parseId(String name, String cell) {
    if (cell.contains("\uFFFD")) {
      throw InputErrors.createError(name + " is not valid UTF-8; save the file as CSV UTF-8");
    }
    if (ROUNDED_ID.matcher(cell).matches()) {
      throw InputErrors.createError(
          name + " '" + cell + "' was rounded by a spreadsheet; import that column as text");
    }
    if (cell.startsWith("#")) {
      throw InputErrors.createError(
          name
              + " '"
              + cell
              + "' may be a comment or a spreadsheet error; remove the row or the #");
    }
    // A leading apostrophe marks a number as text.
    return cell.matches("'\\d+") ? cell.substring(1) : CsvText.unescapeText(cell);
  }
}
