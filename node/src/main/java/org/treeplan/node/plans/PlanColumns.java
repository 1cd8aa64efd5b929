package org.treeplan.node.plans;

import java.util.List;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.Column.Quantity;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.MeterRegisters;
import org.treeplan.node.series.SeriesTable;
import org.treeplan.protocol.runtime.RefusedException;

/** Decides which columns of a spreadsheet are plans. A home cannot follow any other column. */
final class PlanColumns {
  private static final String DECLARATION_STEP =
      "if each column is a plan, add a cost row or set the parameter columns=plans";

  private PlanColumns() {}

  /** {@code isDeclared} says that each column of power or energy is one plan. */
  static List<Column> selectColumns(SeriesTable table, boolean isDeclared) {
    boolean hasUnits =
        table.columns().stream().anyMatch(column -> column.getQuantity() == Quantity.POWER);
    List<Column> plans =
        table.columns().stream().filter(column -> isPlan(column, table.rows(), hasUnits)).toList();
    if (plans.size() > 1 && !isDeclared) {
      throw InputErrors.createError(
          "the columns %s may be alternative plans or parts of one, such as phases or circuits; add up the parts, or %s"
              .formatted(Column.quoteHeaders(plans), DECLARATION_STEP));
    }
    return plans;
  }

  static void refuseCumulativeEnergy(List<Double> energies, boolean coversDay) {
    if (MeterRegisters.mayBeOneWayRegister(energies)
        || (coversDay && MeterRegisters.driftsLikeARegister(energies))) {
      throw createRegisterError(DECLARATION_STEP);
    }
  }

  static RefusedException createRegisterError(String alternative) {
    return InputErrors.createError(
        "the values may be cumulative meter readings or the energy per step; send the differences of readings, or "
            + alternative);
  }

  private static boolean isPlan(Column column, List<CsvRow> rows, boolean tableHasUnits) {
    if (column.getQuantity() != Quantity.UNSPECIFIED) {
      return column.getQuantity() == Quantity.POWER;
    }
    if (column.header().isEmpty()) {
      // An unnamed first column is the index of a data frame.
      return column.index() > 0 && column.hasContent(rows);
    }
    if (tableHasUnits && !column.hasNumber(rows)) {
      return false;
    }
    if (column.mentionsOtherQuantity()) {
      throw InputErrors.createError(
          "the column "
              + InputErrors.quoteText(column.header())
              + " is ambiguous; add its unit to the header, such as (kW) for a plan or (EUR/kWh)");
    }
    return true;
  }
}
