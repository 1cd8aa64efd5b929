package org.treeplan.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.node.ledgerapi.GridBody;
import org.treeplan.node.series.DecimalSeparator;

class GridFilesTest {
  private static final String GRID_HEADER = "node_id,parent_id,import_limit_kw,export_limit_kw\n";
  private static final String HOMES_HEADER = "agent_id,node_id\n";

  @TempDir Path directory;
  private final StringWriter errorOutput = new StringWriter();

  @Test
  void readsASpreadsheetExport() throws IOException {
    writeFiles(
        "\uFEFFNet 2027;;;\r\n\r\nParent ID;Node ID;Export limit (kW);Import limit (kW)\r\ns;f;0;1.250,5\r\n;s;2000;3000\r\n;Totaal;2000;4250,5\r\n;;;\r\n",
        "node_id\tagent_id\tstreet\nf\t'007\tA\ns\t=\"871234567890123456\"\tB\n");

    assertThat(readGrid(null).nodes())
        .containsExactly(
            new GridBody.Node("f", "s", 1_250_500, 0, List.of("007")),
            new GridBody.Node("s", null, 3_000_000, 2_000_000, List.of("871234567890123456")));
    assertThat(errorOutput.toString().strip())
        .endsWith("homes.csv: ignored the columns \"street\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"from,to|19:00,21:00", "window|19:00-21:00", "season|winter"})
  void refusesLimitsForAPeriod(String headers, String cells) throws IOException {
    writeFiles(
        GRID_HEADER.strip() + "," + headers + "\nfeeder_1,,90,100," + cells,
        HOMES_HEADER + "0,feeder_1");

    assertThatThrownBy(() -> readGrid(null))
        .hasMessageContaining(
            "the columns \"" + headers.replace(",", "\", \"") + "\" state a period");
  }

  @Test
  void requiresTheSeparatorOfAmbiguousLimits() throws IOException {
    writeFiles(GRID_HEADER.replace(',', ';') + "f;;1.250;0\n", HOMES_HEADER + "0,f");

    assertThatThrownBy(() -> readGrid(null)).hasMessageContaining("--decimal");
    assertThat(readGrid(DecimalSeparator.COMMA).nodes().get(0).importLimitWatts())
        .isEqualTo(1_250_000);
  }

  /** A million homes need 30 MB. */
  @Test
  void readsAFileThatIsLargerThanACurveMayBe() throws IOException {
    String street = "x".repeat(1 << 14);
    writeFiles(
        GRID_HEADER + "f,,1,1",
        IntStream.range(0, 1100)
            .mapToObj(home -> home + ",f," + street)
            .collect(Collectors.joining("\n", "agent_id,node_id,street\n", "")));

    assertThat(readGrid(null).nodes().get(0).agentIds()).hasSize(1100);
  }

  @Test
  void refusesLimitsInAnotherUnit() throws IOException {
    writeFiles(GRID_HEADER.replace("kw", "mw") + "f,,1,1", HOMES_HEADER + "0,f");

    assertThatThrownBy(() -> readGrid(null))
        .hasMessageContainingAll("import_limit_mw", "import_limit_kw");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          f,,1,1 f,,2,2 | 0,f         | grid.csv: line 3: node_id 'f' occurs twice
          ,,1,1         | 0,f         | grid.csv: line 2: node_id is ''
          f,,1          | 0,f         | line 2: export_limit_kw is '', expected a number
          f,,1,-1       | 0,f         | line 2: export_limit_kw is '-1', expected 0 to
          f,,1e300,1    | 0,f         | line 2: import_limit_kw is '1e300'
          f,,1,5,2,5    | 0,f         | line 2: found 6 cells
          f,,1,1        | 0,g         | homes.csv: line 2: node_id 'g' is not in grid.csv
          f,,1,1        | 0,f 0,f     | homes.csv: line 3: agent_id '0' occurs twice
          f,,1,1        | 8.71E+17,f  | rounded by a spreadsheet
          f,,1,1        | ""          | homes.csv: found no rows
          """)
  void namesTheInvalidLine(String nodes, String homes, String expected) throws IOException {
    writeFiles(GRID_HEADER + nodes.replace(' ', '\n'), HOMES_HEADER + homes.replace(' ', '\n'));

    assertThatThrownBy(() -> readGrid(null)).hasMessageContaining(expected);
  }

  @Test
  void findsANodeWhoseAccentIsDecomposedInOneFile() throws IOException {
    writeFiles(GRID_HEADER + "Süd,,1,1", HOMES_HEADER + "0,Su\u0308d");

    assertThat(readGrid(null).nodes().get(0).agentIds()).containsExactly("0");
  }

  private GridBody readGrid(DecimalSeparator decimal) throws IOException {
    return GridFiles.readGrid(directory, decimal, new PrintWriter(errorOutput));
  }

  private void writeFiles(String grid, String homes) throws IOException {
    Files.writeString(directory.resolve("grid.csv"), grid);
    Files.writeString(directory.resolve("homes.csv"), homes);
  }
}
