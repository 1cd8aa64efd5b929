package org.treeplan.node.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.treeplan.node.plans.TestDays.AUTUMN;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.createDay;
import static org.treeplan.node.plans.TestDays.joinItems;
import static org.treeplan.node.series.CurveTest.parseLimit;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A curve's file is read like its clean form, or refused with the cause and the remedy. */
class AmbiguousCurveTest {
  private static final Resampling UPPER = Resampling.MINIMUM;
  private static final Resampling LOWER = Resampling.MAXIMUM;
  private static final Notation LOCAL =
      new Notation(Optional.of(WINTER.timeZone()), Optional.empty());

  static Stream<Arguments> listLimitsWithCleanRows() {
    return Stream.of(
        arguments(UPPER, "from,to,min (kW),max (kW)\n17:00,20:00,20,", "17:00,20:00,"),
        arguments(UPPER, "from,to,min (kW),max (kW)\n17:00,20:00,,150", "17:00,20:00,150"),
        arguments(LOWER, "from,to,min (kW),max (kW)\n17:00,20:00,,150", "17:00,20:00,"),
        arguments(
            UPPER, "from,to,lower bound (kW),upper bound (kW)\n17:00,20:00,50,", "17:00,20:00,"),
        arguments(UPPER, "START_AT_UTC,END_AT_UTC,LIMIT_KW\n16:00,19:00,150", "17:00,20:00,150"),
        arguments(
            UPPER,
            "date (UTC),from (local),to (local),kW\n2027-01-12,17:00,20:00,150",
            "17:00,20:00,150"),
        arguments(UPPER, "from,to,actual (kW),limit (kW)\n17:00,20:00,,150", "17:00,20:00,150"),
        arguments(UPPER, "from (UTC +1),to (UTC +1),kW\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(UPPER, "from (UTC+0530),to,kW\n17:00,20:00,150", "12:30,15:30,150"),
        arguments(UPPER, "from,to (UTC),kW\n17:00,20:00,150", "18:00,21:00,150"),
        arguments(UPPER, "from (Dutch time),to,kW\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(UPPER, "from (Europe/Helsinki),to,kW\n17:00,20:00,150", "16:00,19:00,150"),
        arguments(UPPER, "FEEDER WEST\nSTART,END,KW\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(UPPER, "date (UTC),from,to,kW\n2027-01-12,17:00,20:00,150", "18:00,21:00,150"),
        arguments(UPPER, "window,kW\n2027-01-12 17:00 - 20:00 UTC,150", "18:00,21:00,150"),
        arguments(
            UPPER,
            "from (UTC),to,kW\n15:00,18:00,150\n23:00,24:00,9",
            "16:00,19:00,150\n00:00,01:00,9"),
        arguments(UPPER, "from,to,kW\n00:00+03:00,03:00+03:00,9", "22:00,01:00,9"),
        arguments(UPPER, "hour,limit\n-,MW\n" + formatIndexedRows(24, "5"), "00:00,24:00,5000"),
        arguments(UPPER, "# Exported: 2021-08-25\nfrom,to,kW\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(UPPER, "VAN,TOT,KW\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(UPPER, "Zeitfenster NT\nvon,bis,kW\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(
            UPPER,
            "ToU time,kW\n" + joinItems(24, "\n", hour -> hour + (hour == 17 ? ":00,150" : ":00,")),
            "17:00,18:00,150"),
        arguments(LOWER, "from,to,feeder limit (kW)\n17:00,20:00,150", "17:00,20:00,150"),
        arguments(UPPER, "from,to,name,value\n17:00,20:00,,150", "17:00,20:00,150"),
        arguments(UPPER, "from,to,kW,limit reason\n17:00,20:00,150,", "17:00,20:00,150"),
        arguments(
            UPPER,
            "status,from,to,kW\nactive,17:00,20:00,9\ninactive,20:00,22:00,",
            "17:00,20:00,9"),
        arguments(UPPER, "window,kW\n11:00-1:00 PM,150", "11:00,13:00,150"),
        arguments(UPPER, "from,to,CapacityMW\n17:00,20:00,15", "17:00,20:00,15000"),
        arguments(
            LOWER, "hour,export limit\n,kW\n" + formatIndexedRows(24, "150"), "00:00,24:00,-150"),
        arguments(LOWER, "export limit\nkW\n" + "150\n".repeat(24), "00:00,24:00,-150"),
        arguments(LOWER, "from,to,generation limit\n11:00,15:00,-150", "11:00,15:00,-150"),
        arguments(UPPER, "hour,limit,unit\n" + formatIndexedRows(24, "5,MW"), "00:00,24:00,5000"));
  }

  @ParameterizedTest
  @MethodSource("listLimitsWithCleanRows")
  void readsALimitLikeItsCleanForm(Resampling side, String text, String cleanRows) {
    assertThat(parseLimit(text, Notation.UNSPECIFIED, side).alignToDay(WINTER))
        .containsExactly(parseLimit("from,to,limit\n" + cleanRows, LOCAL, side).alignToDay(WINTER));
  }

  static Stream<Arguments> listAmbiguousLimits() {
    return Stream.of(
        arguments(
            UPPER,
            "van,tot,limiet onderstation (kW),limiet kabel (kW)\n17:00,20:00,150,",
            "--*-column"),
        arguments(UPPER, "from,to,limit (kW),forecast (kW)\n17:00,20:00,,90", "--*-column"),
        arguments(
            UPPER,
            "period,from,to,kW\nwinter,17:00,20:00,1\nsummer,11:00,14:00,2",
            "period=winter"),
        arguments(
            UPPER,
            "from,to,kW,status\n17:00,20:00,1,active\n11:00,14:00,2,cancelled",
            "status=active"),
        arguments(
            UPPER, "hour,limit\n" + formatIndexedRows(48, "9"), "counts 48 rows, expected 24"),
        arguments(
            UPPER, "slot,limit\n" + formatIndexedRows(144, "9"), "counts 144 rows, expected 96"),
        arguments(UPPER, "from (EET/EEST),to,kW\n17:00,20:00,150", "--curve-time-zone"),
        arguments(UPPER, "from (GMT/BST),to,kW\n17:00,20:00,150", "--curve-time-zone"),
        arguments(UPPER, "Times in EST\nfrom,to,kW\n17:00,20:00,150", "--curve-time-zone"),
        arguments(UPPER, "from,to,kW,tz\n17:00,20:00,150,Europe/London", "--curve-time-zone"),
        arguments(UPPER, "from,to,min (kW)\n17:00,20:00,20", "is a lower limit"),
        arguments(
            LOWER,
            "Export limits of feeder 7\nfrom,to,kW\n11:00,15:00,150",
            "export limit or lower limit"),
        arguments(LOWER, "Meter export\nkW\n" + "150\n".repeat(24), "export limit or lower limit"),
        arguments(UPPER, "window,kW\n5:00-8:00 PM,150", "AM or PM"),
        arguments(UPPER, "from,to,kW\n5:00 PM,8:00,150", "AM or PM"),
        arguments(
            LOWER, "from,to,generation limit (kW)\n11:00,15:00,150", "export limit or lower limit"),
        arguments(LOWER, "from,to,PV cap (kW)\n11:00,15:00,150", "export limit or lower limit"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousLimits")
  void refusesAnAmbiguousLimit(Resampling side, String text, String remedy) {
    assertThatThrownBy(
            () -> parseLimit(text, Notation.UNSPECIFIED, side).alignToDay(createDay("2027-07-14")))
        .hasMessageContaining(remedy);
  }

  @Test
  void refusesNumericRowLabels() {
    String text = "status,from,to,limit (kW)\n1,17:00,20:00,150\n0,11:00,14:00,90";
    assertThatThrownBy(() -> parseLimit(text, LOCAL, UPPER).alignToDay(WINTER));
  }

  @ParameterizedTest
  @CsvSource({
    "status,0,1",
    "active,1,0",
    "month,1,7",
    "node,17,18",
    "period,4,2",
    "period,winter peak,summer peak",
    "period,morning peak,evening peak",
    "period,NT,HT",
    "nr,A1,A2",
    "id,0,1",
    "forecast,90,80",
    "quality,measured,estimated",
    "status,cancelled,cancelled"
  })
  void refusesPeriodsThatMayNotAllApply(String header, String first, String second) {
    assertThatThrownBy(() -> parseLabelledLimit(header, first, second, LOCAL))
        .hasMessageContainingAll(header, first);
    var allRows =
        new Notation(
            LOCAL.timeZone(), Optional.empty(), Optional.empty(), Optional.empty(), false, true);
    assertThat(parseLabelledLimit(header, first, second, allRows).alignToDay(WINTER))
        .contains(100, 150);
  }

  @ParameterizedTest
  @CsvSource({"period,1,2", "forecast (kW),90,80", "status,active,Active", "notes,a,b"})
  void appliesPeriodsWithDescriptiveLabels(String header, String first, String second) {
    assertThat(parseLabelledLimit(header, first, second, LOCAL).alignToDay(WINTER))
        .contains(100, 150);
  }

  @Test
  void refusesACancelledStep() {
    String text =
        "time,kW,status\n"
            + joinItems(24, "\n", hour -> hour + ":00,150," + (hour == 17 ? "cancelled" : "ok"));
    assertThatThrownBy(() -> parseLimit(text, LOCAL, UPPER))
        .hasMessageContainingAll("cancelled", "status=ok");
  }

  @Test
  void refusesTwoDaysOfDeliveryHours() {
    String text = "Delivery hour,price\n" + formatIndexedRows(48, "9");
    var selection = new CurveSelection(Optional.of("price"), Map.of());
    assertThatThrownBy(() -> Curve.parsePrices(text, LOCAL, selection).alignToDay(WINTER))
        .hasMessageContaining("counts 48 rows, expected 24");
    assertThat(
            Curve.parsePrices(text.replace("Delivery", "Half"), LOCAL, selection)
                .alignToDay(WINTER))
        .containsOnly(9);
  }

  @Test
  void keepsABlankPriceColumn() {
    String text = "time,price (EUR/MWh),sequence\n" + joinItems(24, "\n", hour -> hour + ":00,,1");
    assertThatThrownBy(() -> Curve.parsePrices(text, LOCAL, CurveSelection.ALL))
        .hasMessageContaining("--*-column");
  }

  @Test
  void selectsTheColumnWhoseWholeHeaderIsGiven() {
    String text = "start,end,before_watts,watts\n00:00,24:00,7,5";
    var selection = new CurveSelection(Optional.of("watts"), Map.of());
    assertThat(
            Curve.parseWatts(
                    text, LOCAL, selection, Optional.empty(), Optional.empty(), Resampling.MEAN)
                .alignToDay(WINTER))
        .containsOnly(5);
  }

  @Test
  void joinsOnlyASingleColumnAtADecimalComma() {
    var comma = new Notation(Optional.empty(), Optional.of(DecimalSeparator.COMMA));
    for (String text :
        List.of(
            "slot,watts\n" + formatIndexedRows(96, "1500"), "Target, kW\n" + "1,5\n".repeat(96))) {
      assertThat(parseLimit(text, comma, Resampling.MEAN).alignToDay(WINTER)).containsOnly(1500);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"EndDateTime", "ENDDATETIME", "UTCEnd", "ToTimestamp"})
  void readsAnEndInACompoundHeader(String header) {
    String text =
        header
            + ",W\n"
            + joinItems(48, "\n", hour -> WINTER.getStart().plusSeconds(3600L * hour) + "," + hour);
    assertThat(parseLimit(text, LOCAL, Resampling.MEAN).alignToDay(WINTER))
        .startsWith(1)
        .endsWith(24);
  }

  @Test
  void refusesAMidnightThatMayEndItsDate() {
    String rows =
        joinItems(48, "\n", row -> "2027-01-%s,%s:00,1".formatted(11 + row / 24, row % 24 + 1));
    assertThatThrownBy(() -> parseLimit("date,time,kW\n" + rows, LOCAL, UPPER).alignToDay(WINTER))
        .hasMessageContaining("name the column end");
    assertThatThrownBy(
            () ->
                parseLimit("date,end,kW\n" + rows.replace("24:", "0:"), LOCAL, UPPER)
                    .alignToDay(createDay("2027-01-11")))
        .hasMessageContaining("write 24:00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-01,2027-03-31,16:00,19:00",
        "2027-01-01,2027-03-31,22:00,06:00",
        "2027-01-12,2027-01-13,16:00,19:00",
        "2027-01-01,2027-03-31,00:00,06:00",
        "2027-01-01,2027-03-31,18:00,24:00"
      })
  void refusesAWindowThatMayRecurBetweenTwoDates(String cells) {
    assertThatThrownBy(() -> parseContract(cells)).hasMessageContaining("one window on each day");
  }

  @ParameterizedTest
  @CsvSource({
    "'2027-01-01,2027-03-31,00:00,24:00', 96",
    "'2027-01-01,2027-03-31,00:00,23:59', 96",
    "'2027-01-11,2027-01-12,22:00,06:00', 24",
    "'2027-01-12,2027-01-12,16:00,19:00', 12"
  })
  void readsWholeDaysAndOneWindowBetweenTwoDates(String cells, int expectedSlotCount) {
    assertThat(Arrays.stream(parseContract(cells)).filter(watts -> watts == 120_000))
        .hasSize(expectedSlotCount);
  }

  private static double[] parseContract(String cells) {
    return parseLimit("valid from,valid until,from,to,limit (kW)\n" + cells + ",120", LOCAL, UPPER)
        .alignToDay(WINTER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reduction (kW)",
        "requested reduction (MW)",
        "curtailment (kW)",
        "headroom (kW)",
        "reductions (kW)",
        "curtailed (kW)",
        "shed (kW)",
        "flexibility (kW)",
        "Reduzierung [kW]"
      })
  void refusesALimitThatIsRelativeToTheLoad(String header) {
    Curve curve = parseLimit("from,to," + header + "\n17:00,20:00,150", LOCAL, UPPER);
    assertThatThrownBy(() -> curve.requirePowerLimit("")).hasMessageContaining("--reduce");
  }

  @Test
  void refusesAPeriodOfADayOrAMonth() {
    Curve curve = parseLimit("from,to,kW\n03/03/2027 17:00,03/04/2027 17:00,150", LOCAL, UPPER);
    assertThatThrownBy(() -> curve.alignToDay(createDay("2027-03-04")))
        .hasMessageContaining("--date-order");
  }

  @Test
  void refusesARepeatedHourInDescendingRows() {
    String text =
        "date,from,to,kW\n@,03:00,04:00,4\n@,02:00,03:00,3\n@,02:00,03:00,2\n@,01:00,02:00,1"
            .replace("@", AUTUMN.date().toString());
    assertThatThrownBy(() -> parseLimit(text, LOCAL, UPPER).alignToDay(AUTUMN))
        .hasMessageContaining("sort the rows");
  }

  private static Curve parseLabelledLimit(
      String header, String first, String second, Notation notation) {
    String text =
        "%s,from,to,limit (W)\n%s,07:00,09:00,100\n%s,17:00,20:00,150"
            .formatted(header, first, second);
    var selection = new CurveSelection(Optional.of("limit"), Map.of());
    return Curve.parseWatts(text, notation, selection, Optional.empty(), Optional.empty(), UPPER);
  }

  private static String formatIndexedRows(int rowCount, String cells) {
    return joinItems(rowCount, "\n", index -> index + "," + cells);
  }
}
