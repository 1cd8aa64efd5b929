package org.treeplan.cli.enroll;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.series.CsvDocument;
import org.treeplan.node.series.CsvRow;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputText;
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

  private record Table(CsvRow header, List<CsvRow> rows) {}

  private AgentCsv() {}

  /** Returns all rows, or throws an error that names the first invalid line. */
  static List<Invitee> readAgents(Path file, @Nullable DecimalSeparator decimal)
      throws IOException {
    Map<String, Invitee> agents = new LinkedHashMap<>();
    String location = file.toString();
    try {
      CsvDocument document =
          CsvDocument.parseMatching(readText(file), AgentCsv::isHeader)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "found no header row; expected UTF-8 CSV with " + EXPECTED_COLUMNS));
      for (Table table : splitTables(document)) {
        location = file.toString();
        int energyColumn = findEnergyColumn(table.header());
        table.rows().forEach(row -> row.checkCellCount(table.header().cells().size()));
        DecimalSeparator separator =
            decimal != null
                ? decimal
                : DecimalSeparator.inferFrom(
                    table.rows().stream().map(row -> row.getCell(energyColumn)).toList(),
                    document.delimiter());
        int idColumn = table.header().findColumn(ID_HEADER);
        int dayCount = table.header().findColumn(ANNUAL_HEADER) < 0 ? 1 : DAYS_PER_YEAR;
        var sumRows = new SumRowDetector();
        for (CsvRow row : table.rows()) {
          location = file + ", " + row.describeLine();
          String energy = row.getCell(energyColumn);
          if (energy.chars().noneMatch(Character::isDigit)) {
            throw new IllegalArgumentException(
                table.header().getCell(energyColumn) + " is '" + energy + "', expected a number");
          }
          var kilowattHours = new BigDecimal(separator.normalizeNumber(energy));
          if (sumRows.isSumRow(row, idColumn, kilowattHours.doubleValue())) {
            continue;
          }
          String agentId = parseAgentId(row.getCell(idColumn));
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
    return List.copyOf(agents.values());
  }

  static String readText(Path file) throws IOException {
    return InputText.decodeText(Files.readAllBytes(file));
  }

  /** Rounds to whole Wh. An excessive value saturates, and the registry then refuses it. */
  static long toDailyWattHours(BigDecimal kilowattHours, int dayCount) {
    return Math.round(kilowattHours.doubleValue() * 1000 / dayCount);
  }

  private static int findEnergyColumn(CsvRow header) {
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

  private static boolean isHeader(CsvRow row) {
    return row.hasContent() && row.cells().size() > 1 && row.findColumn(ID_HEADER) >= 0;
  }

  /** Returns one table per header, so that files can be concatenated. Skips title rows. */
  private static List<Table> splitTables(CsvDocument document) {
    var tables = new ArrayList<Table>();
    for (CsvRow row : document.rows()) {
      if (isHeader(row)) {
        tables.add(new Table(row, new ArrayList<>()));
      } else if (row.hasContent() && !tables.isEmpty()) {
        tables.get(tables.size() - 1).rows().add(row);
      }
    }
    return tables;
  }

  private static String parseAgentId(String cell) {
    if (cell.contains("\uFFFD")) {
      throw new IllegalArgumentException("agent_id is not valid UTF-8; save the file as CSV UTF-8");
    }
    if (ROUNDED_ID.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "agent_id '" + cell + "' was rounded by a spreadsheet; import that column as text");
    }
    if (cell.startsWith("#")) {
      throw new IllegalArgumentException(
          "agent_id '"
              + cell
              + "' may be a comment or a spreadsheet error; remove the row or the #");
    }
    // A leading apostrophe marks a number as text.
    return cell.matches("'\\d+") ? cell.substring(1) : CsvText.unescapeText(cell);
  }
}
