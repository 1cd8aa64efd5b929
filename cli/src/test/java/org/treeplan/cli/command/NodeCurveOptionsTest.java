package org.treeplan.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.ledgerapi.NodeInputsBody;
import org.treeplan.node.series.SeriesUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The files of {@code inputs set --node t1} on a day of 92 slots. A slash is a line break. */
class NodeCurveOptionsTest {
  private static final DeliveryDay DAY =
      new DeliveryDay(LocalDate.of(2029, 3, 25), ZoneId.of("Europe/Amsterdam"), 900);

  @Command
  static final class Options {
    @Mixin CurveOptions curves = new CurveOptions();
    @Mixin NodeCurveOptions nodes = new NodeCurveOptions();
  }

  @TempDir Path directory;
  private Optional<SeriesUnit> unit = Optional.empty();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --other-load  | from,to,load (kW)/08:00,16:00,30                          | --other-load-zero-gaps
          --other-load  | node,from,to,load (kW)/t2,00:00,24:00,30                  | node={node}
          --upper-limit | Node ID,from,to,limit (kW)/t2,17:00,20:00,90              | Node ID={node}
          --other-load  | from,to,t2 (kW)/00:00,24:00,30                            | names the node "t2"
          --upper-limit | from,to,limit_T77_kW/17:00,20:00,90                       | names the node "T77"
          --upper-limit | from,to,main street limit (kW)/17:00,20:00,90             | --*-column
          --upper-limit | Limits of t2/from,to,limit (kW)/17:00,20:00,90            | --ignore-title
          --upper-limit | Station,from,to,limit (kW)/t2,17:00,20:00,90              | Station={node}
          --other-load  | site,from,to,load (kW)/a,00:00,12:00,30/b,12:00,24:00,20  | --all-rows
          --other-load  | from,to,wind park (kW)/00:00,24:00,30                     | may not be a load
          --other-load  | from,to,cumulative energy (kWh)/00:00,24:00,30            | cumulative register
          --other-load  | from,to,kWh/00:00,08:00,900/08:00,16:00,950/16:00,24:00,990 | cumulative meter readings
          --other-load  | from,to,direction,kW/00:00,24:00,export,30                | may hold production
          """)
  void refusesAnAmbiguousFile(String option, String csv, String expectedRemedy) {
    assertThatThrownBy(() -> readNode(option, csv)).hasMessageContaining(expectedRemedy);
  }

  @ParameterizedTest
  @CsvSource({
    "'08:00,16:00', 28, 32",
    "'22:00,06:00', 0, 28",
    "'2029-03-25 08:00,2029-03-25 16:00', 28, 32",
    "'2029-03-25 22:00,2029-03-26 06:00', 84, 8"
  })
  void readsOmittedPeriodsAsZeroOnRequest(String period, int firstSlot, int slotCount)
      throws IOException {
    long[] watts =
        readNode("--other-load", "from,to,load (kW)/" + period + ",30", "--other-load-zero-gaps")
            .otherLoadWatts();

    assertThat(Arrays.stream(watts).takeWhile(value -> value == 0)).hasSize(firstSlot);
    assertThat(Arrays.stream(watts, 0, DAY.getSlotCount()).sum()).isEqualTo(30_000L * slotCount);
  }

  @Test
  void readsTheRowsOfTheNode() throws IOException {
    String csv = "node,from,to,load (kW)/t1,00:00,24:00,30";

    assertThat(readNode("--other-load", csv).otherLoadWatts()).containsOnly(30_000);
    assertThat(
            readNode("--other-load", csv + "/t2,00:00,24:00,90", "--other-load-rows=node={node}")
                .otherLoadWatts())
        .containsOnly(30_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          from,to,school (kW)/00:00,24:00,30                           | --other-load-column=school
          from,to,kW/00:00,24:00,30                                    | --all-rows
          Main Street/from,to,t1 (kW)/00:00,24:00,30                   | --all-rows
          feeder,site,from,to,kW/Main Street,t1,00:00,24:00,30         | --all-rows
          from,to,t1 (kW),t2 (kW)/00:00,24:00,90,30                    | --other-load-column=t2
          site,from,to,kW/t1,00:00,24:00,90/t2,00:00,24:00,30          | --other-load-rows=site=t2
          Load of t2/from,to,kW/00:00,24:00,30                         | --ignore-title
          """)
  void readsAFileThatNamesTheNodeOrIsSelectedExplicitly(String csv, String argument)
      throws IOException {
    assertThat(readNode("--other-load", csv, argument).otherLoadWatts()).containsOnly(30_000);
  }

  @Test
  void refusesAColumnWhoseNodeIdOnlyStartsWithTheSelectedOne() {
    assertThatThrownBy(
            () ->
                readNode(
                    "--other-load",
                    "from,to,t10 (kW),t2 (kW)/00:00,24:00,30,40",
                    "--other-load-column={node}"))
        .hasMessageContaining("names the node \"t10\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Imax", "stroom", "fuse rating", "intensité max", "Grenzstrom", "A"})
  void refusesALimitWhoseHeaderMayNotBeAPower(String header) throws IOException {
    String csv = "from,to," + header + "/17:00,20:00,90";
    unit = Optional.of(SeriesUnit.parse("kW"));

    assertThatThrownBy(() -> readNode("--upper-limit", csv)).hasMessageContaining(header);
    assertThat(readNode("--upper-limit", csv.replace(header, "t1 max power")).upperLimitWatts())
        .contains(90_000);
  }

  @Test
  void aLoadThatPassesMidnightEndsWithItsRows() throws IOException {
    String csv = "from,to,load (kW)/2029-03-25 00:00,2029-03-26 01:00,30";

    assertThat(readNode("--other-load", csv).otherLoadWatts()).hasSize(92 + 4);
  }

  private NodeInputsBody.Node readNode(String option, String csv, String... otherArguments)
      throws IOException {
    Path file = Files.writeString(directory.resolve("input.csv"), csv.replace('/', '\n'));
    var options = new Options();
    new CommandLine(options)
        .parseArgs(
            Stream.concat(Stream.of("--node=t1", option + "=" + file), Stream.of(otherArguments))
                .toArray(String[]::new));
    return options
        .nodes
        .readNodes(
            options.curves,
            null,
            unit,
            new CurveAligner.ForDay(DAY),
            List.of("Main Street", "t1", "t2"))
        .orElseThrow()
        .nodes()
        .get(0);
  }
}
