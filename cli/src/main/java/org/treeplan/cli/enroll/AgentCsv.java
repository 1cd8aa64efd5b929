package org.treeplan.cli.enroll;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.export.CsvText;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.plans.CsvTable;
import org.treeplan.node.plans.CsvTable.Row;
import org.treeplan.node.plans.DecimalSeparator;
import org.treeplan.node.plans.PlanValues;
import org.treeplan.protocol.registry.Checks;
import org.treeplan.protocol.runtime.RefusedException;

/** The operator's list of homes: a CSV file with {@code agent_id} and a billed energy column. */
public final class AgentCsv {
  private static final Pattern ID_HEADER = Pattern.compile("(?i)agent[ _-]?id");
  private static final Pattern DAILY_HEADER = Pattern.compile("(?i)daily[ _(-]*kwh\\)?");
  private static final Pattern ANNUAL_HEADER = Pattern.compile("(?i)annual[ _(-]*kwh\\)?");
  private static final String EXPECTED_COLUMNS =
      "the columns agent_id and either daily_kwh or annual_kwh";
  private static final int DAYS_PER_YEAR = 365;

  /** What a spreadsheet makes of a long number, such as an 18-digit meter code. */
  private static final Pattern ROUNDED_ID = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

  private AgentCsv() {}

  /** Returns all rows, or throws an error that names the first invalid line. */
  static List<Invitee> readAgents(Path file, @Nullable DecimalSeparator decimal)
      throws IOException {
    Map<String, Invitee> agents = new LinkedHashMap<>();
    String location = file.toString();
    try {
      for (CsvTable table : CsvTable.parseTables(readText(file), ID_HEADER, EXPECTED_COLUMNS)) {
        location = file.toString();
        int energyColumn = findEnergyColumn(table.header());
        DecimalSeparator separator =
            decimal != null
                ? decimal
                : DecimalSeparator.inferFrom(
                    table.rows().stream().map(row -> row.getCell(energyColumn)).toList(),
                    table.delimiter());
        for (Row row : table.rows()) {
          location = file + ", line " + row.lineNumber();
          Invitee agent = parseRow(row, table.header(), energyColumn, separator);
          if (agents.put(agent.agentId(), agent) != null) {
            throw new IllegalArgumentException("agent_id '" + agent.agentId() + "' occurs twice");
          }
        }
      }
    } catch (RefusedException | IllegalArgumentException e) {
      throw new IllegalArgumentException(location + ": " + e.getMessage(), e);
    }
    if (agents.isEmpty()) {
      throw new IllegalArgumentException(file + " has no rows below its header");
    }
    return List.copyOf(agents.values());
  }

  static String readText(Path file) throws IOException {
    return PlanValues.decodeText(Files.readAllBytes(file));
  }

  /** Rounds to whole Wh. An excessive value saturates, and the registry then refuses it. */
  static long toDailyWattHours(BigDecimal kilowattHours, int dayCount) {
    return Math.round(kilowattHours.doubleValue() * 1000 / dayCount);
  }

  private static int findEnergyColumn(Row header) {
    int[] columns =
        IntStream.range(0, header.cells().size())
            .filter(
                column ->
                    DAILY_HEADER.matcher(header.getCell(column)).matches()
                        || ANNUAL_HEADER.matcher(header.getCell(column)).matches())
            .toArray();
    if (columns.length != 1) {
      throw new IllegalArgumentException(
          "the header is " + header.cells() + ", expected " + EXPECTED_COLUMNS);
    }
    return columns[0];
  }

  private static Invitee parseRow(
      Row row, Row header, int energyColumn, DecimalSeparator separator) {
    if (row.cells().size() > header.cells().size()) {
      throw new IllegalArgumentException(
          "found "
              + row.cells().size()
              + " cells, expected "
              + header.cells().size()
              + " as in the header");
    }
    String agentId = parseAgentId(row.getCell(header.findColumn(ID_HEADER)));
    String energy = row.getCell(energyColumn);
    if (energy.chars().noneMatch(Character::isDigit)) {
      throw new IllegalArgumentException(
          header.getCell(energyColumn) + " is '" + energy + "', expected a number");
    }
    int dayCount = header.findColumn(ANNUAL_HEADER) < 0 ? 1 : DAYS_PER_YEAR;
    long wattHours = toDailyWattHours(new BigDecimal(separator.normalizeNumber(energy)), dayCount);
    Checks.requireAgent(agentId, wattHours);
    return new Invitee(agentId, wattHours);
  }

  private static String parseAgentId(String cell) {
    if (cell.contains("\uFFFD")) {
      throw new IllegalArgumentException("agent_id is not valid UTF-8; save the file as CSV UTF-8");
    }
    if (ROUNDED_ID.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "agent_id '" + cell + "' was rounded by a spreadsheet; import that column as text");
    }
    if (cell.matches("(?i)(grand |sub)?totals?|sum")) {
      throw new IllegalArgumentException(
          "agent_id '" + cell + "' marks a summary row; delete that row");
    }
    return CsvText.unescapeText(cell);
  }
}
