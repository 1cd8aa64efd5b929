package org.treeplan.node.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.createDay;
import static org.treeplan.node.plans.TestDays.joinItems;

import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each column, row and interval of a curve's file is applied, refused or named. */
class CurveSelectionTest {
  private static final String SEQUENCES =
      "MTU (CET/CEST),Area,Sequence,Day-ahead Price (EUR/MWh)\n"
          + joinItems(
              48,
              "\n",
              row ->
                  "12.01.2027 %02d:00 - 12.01.2027 %02d:00,DE-LU,Sequence %s,%s"
                      .formatted(row / 2, row / 2 + 1, row % 2 + 1, 50 * (row % 2 + 1) + row / 2));
  private static final String DIRECTIONS =
      "from,to,direction,limit (kW)\n10:00,14:00,export,100\n17:00,20:00,import,150";

  @ParameterizedTest
  @CsvSource({
    "2027-01-12,22:00+01:00,2027-01-13T02:00+01:00,88,104",
    "2027-01-12,22:00+01:00,2027-01-13T00:05+01:00,88,97",
    "2027-03-27,22:00+01:00,2027-03-28T04:00+02:00,88,108",
    "2027-01-12,22:00+01:00,2027-01-19T00:00+01:00,88,192"
  })
  void appliesADatedLimitPastMidnight(String date, String from, String to, int first, int end) {
    String text = "from,to,limit (kW)\n%sT%s,%s,150".formatted(date, from, to);
    double[] watts = parseLimit(text, Resampling.MINIMUM, Map.of()).alignToHorizon(createDay(date));

    assertThat(IntStream.range(0, watts.length).filter(slot -> watts[slot] == 150_000))
        .containsExactlyElementsOf(IntStream.range(first, end).boxed().toList());
  }

  @Test
  void limitsTheHourOfTheLookaheadThatTheDaySkips() {
    double[] watts =
        parseLimit("from,to,limit_kw\n02:00,03:00,150\n", Resampling.MINIMUM, Map.of())
            .alignToHorizon(createDay("2027-03-28"));

    assertThat(IntStream.range(0, watts.length).filter(slot -> watts[slot] == 150_000))
        .containsExactly(100, 101, 102, 103);
  }

  @Test
  void repeatsDatedPricesOnlyAfterTheirLastRow() {
    String text =
        "time,price\n"
            + joinItems(
                30,
                "\n",
                hour ->
                    WINTER.getStart().plusSeconds(3600L * hour) + "," + (hour < 27 ? hour : "n/e"));
    double[] prices = parsePrices(text, CurveSelection.ALL).alignToHorizon(WINTER);

    assertThat(IntStream.of(23, 24, 26, 27, 47).mapToDouble(hour -> prices[4 * hour]))
        .containsExactly(23.0, 24.0, 26.0, 3.0, 23.0);
  }

  @ParameterizedTest
  @CsvSource({"MINIMUM,150000", "MAXIMUM,200000"})
  void takesTheStrictestOfOverlappingLimits(Resampling side, double expectedWatts) {
    String text = "from,to,limit (kW),reason\n16:00,22:00,200,a\n19:00,21:00,150,b";
    double[] watts = parseLimit(text, side, Map.of()).alignToHorizon(WINTER);

    assertThat(IntStream.of(64, 76, 84).mapToDouble(slot -> watts[slot]))
        .containsExactly(200_000.0, expectedWatts, 200_000.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          export limit (kW)                   | 150     | MAXIMUM | -150000
          Einspeisegrenze [kW]                | -150    | MAXIMUM | -150000
          15 min export limit (kW)            | 150     | MAXIMUM | -150000
          min export (kW)                     | 150     | MINIMUM | -150000
          minimum import (kW)                 | 150     | MAXIMUM | 150000
          limit (kW)                          | 150     | MAXIMUM | 150000
          import/export limit (kW)            | 150     | MAXIMUM | -150000
          import/export limit (kW)            | 150     | MINIMUM | 150000
          import_limit_kw,export_limit_kw     | 200,150 | MAXIMUM | -150000
          import_limit_kw,export_limit_kw     | 200,150 | MINIMUM | 200000
          """)
  void readsTheSignOfALimitFromItsHeader(
      String header, String cells, Resampling side, double expectedWatts) {
    String text = "from,to," + header + "\n00:00,24:00," + cells;
    assertThat(parseLimit(text, side, Map.of()).alignToDay(WINTER)).containsOnly(expectedWatts);
  }

  @ParameterizedTest
  @CsvSource({
    "export limit (kW),150,MINIMUM,is a lower limit",
    "import limit (kW),150,MAXIMUM,is an upper limit",
    "export limit (kW),-150,MAXIMUM,has positive and negative values"
  })
  void refusesALimitThatContradictsItsHeader(
      String header, String cell, Resampling side, String cause) {
    String text = "from,to," + header + "\n10:00,12:00,1\n12:00,14:00," + cell;
    assertThatThrownBy(() -> parseLimit(text, side, Map.of()))
        .hasMessageContainingAll(header, cause);
  }

  @Test
  void requiresAFilterForLabelledLimits() {
    assertThatThrownBy(() -> parseLimit(DIRECTIONS, Resampling.MINIMUM, Map.of()))
        .hasMessageContaining("\"direction=export\"");
    double[] watts =
        parseLimit(DIRECTIONS, Resampling.MAXIMUM, Map.of("direction", "export"))
            .alignToDay(WINTER);
    assertThat(IntStream.of(40, 68).mapToDouble(slot -> watts[slot]))
        .containsExactly(-100_000.0, Double.NEGATIVE_INFINITY);
  }

  @Test
  void filtersPricesByTheColumnThatTheRefusalNames() {
    assertThatThrownBy(() -> parsePrices(SEQUENCES, CurveSelection.ALL).alignToDay(WINTER))
        .hasMessageContainingAll("duplicate timestamp", "\"Sequence=Sequence 1\"");
    Curve curve = parsePrices(SEQUENCES, selectRows(Map.of("sequence", "Sequence 1")));
    assertThat(curve.alignToHorizon(WINTER)).hasSize(96).startsWith(50).endsWith(73);
    assertThat(curve.describeUnreadColumns()).contains("ignored the columns \"Area\"");
  }

  @ParameterizedTest
  @CsvSource({"Sequence,3,\"Sequence 2\"", "Zone,NL,\"Area\""})
  void refusesAFilterThatMatchesNothing(String column, String value, String alternative) {
    assertThatThrownBy(() -> parsePrices(SEQUENCES, selectRows(Map.of(column, value))))
        .hasMessageContainingAll(column, alternative);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(p/kWh)", "(öre/kWh)", "[Rp./kWh]", "(kr / MWh)", "per kWh", "(P/K Wh)"})
  void readsPricesInAnyCurrency(String unit) {
    String text =
        "From,To,Import %s,Export %s,Import CO2 (g/kWh)\n00:00,12:00,12,4,90\n12:00,24:00,35.5,5,80"
            .formatted(unit, unit);
    assertThat(
            parsePrices(text, new CurveSelection(Optional.of("Import"), Map.of()))
                .alignToDay(WINTER))
        .startsWith(12)
        .endsWith(35.5);
  }

  @Test
  void readsARowOfCurrencies() {
    String text = "from,to,price\n,,€\n00:00,24:00,12";
    assertThat(parsePrices(text, CurveSelection.ALL).alignToDay(WINTER)).containsOnly(12);
  }

  @Test
  void namesAnIntervalWithoutALimit() {
    String text = "from,to,limit (kW)\n16:00,22:00,\n19:00,21:00,150";
    assertThat(parseLimit(text, Resampling.MINIMUM, Map.of()).describeBlankLimits())
        .contains("a blank sets no limit in \"line 2\"");
  }

  private static CurveSelection selectRows(Map<String, String> rowValues) {
    return new CurveSelection(Optional.empty(), rowValues);
  }

  private static Curve parsePrices(String text, CurveSelection selection) {
    return Curve.parsePrices(text, Notation.UNSPECIFIED, selection);
  }

  private static Curve parseLimit(String text, Resampling side, Map<String, String> rowValues) {
    return Curve.parseWatts(
        text,
        Notation.UNSPECIFIED,
        selectRows(rowValues),
        Optional.empty(),
        Optional.empty(),
        side);
  }
}
