package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.Column.Quantity;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.FlowDirection;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.SeriesTable;

/** Decides which columns of a spreadsheet are plans. A home cannot follow any other column. */
final class PlanColumns {
  private PlanColumns() {}

  static List<Column> selectColumns(SeriesTable table) {
    boolean hasUnits =
        table.columns().stream().anyMatch(column -> column.getQuantity() == Quantity.POWER);
    List<Column> plans =
        table.columns().stream().filter(column -> isPlan(column, table.rows(), hasUnits)).toList();
    Optional<Column> component =
        findColumn(plans, FlowDirection.IMPORT::isNamedBy)
            .flatMap(unused -> findColumn(plans, FlowDirection.EXPORT::isNamedBy))
            .or(() -> findColumn(plans, CsvRow.SUM_LABEL.asMatchPredicate()));
    if (plans.size() > 1 && component.isPresent()) {
      throw InputErrors.createError(
          "the column "
              + InputErrors.quoteText(component.get().header())
              + " indicates that the columns are parts of one plan; expected one column of net"
              + " power per alternative plan");
    }
    return plans;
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

  private static Optional<Column> findColumn(List<Column> columns, Predicate<String> isName) {
    return columns.stream().filter(column -> isName.test(column.getName())).findFirst();
  }
}
