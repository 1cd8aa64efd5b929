package org.treeplan.cli.enroll;

import org.treeplan.node.series.CsvRow;

/** Finds the totals and subtotals in a list of homes, which it reads from top to bottom. */
final class SumRowDetector {
  /** A spreadsheet sums unrounded values, and may show each rounded to a whole kWh. */
  private static final double ROUNDING_ERROR_PER_ROW = 0.5;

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
    if (hasSumLabel || (equalsSum && agentCount > 1 && allIdsHaveDigits && !hasDigits)) {
      throw new IllegalArgumentException(
          "agent_id '%s' may mark a summary row, and the rows above it sum to %s; delete that row, or change the id"
              .formatted(id, total));
    }
    total += energy;
    subtotal += energy;
    agentCount++;
    allIdsHaveDigits &= hasDigits;
    return false;
  }
}
