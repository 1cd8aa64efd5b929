package org.treeplan.cli.enroll;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.csv.CsvTable;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputText;
import org.treeplan.protocol.registry.Checks;
import org.treeplan.protocol.runtime.RefusedException;

/** The operator's list of homes: a CSV file with {@code agent_id} and a billed energy column. */
public final class AgentCsv {
  private static final Pattern ENERGY_HEADER = Pattern.compile("(?i)(daily|annual)[ _(-]*kwh\\)?");
  private static final Pattern ANNUAL_HEADER = Pattern.compile("(?i)annual[ _(-]*kwh\\)?");
  private static final String EXPECTED_COLUMNS =
      "the columns agent_id and either daily_kwh or annual_kwh";
  private static final int DAYS_PER_YEAR = 365;

  private AgentCsv() {}

  /** Returns all rows, or throws an error that names the first invalid line. */
  static List<Invitee> readAgents(Path file, @Nullable DecimalSeparator decimal)
      throws IOException {
    Map<String, Invitee> agents = new LinkedHashMap<>();
    String location = file.toString();
    try {
      for (CsvTable table :
          CsvTable.parseTables(readText(file), CsvTable.AGENT_ID, EXPECTED_COLUMNS)) {
        location = file.toString();
        int energyColumn = table.getColumn(ENERGY_HEADER);
        DecimalSeparator separator = decimal != null ? decimal : table.inferSeparator(energyColumn);
        int idColumn = table.header().findColumn(CsvTable.AGENT_ID);
        int dayCount = table.header().findColumn(ANNUAL_HEADER) < 0 ? 1 : DAYS_PER_YEAR;
        var sumRows = new SumRowDetector();
        for (CsvRow row : table.rows()) {
          location = file + ", " + row.describeLine();
          var kilowattHours = new BigDecimal(table.normalizeNumber(row, energyColumn, separator));
          if (sumRows.isSumRow(row, idColumn, kilowattHours.doubleValue())) {
            continue;
          }
          String agentId = CsvTable.parseId("agent_id", row.getCell(idColumn));
          long wattHours = toDailyWattHours(kilowattHours, dayCount);
          Checks.requireAgent(agentId, wattHours);
          if (agents.put(agentId, new Invitee(agentId, wattHours)) != null) {
            throw new IllegalArgumentException("agent_id '" + agentId + "' occurs twice");
          }
        }
      }
    } catch (RefusedException | IllegalArgumentException e) {
      throw new IllegalArgumentException(location + ": " + e.getMessage(), e);
    }
    if (agents.isEmpty()) {
      throw new IllegalArgumentException(file + " has no rows below its header");
    }
    checkNotSavedAsDecimals(file, agents.keySet());
    return List.copyOf(agents.values());
  }

  /** An id such as 1.0 is a formatted integer, unless another has a fraction, as 1.1 does. */
  private static void checkNotSavedAsDecimals(Path file, Set<String> agentIds) {
    List<String> decimalIds =
        agentIds.stream()
            .filter(id -> DecimalSeparator.isNumberInAnyNotation(id) && id.matches(".*[.,].*"))
            .toList();
    if (!decimalIds.isEmpty() && decimalIds.stream().allMatch(id -> id.matches(".*[.,]0+"))) {
      throw new IllegalArgumentException(
          "%s: agent_id '%s' was saved as a decimal number; save that column as text"
              .formatted(file, decimalIds.get(0)));
    }
  }

  static String readText(Path file) throws IOException {
    return InputText.decodeText(Files.readAllBytes(file));
  }

  /** Rounds to whole Wh. An excessive value saturates, and the registry then refuses it. */
  static long toDailyWattHours(BigDecimal kilowattHours, int dayCount) {
    return Math.round(kilowattHours.doubleValue() * 1000 / dayCount);
  }
}
