package org.treeplan.cli.grid;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.csv.CsvTable;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.ledgerapi.GridBody;
import org.treeplan.node.series.Column;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.protocol.registry.Checks;
import org.treeplan.protocol.runtime.RefusedException;

/** Reads {@code grid.csv} and {@code homes.csv}. A refusal names the file and the line. */
public final class GridFiles {
  private static final Pattern NODE_ID = Pattern.compile("(?i)node[ _-]?id");
  private static final Pattern PARENT_ID = Pattern.compile("(?i)parent[ _-]?id");
  private static final Pattern IMPORT_LIMIT = Pattern.compile("(?i)import[ _-]?limit[ _(-]*kw\\)?");
  private static final Pattern EXPORT_LIMIT = Pattern.compile("(?i)export[ _-]?limit[ _(-]*kw\\)?");
  private static final int MAX_FILE_BYTES = 256 << 20;
  private static final long MAX_LIMIT_KILOWATTS = Objective.MAX_CURVE_VALUE / 1000;

  private final Map<String, GridBody.Node> nodes = new LinkedHashMap<>();
  private final Set<String> agentIds = new HashSet<>();

  private final PrintWriter errorOutput;

  private GridFiles(PrintWriter errorOutput) {
    this.errorOutput = errorOutput;
  }

  /** Reads the grid in {@code directory}, and names the ignored columns on standard error. */
  public static GridBody readGrid(Path directory, @Nullable DecimalSeparator decimal)
      throws IOException {
    return readGrid(
        directory, decimal, new PrintWriter(System.err, true, Charset.defaultCharset()));
  }

  /**
   * Reads the grid in {@code directory}. Without {@code decimal}, the separator is inferred. {@code
   * errorOutput} gets the names of the columns that are ignored.
   */
  public static GridBody readGrid(
      Path directory, @Nullable DecimalSeparator decimal, PrintWriter errorOutput)
      throws IOException {
    GridFiles files = new GridFiles(errorOutput);
    files.readTables(
        directory.resolve("grid.csv"),
        NODE_ID,
        "the columns node_id, parent_id, import_limit_kw and export_limit_kw",
        table -> files.addNodes(table, decimal));
    files.readTables(
        directory.resolve("homes.csv"),
        CsvTable.AGENT_ID,
        "the columns agent_id and node_id",
        files::addHomes);
    return new GridBody(
        files.nodes.values().stream().filter(node -> !files.isSumRow(node)).toList());
  }

  private boolean isSumRow(GridBody.Node node) {
    return CsvRow.SUM_LABEL.matcher(node.nodeId()).matches()
        && node.agentIds().isEmpty()
        && nodes.values().stream().noneMatch(other -> node.nodeId().equals(other.parentId()));
  }

  /** {@code reader} returns the columns that it ignores. */
  private void readTables(
      Path file, Pattern keyColumn, String expectedColumns, Function<CsvTable, List<Column>> reader)
      throws IOException {
    String text = InputText.readFile(file, MAX_FILE_BYTES);
    try {
      List<CsvTable> tables = CsvTable.parseTables(text, keyColumn, expectedColumns);
      List<Column> ignored = tables.stream().map(reader).flatMap(List::stream).distinct().toList();
      if (tables.stream().allMatch(table -> table.rows().isEmpty())) {
        throw InputErrors.createError("found no rows below the header");
      }
      if (!ignored.isEmpty()) {
        errorOutput.printf(
            "treeplan: %s: ignored the columns %s%n", file, Column.quoteHeaders(ignored));
      }
    } catch (RefusedException e) {
      throw InputErrors.addLocation(file.toString(), e);
    }
  }

  private List<Column> addNodes(CsvTable table, @Nullable DecimalSeparator decimal) {
    int idColumn = table.getColumn(NODE_ID);
    int parentColumn = table.getColumn(PARENT_ID);
    int importColumn = table.getColumn(IMPORT_LIMIT);
    int exportColumn = table.getColumn(EXPORT_LIMIT);
    List<Column> others =
        table.listOtherColumns(idColumn, parentColumn, importColumn, exportColumn);
    refusePeriods(others, table.rows());
    DecimalSeparator separator =
        decimal == null ? table.inferSeparator(importColumn, exportColumn) : decimal;
    table.readRows(
        row -> {
          String parent = row.getCell(parentColumn);
          GridBody.Node node =
              new GridBody.Node(
                  parseId("node_id", row.getCell(idColumn)),
                  parent.isEmpty() ? null : parseId("parent_id", parent),
                  parseLimit(table, row, importColumn, separator),
                  parseLimit(table, row, exportColumn, separator),
                  new ArrayList<>());
          if (nodes.put(normalizeId(node.nodeId()), node) != null) {
            throw InputErrors.createError("node_id '" + node.nodeId() + "' occurs twice");
          }
        });
    return others;
  }

  private static void refusePeriods(List<Column> columns, List<CsvRow> rows) {
    List<Column> periods = columns.stream().filter(column -> column.statesPeriod(rows)).toList();
    if (!periods.isEmpty()) {
      throw InputErrors.createError(
          "the columns %s state a period, but these limits hold at all times; remove them, and set limits by date and time with 'treeplan inputs set --node'"
              .formatted(Column.quoteHeaders(periods)));
    }
  }

  private List<Column> addHomes(CsvTable table) {
    int agentColumn = table.getColumn(CsvTable.AGENT_ID);
    int nodeColumn = table.getColumn(NODE_ID);
    table.readRows(
        row -> {
          String agentId = parseId("agent_id", row.getCell(agentColumn));
          String nodeId = parseId("node_id", row.getCell(nodeColumn));
          GridBody.Node node = nodes.get(normalizeId(nodeId));
          if (node == null) {
            throw InputErrors.createError("node_id '" + nodeId + "' is not in grid.csv");
          }
          if (!agentIds.add(agentId)) {
            throw InputErrors.createError("agent_id '" + agentId + "' occurs twice");
          }
          node.agentIds().add(agentId);
        });
    return table.listOtherColumns(agentColumn, nodeColumn);
  }

  /** The two files may come from programs that encode an accent differently. */
  private static String normalizeId(String id) {
    return Normalizer.normalize(id, Normalizer.Form.NFC);
  }

  private static String parseId(String name, String cell) {
    String id = CsvTable.parseId(name, cell);
    Checks.requireName(name, id);
    return id;
  }

  private static long parseLimit(
      CsvTable table, CsvRow row, int column, DecimalSeparator separator) {
    double kilowatts = InputText.parseNumber(table.normalizeNumber(row, column, separator));
    if (kilowatts < 0 || kilowatts > MAX_LIMIT_KILOWATTS) {
      throw InputErrors.createError(
          "%s is '%s', expected 0 to %s"
              .formatted(table.header().getCell(column), row.getCell(column), MAX_LIMIT_KILOWATTS));
    }
    return Math.round(1000 * kilowatts);
  }
}
