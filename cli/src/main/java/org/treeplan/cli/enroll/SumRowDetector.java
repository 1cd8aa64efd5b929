package org.treeplan.cli.enroll;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.treeplan.node.series.CsvRow;

/** Finds the totals and subtotals in a list of homes, which it reads from top to bottom. */
final class SumRowDetector {
  /** A spreadsheet sums unrounded values, and may show each rounded to a whole kWh. */
  private static final double ROUNDING_ERROR_PER_ROW = 0.5;

  private final Set<String> idFormats = new HashSet<>();
  private final Set<String> idWords = new HashSet<>();
  private double total;
  private double subtotal;
  private int agentCount;
  private boolean allIdsHaveDigits = true;

  /** Returns true if both the label and {@code energy} indicate a sum, and throws if one does. */
  boolean isSumRow(CsvRow row, int idColumn, double energy) {
    String id = row.getCell(idColumn);
    boolean hasDigits = id.chars().anyMatch(Character::isDigit);
    boolean hasSumLabel =
        id.isEmpty()
            ? row.findColumn(CsvRow.SUM_LABEL) >= 0
            : CsvRow.SUM_LABEL.matcher(id).matches();
    boolean equalsSum =
        Math.min(Math.abs(energy - total), Math.abs(energy - subtotal))
            <= agentCount * ROUNDING_ERROR_PER_ROW;
    if (hasSumLabel && equalsSum) {
      subtotal = 0;
      return true;
    }
    String format = id.replaceAll("\\p{L}+", "a").replaceAll("\\d+", "0");
    List<String> words = List.of(id.split("\\P{L}+"));
    boolean differsFromIds =
        (allIdsHaveDigits && !hasDigits)
            || (idFormats.size() == 1 && !idFormats.contains(format))
            || words.stream()
                .anyMatch(
                    word -> !idWords.contains(word) && CsvRow.SUM_LABEL.matcher(word).matches());
    if (hasSumLabel || (equalsSum && agentCount > 1 && energy != 0 && differsFromIds)) {
      throw new IllegalArgumentException(
          "agent_id '%s' may mark a summary row, and the rows above it sum to %s; delete that row, or change the id"
              .formatted(id, total));
    }
    total += energy;
    subtotal += energy;
    agentCount++;
    idFormats.add(format);
    idWords.addAll(words);
    allIdsHaveDigits &= hasDigits;
    return false;
  }
}
