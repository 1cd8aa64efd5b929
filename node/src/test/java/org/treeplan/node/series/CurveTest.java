package org.treeplan.node.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.treeplan.node.plans.TestDays.AUTUMN;
import static org.treeplan.node.plans.TestDays.SPRING;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.createDay;
import static org.treeplan.node.plans.TestDays.formatRows;
import static org.treeplan.node.plans.TestDays.joinItems;

import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.runtime.RefusedException;

class CurveTest {
  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;
  private static final double[] PRICES =
      IntStream.range(0, 96)
          .mapToDouble(slot -> slot / 4 == 13 ? -12.5 : slot / 4 == 18 ? 140.25 : 80.1)
          .toArray();
  private static final String COLUMN = joinItems(96, "", slot -> PRICES[slot] + "\n");
  private static final String HOURLY = joinItems(24, "", hour -> PRICES[4 * hour] + "\n");
  private static final String TIMED = formatRows(WINTER, "HH:mm,", slot -> PRICES[slot] + "");
  private static final String DATED =
      formatRows(WINTER, "dd.MM.yyyy HH:mm,", slot -> PRICES[slot] + "");
  private static final String LIMITS = "\n".repeat(68) + "150\n".repeat(12) + "\n".repeat(16);

  static Stream<String> listEquivalentPrices() {
    return Stream.of(
        COLUMN,
        COLUMN + "\n\n",
        COLUMN.strip().replace('\n', ','),
        COLUMN.replace('\n', ';').replace('.', ','),
        COLUMN.replace('.', ','),
        COLUMN.replace("\n", ",\n"),
        "Day-ahead prices\n\nprice\n" + COLUMN.replaceAll(".+", "\"$0\""),
        HOURLY,
        HOURLY + "\n\n",
        "hour,price\n" + joinItems(24, "\n", hour -> (hour + 1) + "," + PRICES[4 * hour]),
        joinItems(96, "\n", slot -> slot + "," + PRICES[slot]),
        joinItems(144, "\n", step -> PRICES[step / 6 * 4]),
        TIMED,
        "time,price,load (kW)\n" + TIMED.replace("\n", ",7\n"),
        "Prices\nExported,2027-01-11 13:05\n\ndatum,prijs\n" + DATED,
        "HourUTC;SpotPriceEUR\n"
            + joinItems(
                    24,
                    "\n",
                    hour -> WINTER.getStart().plusSeconds(3600L * hour) + ";" + PRICES[4 * hour])
                .replace("Z", ""),
        "end,price\n" + joinItems(24, "\n", hour -> (hour + 1) + ":00," + PRICES[4 * hour]),
        joinItems(
            24, "\n", hour -> "%02d:00-%02d:00,%s".formatted(hour, hour + 1, PRICES[4 * hour])));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentPrices")
  void readsPricesInEachLayout(String text) {
    assertThat(parsePrices(text).alignToDay(WINTER)).containsExactly(PRICES, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "Datum von;Datum bis;Niederlande [€/MWh]!dd.MM.yyyy HH:mm!%s;%s;%s,00",
        "MTU (CET/CEST),Area,Day-ahead Price (EUR/MWh),Intraday Price (EUR/MWh)!dd/MM/yyyy HH:mm:ss!\"%s - %s\",\"BZN|NL\",\"%s\",\"\"",
        "from,to,price!yyyy-MM-dd'T'HH:mmxxx!%s,%s,%s",
        "van;tot;prijs!HH:mm!%s;%s;%s"
      })
  void readsMarketExportsOnDstDays(String header, String timePattern, String rowFormat) {
    var formatter = DateTimeFormatter.ofPattern(timePattern);
    for (DeliveryDay day : List.of(WINTER, SPRING, AUTUMN)) {
      for (boolean endKeepsOffset : List.of(true, false)) {
        var text = new StringBuilder(header);
        for (int slot = 0; slot < day.getSlotCount(); slot++) {
          ZonedDateTime start = day.getStart().atZone(day.timeZone()).plusMinutes(15L * slot);
          ZonedDateTime end =
              (endKeepsOffset ? start.withFixedOffsetZone() : start).plusMinutes(15);
          text.append('\n')
              .append(rowFormat.formatted(formatter.format(start), formatter.format(end), slot));
        }
        assertThat(parsePrices(text.toString()).alignToDay(day))
            .containsExactly(IntStream.range(0, day.getSlotCount()).asDoubleStream().toArray());
      }
    }
  }

  static Stream<String> listEquivalentLimits() {
    return Stream.of(
        LIMITS,
        "limit (kW)\n" + LIMITS,
        LIMITS.substring(0, LIMITS.length() - 1).replace('\n', ','),
        "\n".repeat(17) + "150\n".repeat(3) + "\n".repeat(4),
        "time;limit (kWh)\n"
            + formatRows(WINTER, "HH:mm;", slot -> slot >= 68 && slot < 80 ? "37,5" : ""),
        "from,to,limit (MW)\n17:00,20:00,0.15");
  }

  @ParameterizedTest
  @MethodSource("listEquivalentLimits")
  void limitsOnlySomeSlotsByTheWallClock(String text) {
    Curve curve = parseLimit(text, Notation.UNSPECIFIED, Resampling.MINIMUM);
    assertThat(curve.listDates(WINTER)).isEmpty();
    assertThat(curve.alignToSlots(96)).containsExactly(createEveningLimit(96));
    for (DeliveryDay day : List.of(WINTER, SPRING, AUTUMN)) {
      assertThat(curve.alignToWallClock(day)).containsExactly(createEveningLimit(96));
      assertThat(curve.alignToDay(day)).containsExactly(createEveningLimit(day.getSlotCount()));
    }
  }

  @Test
  void appliesAnUndatedNightToBothEndsOfTheDay() {
    Curve curve =
        parseLimit("from,to,limit\n23:45,00:30,1", Notation.UNSPECIFIED, Resampling.MINIMUM);
    assertThat(curve.alignToDay(WINTER)).startsWith(1000, 1000, NO_LIMIT).endsWith(NO_LIMIT, 1000);
  }

  @Test
  void takesTheStrictestLimitWithinASlot() {
    String text = "from,to,limit\n00:00,00:10,1\n00:10,00:20,2";
    assertThat(parseLimit(text, Notation.UNSPECIFIED, Resampling.MINIMUM).alignToDay(WINTER))
        .startsWith(1000, 2000, NO_LIMIT);
    assertThat(parseLimit(text, Notation.UNSPECIFIED, Resampling.MAXIMUM).alignToDay(WINTER))
        .startsWith(2000, 2000, -NO_LIMIT);
  }

  @ParameterizedTest
  @CsvSource({"POINT,1250", "COMMA,1250000"})
  void requiresTheSeparatorOfAmbiguousNumbers(DecimalSeparator decimal, double expectedWatts) {
    String text = "1.250\n".repeat(96);
    assertThatThrownBy(() -> parseLimit(text, Notation.UNSPECIFIED, Resampling.MINIMUM))
        .hasMessageContaining("\"1.250\" is ambiguous");
    var notation = new Notation(Optional.empty(), Optional.of(decimal));
    assertThat(parseLimit(text, notation, Resampling.MINIMUM).alignToDay(WINTER))
        .containsOnly(expectedWatts);
  }

  @Test
  void appliesADatedFileOnlyToItsDates() {
    Curve curve = parsePrices(DATED);
    assertThat(curve.listDates(SPRING)).containsExactly(WINTER.date());
    assertThatThrownBy(() -> curve.alignToDay(createDay("2027-12-01"))).hasMessageContaining("gap");
    assertThatThrownBy(() -> curve.alignToWallClock(WINTER))
        .hasMessageContaining("dated 2027-01-12");
  }

  @Test
  void requiresTheZoneOfTimestampsThatMayBeUtc() {
    String text = formatRows(createDay("2027-01-11"), "dd.MM.yyyy HH:mm,", slot -> "1") + DATED;
    assertThatThrownBy(() -> parsePrices(text).alignToDay(WINTER))
        .hasMessageContaining("may be in UTC");
    assertThatThrownBy(() -> parsePrices(text).alignToSlots(96))
        .hasMessageContaining("expected one day");
    var utc = new Notation(Optional.of(ZoneId.of("UTC")), Optional.empty());
    assertThat(Curve.parsePrices(text, utc, CurveSelection.ALL).alignToDay(WINTER))
        .startsWith(1, 1, 1, 1, 80.1);
  }

  @Test
  void selectsOneOfSeveralColumnsByName() {
    String text = "time,Belgien [€/MWh],Niederlande [€/MWh]\n" + TIMED.replace(",", ",1,");
    assertThatThrownBy(() -> parsePrices(text)).hasMessageContaining("found 2 price columns");
    assertThat(
            Curve.parsePrices(
                    text, Notation.UNSPECIFIED, new CurveSelection(Optional.of("nieder"), Map.of()))
                .alignToDay(WINTER))
        .containsExactly(PRICES);
  }

  @Test
  void alignsToPlansWithoutACalendar() {
    assertThat(parsePrices(DATED).alignToSlots(96)).containsExactly(PRICES);
    assertThat(parsePrices(HOURLY).alignToSlots(96)).containsExactly(PRICES);
    assertThat(parsePrices("1,2,3,4,5,6,7").alignToSlots(7)).containsExactly(1, 2, 3, 4, 5, 6, 7);
    assertThat(parsePrices("1,5").alignToSlots(2)).containsExactly(1, 5);
    assertThatThrownBy(() -> parsePrices(COLUMN).alignToSlots(100))
        .hasMessageContaining("found 96 values");
  }

  static Stream<Arguments> listInvalidPrices() {
    return Stream.of(
        Arguments.of("", "found no numbers"),
        Arguments.of(COLUMN.substring(5), "found 95 values"),
        Arguments.of("NaN\n" + COLUMN.substring(5), "line 1: \"NaN\" is not a number"),
        Arguments.of(COLUMN.replace("-12.5", "#N/A"), "line 53: \"#N/A\" is not a number"),
        Arguments.of("1\n".repeat(48) + "\n".repeat(48), "line 49: \"\" is not a finite number"),
        Arguments.of(joinItems(24, ",", hour -> "80,1"), "the commas are ambiguous"),
        Arguments.of(joinItems(24, "\n", hour -> hour + ",80"), "either an index and a value"),
        Arguments.of(
            "hour;price\n" + joinItems(24, "\n", hour -> (23 - hour) + ";1"), "row's index"),
        Arguments.of(
            joinItems(24, "\n", hour -> "13 Jan 2027 " + hour + ":00;1"), "nor a timestamp"),
        Arguments.of("Times in UTC\ntime,price\n" + DATED, "may be in UTC"),
        Arguments.of("time,load (kW)\n" + TIMED, "found 0 price columns"),
        Arguments.of("from,to,price\n00:00,07:00,1\n08:00,24:00,2", "gap at 2027-01-12T07:00"),
        Arguments.of("from,to,price\n00:00,09:00,1\n08:00,24:00,2", "overlap"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidPrices")
  void namesTheCauseOfARefusal(String text, String cause) {
    assertThatThrownBy(() -> parsePrices(text).alignToDay(WINTER))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void mutatedFilesAreAcceptedOrRefusedButNeverCrash() {
    var random = new Random(1);
    String alphabet = ",;\t\n\":.-+e09 Z#/";
    List<String> files = Stream.concat(listEquivalentPrices(), listEquivalentLimits()).toList();
    for (int trial = 0; trial < 3000; trial++) {
      var text = new StringBuilder(files.get(random.nextInt(files.size())));
      if (random.nextBoolean()) {
        text.setLength(Math.min(text.length(), 1 + random.nextInt(60)));
      }
      for (int edit = 0; edit < 2; edit++) {
        text.setCharAt(
            random.nextInt(Math.min(60, text.length())),
            alphabet.charAt(random.nextInt(alphabet.length())));
      }
      try {
        Curve curve = parseLimit(text.toString(), Notation.UNSPECIFIED, Resampling.MINIMUM);
        assertThat(trial % 2 == 0 ? curve.alignToDay(AUTUMN) : curve.alignToSlots(96))
            .hasSize(trial % 2 == 0 ? 100 : 96);
      } catch (RefusedException e) {
        assertThat(e.getReason()).isEqualTo(RefusedException.Reason.INVALID);
      }
    }
  }

  /** Returns 150 kW from 17:00 to 20:00. */
  private static double[] createEveningLimit(int slotCount) {
    return IntStream.range(96 - slotCount, 96)
        .mapToDouble(slot -> slot >= 68 && slot < 80 ? 150_000 : NO_LIMIT)
        .toArray();
  }

  private static Curve parsePrices(String text) {
    return Curve.parsePrices(text, Notation.UNSPECIFIED, CurveSelection.ALL);
  }

  static Curve parseLimit(String text, Notation notation, Resampling resampling) {
    return Curve.parseWatts(
        text,
        notation,
        CurveSelection.ALL,
        Optional.empty(),
        Optional.of(SeriesUnit.parse("kW")),
        resampling);
  }
}
