package org.treeplan.cli.epos;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.treeplan.node.series.CsvDocument;
import org.treeplan.node.series.CsvRow;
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
            CsvDocument.parseMatching(text, row -> row.cells().size() > 1)
                .or(() -> splitAtCommas(text)));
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
    return document.rows().stream()
        .filter(row -> !row.cells().isEmpty())
        .map(row -> parseCells(file + ", " + row.describeLine(), row.cells()))
        .toList();
  }

  static double[] parseRow(String location, String text) {
    return parseCells(location, List.of(text.split(",", -1)));
  }

  private static double[] parseCells(String location, List<String> cells) {
    try {
      return cells.stream().mapToDouble(InputText::parseNumber).toArray();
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
