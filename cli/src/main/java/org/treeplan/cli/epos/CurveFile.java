package org.treeplan.cli.epos;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.treeplan.node.series.CsvDocument;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.protocol.runtime.RefusedException;

/** Reads one number per slot: a comma-separated line, as in a {@code .target} file, or a column. */
public final class CurveFile {

  private CurveFile() {}

  public static double[] readValues(Path file) throws IOException {
    List<double[]> rows = readRows(file, CurveFile::splitAtCommas);
    if (rows.size() > 1 && rows.stream().anyMatch(row -> row.length > 1)) {
      throw new IllegalArgumentException(
          file
              + " has several rows and columns, expected one comma-separated line or one number per line, with decimal points");
    }
    return rows.stream().flatMapToDouble(Arrays::stream).toArray();
  }

  public static long[] convertToWatts(double[] values, double unitWatts) {
    return Arrays.stream(values).mapToLong(value -> (long) Math.rint(value * unitWatts)).toArray();
  }

  /** Returns the numbers of each row that is not blank, in a CSV file with any delimiter. */
  static List<double[]> readRows(Path file) throws IOException {
    return readRows(
        file,
        text ->
            CsvDocument.parseRows(text, ',', CurveFile::isFullySplit)
                .or(() -> CsvDocument.parseMatching(text, CsvRow::hasContent)));
  }

  /** A tab beside a comma is padding, which the cells no longer have. */
  private static boolean isFullySplit(CsvRow row) {
    return row.hasContent() && row.cells().stream().noneMatch(cell -> cell.matches(".*[;\t|].*"));
  }

  private static Optional<CsvDocument> splitAtCommas(String text) {
    return CsvDocument.parseRows(text, ',', CsvRow::hasContent);
  }

  private static List<double[]> readRows(Path file, Function<String, Optional<CsvDocument>> parser)
      throws IOException {
    String text = readText(file);
    CsvDocument document =
        InputErrors.parseAt(file.toString(), () -> parser.apply(text))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        file + " is empty or malformed, expected comma-separated numbers"));
    ToDoubleFunction<String> numberParser =
        hasDecimalCommas(document) ? DecimalSeparator.COMMA::parseNumber : InputText::parseNumber;
    return document.rows().stream()
        .filter(row -> !row.cells().isEmpty())
        .map(row -> parseCells(file + ", " + row.describeLine(), row.cells(), numberParser))
        .toList();
  }

  /** Requires a comma that cannot separate thousands. */
  private static boolean hasDecimalCommas(CsvDocument document) {
    return document.rows().stream()
        .flatMap(row -> row.cells().stream())
        .anyMatch(
            cell ->
                cell.contains(",")
                    && DecimalSeparator.COMMA.isNumber(cell)
                    && !DecimalSeparator.POINT.isNumber(cell));
  }

  static double[] parseRow(String location, String text) {
    return parseCells(location, List.of(text.split(",", -1)), InputText::parseNumber);
  }

  private static double[] parseCells(
      String location, List<String> cells, ToDoubleFunction<String> numberParser) {
    try {
      return cells.stream().mapToDouble(numberParser).toArray();
    } catch (RefusedException e) {
      throw new IllegalArgumentException(
          location + ": " + e.getMessage() + "; expected comma-separated numbers without a header",
          e);
    }
  }

  static String readText(Path file) throws IOException {
    return InputText.readFile(file);
  }
}
