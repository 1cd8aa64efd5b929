package org.treeplan.node.series;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * All rows of a CSV file, empty ones included.
 *
 * @param columnCount the most cells in a row, trailing empty cells included
 */
public record CsvDocument(char delimiter, int columnCount, List<CsvRow> rows) {
  /** The comma is last because it also occurs inside numbers. */
  private static final String DELIMITERS = ";\t|,";

  /** The formula with which exports keep a spreadsheet from converting text to a number. */
  private static final Pattern TEXT_FORMULA = Pattern.compile("^=\"([^\"]*)\"$");

  /** Bounds the time spent on searching the title for each column's unit. */
  private static final int MAX_TITLE_LENGTH = 10_000;

  /** Parses {@code text} with the first delimiter that yields a row matching {@code isKeyRow}. */
  public static Optional<CsvDocument> parseMatching(String text, Predicate<CsvRow> isKeyRow) {
    return DELIMITERS
        .chars()
        .filter(delimiter -> text.indexOf(delimiter) >= 0)
        .mapToObj(delimiter -> parseRows(text, (char) delimiter, isKeyRow))
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** Returns empty if no row matches {@code isKeyRow} before the end or a syntax error. */
  public static Optional<CsvDocument> parseRows(
      String text, char delimiter, Predicate<CsvRow> isKeyRow) {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setIgnoreEmptyLines(false)
            .get();
    var rows = new ArrayList<CsvRow>();
    int columnCount = 0;
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        columnCount = Math.max(columnCount, record.size());
        rows.add(new CsvRow(parser.getCurrentLineNumber(), stripCells(record)));
      }
    } catch (IOException | UncheckedIOException e) {
      if (rows.stream().anyMatch(isKeyRow)) {
        throw InputErrors.createError(
            "malformed CSV: " + Objects.requireNonNullElse(e.getCause(), e).getMessage());
      }
    }
    return rows.stream().anyMatch(isKeyRow)
        ? Optional.of(new CsvDocument(delimiter, columnCount, rows))
        : Optional.empty();
  }

  /** Returns the text of the rows above {@code firstTableRow}. */
  String joinTitle(CsvRow firstTableRow) {
    return joinText(
        "the title above " + firstTableRow.describeLine(),
        rows.stream().takeWhile(row -> !row.equals(firstTableRow)));
  }

  /**
   * Returns the text of {@code skippedRows}, and of the comments below {@code firstTableRow} that
   * have no digit. The others record totals or times of export.
   */
  String joinFootnotes(CsvRow firstTableRow, List<CsvRow> skippedRows) {
    return joinText(
        "the text of the footnotes",
        Stream.concat(
            skippedRows.stream(),
            rows.stream()
                .dropWhile(row -> !row.equals(firstTableRow))
                .filter(CsvRow::isComment)
                .filter(row -> row.findColumn(CsvRow.CELL_WITH_DIGIT) < 0)));
  }

  private static String joinText(String description, Stream<CsvRow> textRows) {
    String text = textRows.flatMap(row -> row.cells().stream()).collect(Collectors.joining(" ; "));
    if (text.length() > MAX_TITLE_LENGTH) {
      throw InputErrors.createError(
          "%s has %s characters, expected at most %s"
              .formatted(description, text.length(), MAX_TITLE_LENGTH));
    }
    return text;
  }

  private static List<String> stripCells(CSVRecord record) {
    var cells = new ArrayList<String>(record.size());
    for (String cell : record) {
      cells.add(TEXT_FORMULA.matcher(cell.replace('\u00A0', ' ').strip()).replaceFirst("$1"));
    }
    while (!cells.isEmpty() && cells.get(cells.size() - 1).isEmpty()) {
      cells.remove(cells.size() - 1);
    }
    return cells;
  }
}
