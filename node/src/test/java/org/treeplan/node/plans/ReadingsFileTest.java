package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.runtime.RefusedException;

/** Meter exports, whose energies the sender has declared to be those of one step. */
class ReadingsFileTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  private static final DeliveryDay DAY = new DeliveryDay(LocalDate.of(2027, 1, 12), ZONE, 900);
  private static final DeliveryDay LONG_DAY =
      new DeliveryDay(LocalDate.of(2027, 10, 31), ZONE, 900);

  @ParameterizedTest
  @CsvSource({"0,96", "180,192", "0,8"})
  void refusesAChangeOfTheStepLength(int firstHourlySlot, int endHourlySlot) {
    String csv =
        IntStream.range(0, 192)
            .filter(slot -> slot < firstHourlySlot || slot >= endHourlySlot || slot % 4 == 0)
            .mapToObj(slot -> getLocalTime(DAY, slot) + ",1\n")
            .collect(Collectors.joining("", "start,net (kWh)\n", ""));

    assertThatThrownBy(() -> parseWatts(DAY, csv)).hasMessageContaining("PT1H apart");
  }

  @ParameterizedTest
  @ValueSource(strings = {":59", ":59:59"})
  void readsInclusiveEndsAsWholeSteps(String end) {
    String csv =
        IntStream.range(0, 24)
            .mapToObj(hour -> "2027-01-12,%1$02d:00,%1$02d%2$s,0.6\n".formatted(hour, end))
            .collect(Collectors.joining("", "date,start time,end time,usage (kWh)\n", ""));

    assertThat(parseWatts(DAY, csv)).hasSize(96).containsOnly(600);
    assertThatThrownBy(() -> parseWatts(DAY, csv.replace("05" + end, "06:00")))
        .hasMessageContaining("leaves a gap");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Energy Produced (Wh)",
        "Returned (kWh)",
        "Yield (W)",
        "Rücklieferung (kWh)",
        "kWh sold",
        "1-1:2.29.0 (kW)",
        "P- (kW)"
      })
  void refusesAHeaderThatMayNotBeTheLoad(String header) {
    assertThatThrownBy(() -> parseWatts(DAY, "time," + header + "\n00:00,1\n01:00,2"))
        .hasMessageContaining("sign-convention");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"W", "Net load (W)", "gridPower (W)", "Verbruik [W]", "15min avg power in W"})
  void readsANeutralHeader(String header) {
    assertThat(parseWatts(DAY, "time," + header + "\n00:00,1\n00:15,2")).startsWith(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"usage,5,true", "total,5,true", "usage,0,false", "net,5,false"})
  void refusesToDropAnotherFlow(String name, int otherWatts, boolean isRefused) {
    String csv = "time,%s (W),sent back (W)\n00:00,1,0\n00:15,2,%d".formatted(name, otherWatts);

    if (isRefused) {
      assertThatThrownBy(() -> parseWatts(DAY, csv, name)).hasMessageContaining("sent back");
    } else {
      assertThat(parseWatts(DAY, csv, name)).startsWith(1, 2);
    }
  }

  @Test
  void missingRowsInTheRepeatedHourMoveNoReading() {
    var random = new SplittableRandom(1);
    int readCount = 0;
    for (int missingRows = 0; missingRows < 256; missingRows++) {
      int[] expected = random.ints(100, 1, 3000).toArray();
      for (int bit = 0; bit < 8; bit++) {
        expected[8 + bit] = (missingRows >> bit & 1) == 0 ? expected[8 + bit] : MeterReadings.GAP;
      }
      String csv =
          IntStream.range(0, 100)
              .filter(slot -> expected[slot] != MeterReadings.GAP)
              .mapToObj(slot -> getLocalTime(LONG_DAY, slot) + "," + expected[slot] + "\n")
              .collect(Collectors.joining("", "start,net (W)\n", ""));
      try {
        assertThat(parseWatts(LONG_DAY, csv)).as(Arrays.toString(expected)).isEqualTo(expected);
        readCount++;
      } catch (RefusedException ambiguous) {
        assertThat(Integer.bitCount(missingRows)).as(ambiguous.getMessage()).isGreaterThan(2);
      }
    }
    assertThat(readCount).isGreaterThan(128);
  }

  @Test
  void anIncompleteRepeatedHourConcernsOnlyItsDate() {
    var earlier = new DeliveryDay(LONG_DAY.date().minusDays(1), ZONE, 900);
    String csv =
        IntStream.range(0, 192)
            .mapToObj(slot -> earlier.date().atStartOfDay().plusMinutes(15L * slot) + ",7\n")
            .collect(Collectors.joining("", "start,net (W)\n", ""));

    assertThat(parseWatts(earlier, csv)).containsOnly(7);
    assertThatThrownBy(() -> parseWatts(LONG_DAY, csv)).hasMessageContaining("occurs twice");
  }

  private static LocalDateTime getLocalTime(DeliveryDay day, int slot) {
    Instant start = day.getStart().plusSeconds(900L * slot);
    return LocalDateTime.ofInstant(start, ZONE);
  }

  private static int[] parseWatts(DeliveryDay day, String csv, String... columnName) {
    return new ReadingsParser(day, 100_000)
        .parseCsv(
            csv.getBytes(StandardCharsets.UTF_8),
            CsvOptions.parse(name -> null),
            Arrays.stream(columnName).findFirst(),
            /* hasStepValues= */ true,
            Optional.empty())
        .readings()
        .watts();
  }
}
