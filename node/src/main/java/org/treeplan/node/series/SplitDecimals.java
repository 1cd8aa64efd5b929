package org.treeplan.node.series;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Detects decimal commas in comma-separated numbers, where {@code 0,35,3,95} also parses as four
 * integers. See journal/0121-decimal-commas-in-plan-files.md.
 */
public final class SplitDecimals {
  public static final String MESSAGE =
      "the commas are ambiguous: the values alternate like the two parts of numbers with a decimal"
          + " comma; write the numbers with a decimal point, such as 0.35 or 3.0";

  private static final Pattern INTEGER_PART = Pattern.compile("-?\\d+");
  private static final Pattern FRACTION = Pattern.compile("\\d+");

  private SplitDecimals() {}

  /**
   * Returns true if all {@code lines} consist of pairs of an integer part and a fraction, and
   * either only fractions have leading zeros, or most consecutive pairs alternate in the same
   * direction.
   */
  public static boolean areLikely(List<String> lines) {
    boolean[] hasLeadingZero = new boolean[2];
    long comparisonCount = 0;
    long directionSum = 0;
    for (String line : lines) {
      String[] tokens =
          Arrays.stream(line.split(",", -1)).map(String::strip).toArray(String[]::new);
      if (tokens.length % 2 != 0) {
        return false;
      }
      for (int index = 0; index < tokens.length; index++) {
        String token = tokens[index];
        if (!(index % 2 == 0 ? INTEGER_PART : FRACTION).matcher(token).matches()) {
          return false;
        }
        hasLeadingZero[index % 2] |= token.length() > 1 && token.startsWith("0");
      }
      double[] values = Arrays.stream(tokens).mapToDouble(Double::parseDouble).toArray();
      for (int index = 0; index + 3 < values.length; index += 2) {
        int first = compareToNext(values, index);
        int second = compareToNext(values, index + 2);
        if (first != 0 && second != 0) {
          comparisonCount++;
          directionSum += first == second && compareToNext(values, index + 1) == -first ? first : 0;
        }
      }
    }
    return (hasLeadingZero[1] && !hasLeadingZero[0])
        || 2 * Math.abs(directionSum) > comparisonCount;
  }

  private static int compareToNext(double[] values, int index) {
    return (int) Math.signum(values[index] - values[index + 1]);
  }
}
