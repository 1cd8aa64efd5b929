package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.treeplan.core.calendar.DeliveryDay;

/**
 * Moves one car's charge by seeded random revisions of two days. After each, the car charges once,
 * where the latest accepted move has put it, and the power is the base load plus the setpoints.
 * Hours count from the start of {@link #TODAY}.
 */
class NightRevisionsTest extends TwoDayFixture {
  private static final int BASE_WATTS = 400;
  private static final int FORECAST_ERROR_WATTS = 40;
  private static final int NO_HOUR = -10;

  private final List<String> history = new ArrayList<>();
  private SplittableRandom random;
  private boolean namesCar;
  private boolean hasBattery;
  private int currentHour = -10;
  private int durationHours;
  private int carHour;

  /** Where the first day's instruction has the car. */
  private int instructedHour;

  private boolean hasNextPlans;

  /** Whether the next day's plans have moved the car to {@link #carHour}. */
  private boolean isMovedByNextDay;

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void theCarChargesOnceAndThePowerAgreesWithTheSetpoints(int seed) throws IOException {
    random = new SplittableRandom(seed);
    namesCar = seed % 2 == 0;
    hasBattery = seed / 2 % 2 == 0;
    durationHours = random.nextInt(1, 3);
    carHour = drawHour();
    instructedHour = carHour;
    if (seed / 4 % 2 == 0) {
      reviseNextDay(carHour);
    }
    assertThat(submitPlan(TODAY, 36, carHour, true)).isEqualTo(200);
    for (int step = 0; step < 12; step++) {
      applyEvent();
      checkSchedule();
    }
  }

  @Test
  void anUnnamedMoveWithinAFinalNightIsAccepted() throws IOException {
    theCarChargesOnceAndThePowerAgreesWithTheSetpoints(13239);
  }

  private void applyEvent() throws IOException {
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> reviseFirstDay(isMovedByNextDay ? carHour : drawHour());
      case 3, 4 -> reviseFirstDay(carHour);
      case 5, 6 -> reviseNextDay(carHour);
      case 7, 8 -> reviseNextDay(carHour < 24 ? carHour : drawNightHour());
      case 9 -> restartHost();
      case 10 -> {
        currentHour = Math.min(16, currentHour + 13);
        setHour(currentHour);
      }
      default -> {
        history.add("final");
        finalizeNextDay(0);
      }
    }
  }

  private int drawHour() {
    return random.nextInt(3) == 0 ? random.nextInt(17, 22) : drawNightHour();
  }

  private int drawNightHour() {
    return random.nextInt(24, 32);
  }

  private void reviseFirstDay(int hour) {
    boolean isFinal = nextLedger.hasResult();
    int endHour = hour < 24 && random.nextBoolean() ? 24 : 36;
    boolean crossesMidnight = (hour < 24) != (carHour < 24);
    int status = submitPlan(TODAY, endHour, hour, true);
    if (isFinal && crossesMidnight) {
      assertThat(status).as("%s", history).isEqualTo(400);
    } else if (namesCar || endHour > 24 || !crossesMidnight || !hasNextPlans) {
      assertThat(status).as("%s", history).isEqualTo(200);
    }
    // A final night keeps the time of its load.
    if (status == 200 && !(isFinal && hour >= 24)) {
      carHour = hour;
      instructedHour = hour;
    }
  }

  private void reviseNextDay(int hour) {
    carHour = hour;
    isMovedByNextDay = hour != instructedHour;
    hasNextPlans = true;
    assertThat(
            submitPlan(
                TOMORROW,
                24,
                hour < 24 ? NO_HOUR : hour - 24,
                isMovedByNextDay || random.nextBoolean()))
        .as("%s", history)
        .isEqualTo(200);
  }

  private int submitPlan(DeliveryDay day, int endHour, int chargingHour, boolean hasSetpoint) {
    int startHour = day.equals(TODAY) ? Math.max(0, currentHour) : 0;
    int baseWatts = BASE_WATTS + random.nextInt(FORECAST_ERROR_WATTS);
    int batteryHour = drawNightHour() - (day.equals(TODAY) ? 0 : 24);
    int batteryWatts = hasBattery ? 1000 * random.nextInt(-3, 5) : 0;
    int[] car =
        IntStream.range(startHour, endHour)
            .map(hour -> isCharging(hour, chargingHour) ? CAR_WATTS : 0)
            .toArray();
    int[] battery =
        IntStream.range(startHour, endHour)
            .map(hour -> hour == batteryHour ? batteryWatts : 0)
            .toArray();
    var payload = new HashMap<String, int[]>();
    if (namesCar) {
      payload.put("P_deferrable0", repeatPerSlot(hasSetpoint ? car : new int[car.length]));
    }
    if (hasBattery) {
      payload.put("P_batt", repeatPerSlot(battery));
    }
    int status =
        submitPlans(
            day,
            "",
            Map.of(
                "start",
                day.getStart().plus(Duration.ofHours(startHour)),
                "duration",
                Duration.ofHours(car.length),
                "unit",
                "W",
                "values",
                IntStream.range(0, car.length)
                    .map(hour -> baseWatts + car[hour] - battery[hour])
                    .toArray(),
                // Plans that equal the last ones would be a retry.
                "cost",
                history.size() / 100.0,
                "payload",
                payload));
    history.add(
        "%s %d-%d: car at %d for %d h (setpoint: %s), battery %d W at %d: %d"
            .formatted(
                day.date(),
                startHour,
                endHour,
                chargingHour,
                durationHours,
                namesCar && hasSetpoint,
                batteryWatts,
                batteryHour,
                status));
    return status;
  }

  private boolean isCharging(int hour, int chargingHour) {
    return hour >= chargingHour && hour < chargingHour + durationHours;
  }

  private static int[] repeatPerSlot(int[] hourlyWatts) {
    return IntStream.range(0, 4 * hourlyWatts.length).map(slot -> hourlyWatts[slot / 4]).toArray();
  }

  private void checkSchedule() throws IOException {
    var slots = new ArrayList<JsonNode>();
    for (DeliveryDay day : List.of(TODAY, TOMORROW)) {
      fetchSlots(day).forEach(slots::add);
    }
    assertThat(slots).as("%s", history).hasSizeGreaterThanOrEqualTo(4 * (carHour + durationHours));
    for (int index = 0; index < slots.size(); index++) {
      JsonNode slot = slots.get(index);
      int expectedWatts = isCharging(index / 4, carHour) ? CAR_WATTS : 0;
      assertThat(slot.at("/setpoints/P_deferrable0").asInt())
          .as("the setpoint at hour %d after %s", index / 4, history)
          .isEqualTo(namesCar ? expectedWatts : 0);
      // The carry-over adds the difference between two forecasts to a third.
      assertThat(computeBaseWatts(slot) - (namesCar ? 0 : expectedWatts))
          .as("the base load at hour %d after %s", index / 4, history)
          .isBetween(BASE_WATTS - 2 * FORECAST_ERROR_WATTS, BASE_WATTS + 2 * FORECAST_ERROR_WATTS);
    }
  }
}
