package org.treeplan.node.http;

import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;

/** The CSV dialect of listings and results, in which a spreadsheet evaluates no user's text. */
public final class CsvText {
  public static final CSVFormat FORMAT = CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

  private static final Pattern FORMULA = Pattern.compile("(?s)'*[-=+@].*");

  private CsvText() {}

  /** Prefixes an apostrophe to text that a spreadsheet would evaluate. */
  public static String escapeText(String text) {
    return FORMULA.matcher(text).matches() ? "'" + text : text;
  }

  /** Inverts {@link #escapeText}. */
  public static String unescapeText(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).matches() ? cell.substring(1) : cell;
  }
}
