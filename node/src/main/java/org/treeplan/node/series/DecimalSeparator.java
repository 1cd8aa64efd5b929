package org.treeplan.node.series;

import java.util.List;
import java.util.regex.Pattern;

/** The number notation of a spreadsheet's CSV: {@code 1,234.5} or {@code 1.234,5}. */
public enum DecimalSeparator {
  POINT('.', ','),
  COMMA(',', '.');

  private final char separator;
  private final Pattern grouping;
  private final Pattern number;

  DecimalSeparator(char separator, char groupingSeparator) {
    this.separator = separator;
    grouping = Pattern.compile("[" + groupingSeparator + "'\u2019\\h]");
    number =
        Pattern.compile(
            "[-+\u2212]?(\\d*|[1-9]\\d{0,2}("
                + grouping
                + "\\d{3}){1,5})(["
                + separator
                + "]\\d*)?([eE][-+]?\\d+)?");
  }

  public static DecimalSeparator parse(String name) {
    return switch (name) {
      case "point" -> POINT;
      case "comma" -> COMMA;
      default ->
          throw InputErrors.createError(
              "decimal is " + InputErrors.quoteText(name) + ", expected point or comma");
    };
  }

  /**
   * Returns the notation of the first cell that is valid in only one of them. Without such a cell,
   * a value like {@code 1.234} is refused as ambiguous, except in a comma-delimited file.
   */
  public static DecimalSeparator inferFrom(List<String> cells, char delimiter) {
    for (String cell : cells) {
      if (POINT.isNumber(cell) != COMMA.isNumber(cell)) {
        return POINT.isNumber(cell) ? POINT : COMMA;
      }
    }
    for (String cell : cells) {
      if (POINT.isNumber(cell)
          && (cell.contains(",") || (cell.contains(".") && delimiter != ','))) {
        throw InputErrors.createError(
            InputErrors.quoteText(cell)
                + " is ambiguous: its separator may mark decimals or thousands; set the parameter decimal or the option --decimal to point or comma");
      }
    }
    return POINT;
  }

  /** Rewrites {@code cell} with a decimal point and without grouping. */
  public String normalizeNumber(String cell) {
    if (!isNumber(cell)) {
      throw InputErrors.createError(
          InputErrors.quoteText(cell)
              + " is not a number with the decimal separator '"
              + separator
              + "'");
    }
    return grouping.matcher(cell).replaceAll("").replace(separator, '.').replace('\u2212', '-');
  }

  public double parseNumber(String cell) {
    return InputText.parseNumber(normalizeNumber(cell));
  }

  public static boolean isNumberInAnyNotation(String cell) {
    return cell.chars().anyMatch(Character::isDigit)
        && Character.toLowerCase(cell.charAt(0)) != 'e'
        && (POINT.isNumber(cell) || COMMA.isNumber(cell));
  }

  public boolean isNumber(String cell) {
    return number.matcher(cell).matches();
  }
}
