package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans that were submitted with {@code next_run} change no slot of a next day that is final. */
class ReservedNightTest extends TwoDayFixture {
  private static final int FORECAST_RISE_WATTS = 50;
  private static final int EVENING_SLOT = 4 * 20;

  @BeforeEach
  void planBothDays() {
    assertStatus(200, TODAY, planToday(0, 36).addPower(26, 27, CAR_WATTS));
    commitPlan(0);
    assertStatus(200, TOMORROW, planTomorrow().addPower(2, 3, CAR_WATTS));
  }

  /** The plan has a new forecast, and charges for {@code hourCount} hours from {@code carHour}. */
  @ParameterizedTest
  @CsvSource({
    "36, 26, 1, true",
    "48, 26, 1, true",
    "24, 26, 0, true",
    "36, 26, 0, true",
    "36, 30, 1, true",
    "36, 26, 3, false",
    "36, 22, 1, false"
  })
  void anAmendmentTakesReservedPlansOnlyWithTheFinalNight(
      int endHour, int carHour, int hourCount, boolean isTaken) throws IOException {
    reservePlan(endHour, carHour, hourCount);
    setHour(15);
    finalizeNextDay(0);
    JsonNode expected = fetchSlots(TOMORROW);

    storeRound(ledger.openRun(now, true).createRound(now, List.of()));

    assertThat(fetchSlots(TOMORROW)).isEqualTo(expected);
    assertThat(fetchRiseWatts(EVENING_SLOT)).isEqualTo(isTaken ? FORECAST_RISE_WATTS : 0);
  }

  @Test
  void anAmendmentThatFreezesTheNightOfAnOpenDaySkipsAnotherNight() throws IOException {
    reservePlan(36, 30, 1);
    JsonNode expected = fetchSlots(TOMORROW);

    storeRound(ledger.openRun(now, true).createRound(now, List.of()));

    assertThat(fetchSlots(TOMORROW)).isEqualTo(expected);
  }

  @Test
  void anAmendmentTakesTheCandidateThatKeepsTheNight() throws IOException {
    Object[] plans =
        IntStream.of(22, 26)
            .mapToObj(
                hour ->
                    planToday(0, 36)
                        .addPower(0, 36, FORECAST_RISE_WATTS)
                        .addPower(hour, hour + 1, CAR_WATTS)
                        .toSchedule())
            .toArray();
    assertThat(submitPlans(TODAY, "?next_run=true", plans)).isEqualTo(200);
    setHour(15);
    finalizeNextDay(0);
    JsonNode expected = fetchSlots(TOMORROW);

    storeRound(ledger.openRun(now, true).createRound(now, List.of()));

    assertThat(fetchSlots(TOMORROW)).isEqualTo(expected);
    assertThat(fetchRiseWatts(4 * 22)).isEqualTo(FORECAST_RISE_WATTS);
  }

  /** A frozen amendment of an earlier release may have counted such plans. */
  @Test
  void aHomeFollowsReservedPlansThatARoundHasCounted() throws IOException {
    reservePlan(36, 30, 1);

    storeRound(ledger.openRun(now, true).commitPlan(store, 0).createRound(now, List.of()));

    assertThat(fetchRiseWatts(EVENING_SLOT)).isEqualTo(FORECAST_RISE_WATTS);
  }

  private void reservePlan(int endHour, int carHour, int hourCount) {
    PlanBuilder plan =
        planToday(0, endHour)
            .addPower(0, endHour, FORECAST_RISE_WATTS)
            .addPower(carHour, carHour + hourCount, CAR_WATTS);
    assertThat(submitPlans(TODAY, "?next_run=true", plan.toSchedule())).isEqualTo(200);
    now = now.plusSeconds(1);
  }

  private int fetchRiseWatts(int slot) throws IOException {
    return getInstruction(TODAY).get("values").get(slot).asInt() - PlanBuilder.BASE_WATTS;
  }
}
