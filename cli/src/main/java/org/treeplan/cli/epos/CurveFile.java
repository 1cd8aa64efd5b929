package org.treeplan.cli.epos;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.treeplan.node.series.InputText;
import org.treeplan.protocol.runtime.RefusedException;

/** Reads one number per slot: a comma-separated line, as in a {@code .target} file, or a column. */
public final class CurveFile {

  private CurveFile() {}

  public static double[] readValues(Path file) throws IOException {
    List<double[]> rows = readRows(file);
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

  /** Returns the comma-separated numbers of each line that is not blank; at least one row. */
  static List<double[]> readRows(Path file) throws IOException {
    List<String> lines = readText(file).lines().toList();
    List<double[]> rows = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      if (!lines.get(index).isBlank()) {
        rows.add(parseRow(file + ", line " + (index + 1), lines.get(index)));
      }
    }
    if (rows.isEmpty()) {
      throw new IllegalArgumentException(file + " is empty, expected comma-separated numbers");
    }
    return rows;
  }

  static double[] parseRow(String location, String text) {
    try {
      return Arrays.stream(text.split(",", -1)).mapToDouble(InputText::parseNumber).toArray();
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
