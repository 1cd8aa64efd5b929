package org.treeplan.node.plans;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A CSV header and the non-empty rows below it. */
public record CsvTable(char delimiter, Row header, List<Row> rows) {

  private static final String DELIMITERS = ",;\t|";

  /** The stripped cells of a record, without trailing empty cells. */
  public record Row(long lineNumber, List<String> cells) {
    public String getCell(int column) {
      return column < cells.size() ? cells.get(column) : "";
    }

    /** Returns the index of the first cell that matches {@code name}, or -1. */
    public int findColumn(Pattern name) {
      return IntStream.range(0, cells.size())
          .filter(column -> name.matcher(cells.get(column)).matches())
          .findFirst()
          .orElse(-1);
    }
  }

  /**
   * Returns one table per row that has a {@code headerCell}, so files can be concatenated. Rows
   * above the first header and comment rows are skipped.
   */
  public static List<CsvTable> parseTables(
      String text, Pattern headerCell, String expectedColumns) {
    for (int index = 0; index < DELIMITERS.length(); index++) {
      var tables = new ArrayList<CsvTable>();
      try {
        readTables(text, DELIMITERS.charAt(index), headerCell, tables);
      } catch (IOException | UncheckedIOException e) {
        // Before a header is found, a syntax error only rules out this delimiter.
        if (!tables.isEmpty()) {
          throw InputErrors.createError(
              "malformed CSV: " + Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
      }
      if (!tables.isEmpty()) {
        return tables;
      }
    }
    throw InputErrors.createError(
        "found no header row; expected UTF-8 CSV with " + expectedColumns);
  }

  private static void readTables(
      String text, char delimiter, Pattern headerCell, List<CsvTable> tables) throws IOException {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(true)
            .setCommentMarker('#')
            .get();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord record : parser) {
        List<String> cells =
            record.stream()
                .map(cell -> cell.replace('\u00A0', ' ').strip())
                .collect(Collectors.toCollection(ArrayList::new));
        while (!cells.isEmpty() && cells.get(cells.size() - 1).isEmpty()) {
          cells.remove(cells.size() - 1);
        }
        var row = new Row(parser.getCurrentLineNumber(), cells);
        if (cells.size() > 1 && row.findColumn(headerCell) >= 0) {
          tables.add(new CsvTable(delimiter, row, new ArrayList<>()));
        } else if (!cells.isEmpty() && !tables.isEmpty()) {
          tables.get(tables.size() - 1).rows().add(row);
        }
      }
    }
  }
}
