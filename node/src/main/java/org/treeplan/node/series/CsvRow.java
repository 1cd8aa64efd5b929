package org.treeplan.node.series;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The stripped cells of a CSV record, without trailing empty cells. */
public record CsvRow(long lineNumber, List<String> cells) {
  /** The label of a sum, in the languages of the European markets. */
  public static final Pattern SUM_LABEL =
      Pattern.compile(
          "(?iu)((grand |sub|eind)?(totals?|totaal|totale|totalen|totalt)|total général|sum|som"
              + "|somme|summa|suma|(gesamt|zwischen)?(summe|ergebnis)|(ins)?gesamt)[:.]?");

  static final Pattern CELL_WITH_DIGIT = Pattern.compile("(?s)\\D*+\\d.*");

  /** Excludes spreadsheet errors such as {@code #N/A}, which are invalid values. */
  private static final Pattern COMMENT = Pattern.compile("(?s)#(?![A-Z/0]+[!?]?$).*");

  public String getCell(int column) {
    return column < cells.size() ? cells.get(column) : "";
  }

  /** Returns the index of the first cell that matches {@code pattern}, or -1. */
  public int findColumn(Pattern pattern) {
    return IntStream.range(0, cells.size())
        .filter(column -> pattern.matcher(cells.get(column)).matches())
        .findFirst()
        .orElse(-1);
  }

  /** Returns false for an empty row and for a comment. */
  public boolean hasContent() {
    return !cells.isEmpty() && !isComment();
  }

  boolean isComment() {
    return getCell(0).startsWith("# ")
        || (cells.size() == 1 && COMMENT.matcher(getCell(0)).matches());
  }

  boolean hasNumber() {
    return cells.stream().anyMatch(DecimalSeparator::isNumberInAnyNotation);
  }

  public String describeLine() {
    return "line " + lineNumber;
  }

  /** Refuses surplus cells, which an unquoted decimal comma causes. */
  public void checkCellCount(int columnCount) {
    if (cells.size() > columnCount) {
      throw InputErrors.createError(
          "%s: found %s cells, expected %s as in the header"
              .formatted(describeLine(), cells.size(), columnCount));
    }
  }

  /** Returns the cells of {@code columns}, which must be in order, up to the end of this row. */
  public Stream<String> streamCells(List<Column> columns) {
    return columns.stream()
        .takeWhile(column -> column.index() < cells.size())
        .map(column -> getCell(column.index()));
  }
}
