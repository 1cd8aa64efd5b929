package org.treeplan.node.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.node.plans.TestDays.WINTER;
import static org.treeplan.node.plans.TestDays.joinItems;

import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone, a unit, a date or an order that a file states beside its values is not ignored. */
class StatedContextTest {
  private static final Notation UNSTATED = new Notation(Optional.empty(), Optional.empty());
  private static final CurveSelection DEFAULT_SELECTION =
      new CurveSelection(Optional.empty(), Map.of());
  private static final String LIMIT = "from,to,limit\n17:00,20:00,150\n";
  private static final String HOURLY_ROWS = joinItems(24, "\n", hour -> hour + ":00;150");
  private static final int EVENING_SLOT = 70;

  @ParameterizedTest
  @CsvSource({
    "All times in UTC, --curve-time-zone",
    "Times are Europe/Helsinki, --curve-time-zone",
    "Values in MW, contradicts",
    "# Values in MW, contradicts"
  })
  void refusesAFootnoteThatContradictsTheReading(String footnote, String expectedMessage) {
    assertThatThrownBy(() -> readLimit(LIMIT + footnote)).hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAUnitInACommentBelowValuesWithoutTimes() {
    assertThatThrownBy(() -> readLimit("150\n".repeat(24) + "# Values in MW"))
        .hasMessageContaining("contradicts");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Values in kW",
        "Times are CET",
        "Does not limit export",
        "Fees are in EUR/MWh",
        "Billing is based on kWh",
        "# total 124.0 kWh",
        "# All times are CET (UTC+1)",
        "# generated (UTC): 2027-01-11"
      })
  void skipsOtherFootnotes(String footnote) {
    assertThat(readLimit(LIMIT + footnote)[EVENING_SLOT]).isEqualTo(150_000);
  }

  @ParameterizedTest
  @CsvSource({
    "limit (kWh per hour), 150000",
    "limit (kWh per kwartier), 600000",
    "kWh pro Viertelstunde, 600000",
    "kWh per quarter hour, 600000",
    "limit (kWh) per half hour, 300000",
    "kWh per 15 minutes, 600000",
    "kWh per 1 hour, 150000",
    "hourly review (kWh), 50000"
  })
  void convertsEnergyByItsStatedPeriod(String header, double expectedWatts) {
    String text = "from,to," + header + "\n17:00,20:00,150";
    assertThat(readLimit(text, "kWh")[EVENING_SLOT]).isEqualTo(expectedWatts);
  }

  @ParameterizedTest
  @CsvSource({
    "Values in kWh per hour, limit, 150000",
    "Values in kWh per hour, limit (kWh), 150000",
    "Values optimized for prices in EUR/kWh per hour, limit, 50000",
    "Verbruik in kWh per uur, limit, 150000",
    "The contract limit is measured in kWh per hour, limit (kWh), 50000",
    "Unit price in cents/kWh per hour, limit (kWh), 50000",
    "Values are quarter-hourly (not kWh per hour), limit (kWh), 50000",
    "Prijs per kWh per uur, limit, 50000"
  })
  void takesThePeriodOnlyFromANoteOnTheValues(String note, String header, double expectedWatts) {
    String table = LIMIT.replace("limit", header);
    assertThat(readLimit(note + "\n" + table, "kWh")[EVENING_SLOT]).isEqualTo(expectedWatts);
    assertThat(readLimit(table + note, "kWh")[EVENING_SLOT]).isEqualTo(expectedWatts);
  }

  /** Plans are checked for cumulative readings only if their unit is one of energy. */
  @Test
  void energyWithAPeriodStaysEnergy() {
    assertThat(SeriesUnit.parse("kWh").applyStatedPeriod("kWh per 15 min").isEnergy()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-11, 2027-01-12",
    "11.01.2027 (kW), 12.01.2027 (kW)",
    "1/11/2027, 1/12/2027",
    "11 Jan 2027, 'January 12, 2027'"
  })
  void readsAColumnThatIsNamedByADateOnlyOnThatDate(String otherHeader, String header) {
    assertThatThrownBy(() -> readLimit("time;" + otherHeader + "\n" + HOURLY_ROWS))
        .hasMessageContaining("expected 2027-01-12");
    assertThat(readLimit("time;" + header + "\n" + HOURLY_ROWS)).containsOnly(150_000);
  }

  @Test
  void comparesADateColumnWithMonthNames() {
    String text = "from;to;limit;dag\n17:00;20:00;150;%s mrt 2027";
    assertThatThrownBy(() -> readLimit(text.formatted(12)))
        .hasMessageContaining("expected 2027-01-12");
    assertThat(readLimit(text.formatted(12).replace("mrt", "jan"))[EVENING_SLOT])
        .isEqualTo(150_000);
  }

  @Test
  void refusesATitleWithAnotherDate() {
    assertThatThrownBy(() -> readLimit("Limits 2027-01-11\n" + LIMIT))
        .hasMessageContaining("2027-01-11");
  }

  @Test
  void readsHourRangesOnlyInOrderFromMidnight() {
    assertThat(readHourRanges(row -> row)[EVENING_SLOT]).isEqualTo(17);
    assertThatThrownBy(() -> readHourRanges(row -> 23 - row)).hasMessageContaining("sort the rows");
    assertThatThrownBy(() -> readHourRanges(row -> (row + 6) % 24))
        .hasMessageContaining("sort the rows");
  }

  private static double[] readHourRanges(IntUnaryOperator hourByRow) {
    String text =
        "Hours;price\n"
            + joinItems(
                24,
                "\n",
                row ->
                    "%1$02d - %2$02d;%1$d"
                        .formatted(
                            hourByRow.applyAsInt(row), (hourByRow.applyAsInt(row) + 1) % 24));
    return Curve.parsePrices(text, UNSTATED, DEFAULT_SELECTION).alignToHorizon(WINTER);
  }

  private static double[] readLimit(String text) {
    return readLimit(text, "kW");
  }

  private static double[] readLimit(String text, String unit) {
    return Curve.parseWatts(
            text,
            UNSTATED,
            DEFAULT_SELECTION,
            Optional.of(SeriesUnit.parse(unit)),
            Optional.empty(),
            Resampling.MINIMUM)
        .alignToHorizon(WINTER);
  }
}
