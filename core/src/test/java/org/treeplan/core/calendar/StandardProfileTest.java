package org.treeplan.core.calendar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandardProfileTest {
  @ParameterizedTest
  @CsvSource({
    "2027-01-12, Europe/Amsterdam, 96, 2027-01-11T23:00:00Z",
    "2027-03-28, Europe/Amsterdam, 92, 2027-03-27T23:00:00Z",
    "2027-10-31, Europe/Amsterdam, 100, 2027-10-30T22:00:00Z",
    "2023-10-01, Australia/Lord_Howe, 94, 2023-09-30T13:30:00Z",
    "2018-11-04, America/Sao_Paulo, 92, 2018-11-04T03:00:00Z"
  })
  void spreadsTheDailyEnergyOverDaysOfAnyLength(
      LocalDate date, ZoneId zone, int slotCount, Instant start) {
    var day = new DeliveryDay(date, zone, 900);
    int[] watts = StandardProfile.computeWatts(StandardProfile.createShape(day), 9000);
    assertThat(day.getStart()).isEqualTo(start);
    assertThat(watts).hasSize(slotCount);
    assertThat(Arrays.stream(watts).sum()).isEqualTo(4 * 9450);
  }

  @Test
  void followsTheWallClockAcrossADstTransition() {
    int[] shape =
        StandardProfile.createShape(
            new DeliveryDay(LocalDate.of(2027, 10, 31), ZoneId.of("Europe/Amsterdam"), 3600));
    assertThat(shape[3]).isBetween(shape[2] - 1, shape[2] + 1);
    assertThat(shape[18 + 1]).isEqualTo(Arrays.stream(shape).max().orElseThrow());
  }

  @Property(seed = "1", tries = 300)
  void roundingLosesNoEnergy(
      @ForAll @IntRange(min = 1, max = 1440) int slotCount,
      @ForAll @LongRange(min = -40_000, max = 1_000_000) long wattHours) {
    int[] watts = StandardProfile.computeWatts(StandardProfile.createShape(slotCount), wattHours);
    assertThat(
            24 * Arrays.stream(watts).asLongStream().sum()
                - (wattHours + Math.abs(wattHours) / 20) * slotCount)
        .isBetween(0L, 48L);
  }

  @Test
  void roundsTheEstimatedEnergyUp() {
    assertThat(StandardProfile.estimateDailyWattHours(new int[] {1000, 1000})).isEqualTo(25_000);
    assertThat(StandardProfile.estimateDailyWattHours(new int[] {0, 0})).isEqualTo(1000);
    assertThat(StandardProfile.estimateDailyWattHours(new int[] {1000, 1001})).isEqualTo(25_000);
    assertThat(StandardProfile.estimateDailyWattHours(new int[] {-1000, -1001})).isEqualTo(-24_000);
    assertThat(StandardProfile.estimateDailyWattHours(new int[] {1000}, 25 * 3600))
        .isEqualTo(26_000);
  }

  @Test
  void refusesASlotThatDoesNotDivideTheDay() {
    assertThatThrownBy(
            () -> new DeliveryDay(LocalDate.of(2027, 3, 28), ZoneId.of("Europe/Amsterdam"), 7200))
        .hasMessageContaining("7200 s does not divide 2027-03-28");
  }
}
