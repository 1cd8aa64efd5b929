package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;

/** A revision runs each load once, in the submitted slots, and keeps its payload's size bounded. */
class RevisedSetpointsTest extends HomeRoutesFixture {
  private static final int MAX_PAYLOAD_BYTES = 12 * 1024;
  private static final String DEVICE = "P_deferrable0";

  @Test
  void aRevisionDoesNotRepeatALoadThatSolarPowerCovered() throws IOException {
    assertThat(submitPlans(TODAY, "", createSolarPlan(10))).isEqualTo(200);
    commitPlan(0);
    setHour(13);

    submitPlans(TODAY, "", createSolarPlan(19));

    assertThat(listActiveHours(TODAY, "P_deferrable0")).containsExactly(10);
  }

  @Test
  void aNightChargeThatIsCancelledWithANewForecastIsOff() throws IOException {
    finalizeNightCharge();
    int[] watts = new int[96];
    Arrays.fill(watts, 300);

    assertThat(
            submitPlans(
                TOMORROW, "", createPlan(TOMORROW, 0, 24, watts, "P_deferrable0", createSeries())))
        .isEqualTo(200);

    assertThat(listActiveHours(TOMORROW, "P_deferrable0")).isEmpty();
  }

  @Test
  void aRollingSeriesAppliesOnlyInTheSubmittedSlots() throws IOException {
    setHour(14);
    int[] watts = Arrays.copyOf(createSeries(20 - 14), 96);
    int[] amps = Arrays.stream(watts).map(load -> load == 0 ? 0 : 16).toArray();

    assertThat(submitPlans(TODAY, "", createLatePlan(14, watts, Map.of("charger_amps", amps))))
        .isEqualTo(200);

    assertThat(listActiveHours(TODAY, "charger_amps")).containsExactly(20);
  }

  @Test
  void aNewSeriesHasNoValueBeforeItsPlanStarts() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24))).isEqualTo(200);
    setHour(12);
    int[] celsius = IntStream.generate(() -> 20).limit(96).toArray();
    assertThat(submitPlans(TODAY, "", createLatePlan(14, new int[96], Map.of("room", celsius))))
        .isEqualTo(200);
    restartHost();
    String route = "plans/" + TODAY.date();
    sendRequest("PUT", route, sendRequest("GET", route, "").toString());

    assertThat(sendRequest("GET", "schedule", "").findValues("room"))
        .hasSize(96)
        .allMatch(value -> value.asInt() == 20);
    assertThat(listActiveHours(TODAY, "room")).startsWith(14);
  }

  @Test
  void theStoredPayloadOfALatePlanHasABoundedSize() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24))).isEqualTo(200);
    setHour(23);
    var payload = new HashMap<String, int[]>();
    IntStream.range(0, 400).forEach(index -> payload.put("P_" + index, new int[] {1, 1, 1, 1}));

    // A refusal also satisfies the bound.
    assertThat(submitPlans(TODAY, "", createLatePlan(23, new int[4], payload))).isIn(200, 400, 413);

    JsonNode storedPayload = sendRequest("GET", "plans/" + TODAY.date(), "").at("/plans/0/payload");
    assertThat(Json.format(storedPayload).length())
        .as("length of the stored payload")
        .isLessThanOrEqualTo(MAX_PAYLOAD_BYTES);
  }

  @Test
  void aRevisionDoesNotMoveALoadUnderElapsedSolarPower() throws IOException {
    assertThat(submitPlans(TODAY, "", createSolarPlan(19))).isEqualTo(200);
    setHour(13);

    assertThat(submitPlans(TODAY, "", createSolarPlan(10))).isEqualTo(400);
    assertThat(listActiveHours(TODAY, DEVICE)).containsExactly(19);
  }

  @Test
  void anAmendmentSkipsReservedPlansThatRepeatALoadUnderSolarPower() throws IOException {
    assertThat(submitPlans(TODAY, "", createSolarPlan(10))).isEqualTo(200);
    commitPlan(0);
    assertThat(submitPlans(TODAY, "?next_run=true", createSolarPlan(19))).isEqualTo(200);
    setHour(13);

    storeRound(ledger.openRun(now, false).createRound(now, List.of()));

    assertThat(listActiveHours(TODAY, DEVICE)).containsExactly(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void aRevisionDoesNotRepeatALoadThatABatterySupplied(int baseWatts) throws IOException {
    assertThat(submitPlans(TODAY, "", createBatteryPlan(0, 0, 2))).isEqualTo(200);
    setHour(12);

    assertThat(submitPlans(TODAY, "", createBatteryPlan(0, baseWatts, 18))).isEqualTo(400);
    assertThat(submitPlans(TODAY, "", createBatteryPlan(12, baseWatts, 18))).isEqualTo(200);
    assertThat(listActiveHours(TODAY, DEVICE)).containsExactly(2, 18);
  }

  @Test
  void aPlanThatAFinalNightHasShortenedStillNamesItsLoads() throws IOException {
    finalizeNextDay(createSolarPlan(10));
    assertThat(
            submitPlans(
                TODAY, "", createForecastPlan(TODAY, 36, hour -> hour < 17 ? -8000 : 0, 10)))
        .isEqualTo(200);

    assertThat(submitPlans(TODAY, "", createSolarPlan(19))).isEqualTo(400);
  }

  @Test
  void anAmendmentTakesTheReservedPlanWhoseLoadIsYetToRun() throws IOException {
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 0, 24, 21))).isEqualTo(200);
    commitPlan(0);
    assertThat(submitPlans(TODAY, "?next_run=true", createSolarPlan(10), createSolarPlan(19)))
        .isEqualTo(200);
    setHour(13);

    storeRound(ledger.openRun(now, false).createRound(now, List.of()));

    assertThat(listActiveHours(TODAY, DEVICE)).containsExactly(19);
  }

  @Test
  void aForecastOfAnySizeIsNoMoveBesideNamedLoads() throws IOException {
    assertThat(
            submitPlans(TODAY, "", createForecastPlan(TODAY, 24, hour -> hour < 6 ? 2500 : 300, 2)))
        .isEqualTo(200);
    setHour(13);

    assertThat(
            submitPlans(
                TODAY, "", createForecastPlan(TODAY, 24, hour -> hour > 18 ? 2500 : 300, 2)))
        .isEqualTo(200);
    assertThat(listActiveHours(TODAY, DEVICE)).containsExactly(2);
  }

  @Test
  void aSecondRunIsNoMoveOfAnElapsedOneThatThePlanOmits() throws IOException {
    putPlans(TODAY, -1, 2);
    setHour(12);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 12, 24, 19))).isEqualTo(200);
    assertChargingHours(2, 19);
  }

  @Test
  void anElapsedLoadOfThePreviousDayNeedsNoSetpointButCannotMove() throws IOException {
    finalizeNightCharge();
    setHour(28);
    int[] watts = Arrays.stream(createSeries(2, 19, 21)).map(load -> load + 50).toArray();

    assertThat(submitPlans(TOMORROW, "", createForecastPlan(TOMORROW, 24, hour -> 50, 5, 19)))
        .isEqualTo(400);
    assertThat(
            submitPlans(
                TOMORROW, "", createPlan(TOMORROW, 0, 24, watts, DEVICE, createSeries(19, 21))))
        .isEqualTo(200);
    assertChargingHours(26, 43, 45);
  }

  /** The base load always has room for the car, which charges from 02:00 to 04:00. */
  @ParameterizedTest
  @CsvSource({"5300,5", "3000,5", "7000,5", "5000,3", "5300,1"})
  void aNightChargeMovesWithAnyForecast(int baseWatts, int hour) throws IOException {
    finalizeNextDay(createForecastPlan(TODAY, 36, unused -> 5000, 26, 27));

    assertThat(
            submitPlans(
                TOMORROW,
                "",
                createForecastPlan(TOMORROW, 24, unused -> baseWatts, hour, hour + 1)))
        .isEqualTo(200);
    restartHost();

    assertThat(listActiveHours(TOMORROW, DEVICE)).containsExactly(hour, hour + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5000 - CAR_WATTS, -1500, -6000})
  void aForecastThatFallsByANightChargeKeepsIt(int baseWatts) throws IOException {
    finalizeNextDay(createForecastPlan(TODAY, 36, hour -> 5000, 26));

    assertThat(
            submitPlans(
                TOMORROW,
                "",
                createForecastPlan(TOMORROW, 24, hour -> baseWatts + (hour == 2 ? CAR_WATTS : 0))))
        .isEqualTo(200);

    assertThat(listActiveHours(TOMORROW, DEVICE)).containsExactly(2);
  }

  @Test
  void firstPlansForADayWithoutAResultIncludeTheNightChargeIfTheyHaveRoom() throws IOException {
    assertThat(
            submitPlans(
                TODAY, "", createForecastPlan(TODAY, 36, hour -> hour == 26 ? CAR_WATTS : 0, 26)))
        .isEqualTo(200);

    putPlans(TOMORROW, 2, 19);

    assertChargingHours(26, 43);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSetpointThatTheNextDayRepeatsMovesWithItsLoad(boolean isNextDayFirst) throws IOException {
    if (!isNextDayFirst) {
      putPlans(TODAY, -1, 26, 20);
    }
    assertThat(submitPlans(TOMORROW, "", createCarPlan(TOMORROW, 0, 24, 2, 19))).isEqualTo(200);
    putPlans(TODAY, -1, 26, 20);
    restartHost();

    commitPlan(1);
    assertChargingHours(20, 43);
    commitPlan(0);
    assertChargingHours(26, 43);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "4000,0", "0,3500", "4000,3500"})
  void simultaneousNightLoadsAreCancelledSeparately(int carWatts, int boilerWatts)
      throws IOException {
    int[] boiler = createLoad(26, 3500);
    var plan = new HashMap<>(createForecastPlan(TODAY, 36, hour -> boiler[4 * hour], 26));
    plan.put("payload", Map.of(DEVICE, createSeries(26), "P_deferrable1", boiler));
    finalizeNextDay(plan);

    assertThat(
            submitPlans(
                TOMORROW,
                "",
                createForecastPlan(
                    TOMORROW, 24, hour -> 300 + (hour == 2 ? carWatts + boilerWatts : 0))))
        .isEqualTo(200);

    JsonNode setpoints =
        sendRequest("GET", "schedule?date=" + TOMORROW.date(), "").at("/slots/8/setpoints");
    assertThat(setpoints.get(DEVICE).asInt()).isEqualTo(carWatts);
    assertThat(setpoints.get("P_deferrable1").asInt()).isEqualTo(boilerWatts);
  }

  /** Each battery power is that during the night charge; an empty one stands for no setpoint. */
  @ParameterizedTest
  @CsvSource({
    "P_batt,0,0,4000",
    "P_batt,-3500,-3500,0",
    "P_batt,-3500,,-3500",
    "P_batt_1,0,4000,0",
    "P_batt_1,-3500,0,-3500",
    "unknown,0,1500,0"
  })
  void aBatteryCancelsNoNightCharge(
      String name, int firstWatts, @Nullable Integer nextDayWatts, int revisedWatts)
      throws IOException {
    assertThat(submitPlans(TODAY, "", createNightBatteryPlan(name, firstWatts))).isEqualTo(200);
    int suppliedWatts = nextDayWatts == null ? 0 : nextDayWatts;
    for (int baseWatts : new int[] {0, 10}) {
      var plan =
          new HashMap<>(
              createForecastPlan(
                  TOMORROW, 36, hour -> baseWatts + (hour == 2 ? CAR_WATTS - suppliedWatts : 0)));
      plan.put(
          "payload", nextDayWatts == null ? Map.of() : Map.of(name, createLoad(2, suppliedWatts)));
      assertThat(submitPlans(TOMORROW, "", plan)).isEqualTo(200);
    }

    assertThat(submitPlans(TODAY, "", createNightBatteryPlan(name, revisedWatts))).isEqualTo(200);

    assertThat(listActiveHours(TOMORROW, DEVICE)).containsExactly(2);
  }

  @Test
  void aCarriedBatteryChangeAgreesWithItsSetpoint() throws IOException {
    var nextPlan = new HashMap<>(createCarPlan(TOMORROW, 0, 36, 2));
    nextPlan.put("payload", Map.of("P_batt", createSeries()));
    List<Integer> statuses =
        List.of(
            submitPlans(TODAY, "", createNightBatteryPlan("P_batt", 0)),
            submitPlans(TOMORROW, "", nextPlan),
            submitPlans(TODAY, "", createNightBatteryPlan("P_batt", 1500)));
    if (!statuses.equals(List.of(200, 200, 200))) {
      throw new IllegalStateException("the statuses are " + statuses + ", expected 200");
    }

    JsonNode slot = sendRequest("GET", "schedule?date=" + TOMORROW.date(), "").at("/slots/8");

    assertThat(slot.get("watts").asInt() + slot.at("/setpoints/P_batt").asInt())
        .isEqualTo(CAR_WATTS);
  }

  @Test
  void aLongerRevisionCompletesTheChargeThatAFinalNightHasCutOff() throws IOException {
    finalizeNextDay(createCarPlan(TODAY, 0, 27, 26));
    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 16, 30, 26, 27))).isEqualTo(400);
    assertThat(
            submitPlans(
                TOMORROW,
                "",
                createPlan(TOMORROW, 0, 24, createSeries(2, 3), DEVICE, createSeries())))
        .isEqualTo(200);

    for (int endHour : new int[] {30, 32}) {
      assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 16, endHour, 26, 27))).isEqualTo(200);
      assertChargingHours(26, 27);
    }
  }

  @Test
  void aRollingPlanMayDifferFromAFinalDayAfterItsNoon() throws IOException {
    finalizeNightCharge();
    int[] load = Arrays.copyOf(createSeries(26 - 16, 38 - 16), 96);

    assertThat(submitPlans(TODAY, "", createLatePlan(16, load, Map.of(DEVICE, load))))
        .isEqualTo(200);
    assertChargingHours(26, 43);
  }

  @Test
  void aMovedNightChargeIsOffAlthoughABatterySuppliedPartOfIt() throws IOException {
    assertThat(submitPlans(TODAY, "", createNightBatteryPlan("P_batt", 1500))).isEqualTo(200);

    assertThat(submitPlans(TOMORROW, "", createCarPlan(TOMORROW, 0, 24, 10))).isEqualTo(200);

    assertChargingHours(34);
  }

  @Test
  void anAmendmentTakesReservedPlansWhoseBatteryMovesInAFinalNight() throws IOException {
    for (int index = 0; index < 2; index++) {
      int batteryHour = 25 + index;
      var plan =
          new HashMap<>(
              createForecastPlan(TODAY, 36, hour -> hour == batteryHour ? 3000 : 0, 18 + index));
      plan.put(
          "payload",
          Map.of(DEVICE, createSeries(18 + index), "P_batt", createLoad(batteryHour, -3000)));
      assertThat(submitPlans(TODAY, "?next_run=" + (index == 1), plan)).isEqualTo(200);
      setHour(index);
      if (index == 1) {
        storeRound(new TestRounds(AGENT, TOMORROW).openRun(now, false).createRound(now, List.of()));
      }
      storeRound(ledger.openRun(now, index == 1).createRound(now, List.of()));
    }

    assertThat(listActiveHours(TODAY, DEVICE)).containsExactly(19);
  }

  @Test
  void aNightChargeThatBothDaysMoveIsCountedOnce() throws IOException {
    putPlans(TODAY, -1, 26);
    putPlans(TOMORROW, -1, 5);
    putPlans(TODAY, -1, 29);

    assertThat(getInstruction(TOMORROW).at("/values/20").asInt()).isEqualTo(CAR_WATTS);
  }

  @Test
  void aLaterRunOfTheNextDayHidesNoNewLoadInItsNight() throws IOException {
    finalizeNextDay(createCarPlan(TODAY, 0, 36));
    putPlans(TOMORROW, -1, 18);

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 16, 36, 26))).isEqualTo(400);
  }

  @Test
  void aRevisionThatEndsAtMidnightCannotTakeTheLoadOfAFinalNight() throws IOException {
    finalizeNightCharge();

    assertThat(submitPlans(TODAY, "", createCarPlan(TODAY, 16, 24, 21))).isEqualTo(400);
    assertChargingHours(26, 43);
  }

  @Test
  void aRunningNightChargeCanBeCancelled() throws IOException {
    finalizeNextDay(createCarPlan(TODAY, 0, 36, 26, 27));
    assertThat(
            submitPlans(
                TOMORROW,
                "",
                createPlan(TOMORROW, 0, 24, createSeries(2, 3), DEVICE, createSeries())))
        .isEqualTo(200);
    setHour(27);

    assertThat(submitPlans(TOMORROW, "", createCarPlan(TOMORROW, 3, 24))).isEqualTo(200);

    assertChargingHours(26);
  }

  @ParameterizedTest
  @ValueSource(strings = {DEVICE, "unnamed"})
  void aNewLoadInAFinalNightIsAcceptedOnceThatDayHasIt(String name) throws IOException {
    finalizeNextDay(createPlan(TODAY, 0, 36, createSeries(18), name, createSeries(18)));
    var revision = createPlan(TODAY, 16, 36, createSeries(18, 26), name, createSeries(18, 26));
    int[] higherWatts = Arrays.stream(createSeries(18)).map(load -> load + 700).toArray();

    assertThat(submitPlans(TODAY, "", revision)).isEqualTo(400);
    assertThat(
            submitPlans(
                TOMORROW, "", createPlan(TOMORROW, 0, 24, createSeries(2), name, createSeries(2))))
        .isEqualTo(200);
    assertThat(submitPlans(TODAY, "", revision)).isEqualTo(200);
    assertThat(
            submitPlans(TODAY, "", createPlan(TODAY, 16, 36, higherWatts, name, createSeries(18))))
        .isEqualTo(200);
  }

  /** Follows {@code plan} until 16:00, when the next day is final without plans of this home. */
  private void finalizeNextDay(Map<String, Object> plan) {
    assertThat(submitPlans(TODAY, "", plan)).isEqualTo(200);
    storeRound(new TestRounds(AGENT, TOMORROW).openRun(now, false).createRound(now, List.of()));
    setHour(16);
  }

  private static Map<String, Object> createBatteryPlan(
      int startHour, int baseWatts, int chargingHour) {
    int[] load = Arrays.copyOfRange(createSeries(chargingHour), 4 * startHour, 96);
    return createLatePlan(
        startHour,
        Arrays.stream(load).map(unused -> baseWatts).toArray(),
        Map.of(DEVICE, load, "P_batt", load));
  }

  private static Map<String, Object> createNightBatteryPlan(String name, int suppliedWatts) {
    var plan =
        new HashMap<>(createForecastPlan(TODAY, 36, hour -> hour == 26 ? -suppliedWatts : 0, 26));
    plan.put("payload", Map.of(DEVICE, createSeries(26), name, createLoad(26, suppliedWatts)));
    return plan;
  }

  private static int[] createLoad(int hour, int watts) {
    return Arrays.stream(createSeries(hour)).map(load -> load == 0 ? 0 : watts).toArray();
  }

  private static Map<String, Object> createForecastPlan(
      DeliveryDay day, int endHour, IntUnaryOperator baseWattsByHour, int... chargingHours) {
    int[] load = createSeries(chargingHours);
    int[] watts =
        IntStream.range(0, load.length)
            .map(slot -> load[slot] + baseWattsByHour.applyAsInt(slot / 4))
            .toArray();
    return createPlan(day, 0, endHour, watts, DEVICE, load);
  }

  /** Returns a plan with solar power of twice {@link #CAR_WATTS} from 09:00 to 17:00. */
  private static Map<String, Object> createSolarPlan(int chargingHour) {
    int[] watts = createSeries(chargingHour);
    IntStream.range(4 * 9, 4 * 17).forEach(slot -> watts[slot] -= 2 * CAR_WATTS);
    return createPlan(TODAY, 0, 24, watts, "P_deferrable0", createSeries(chargingHour));
  }

  /** Returns a plan whose {@code watts} and {@code payload} both begin at {@code startHour}. */
  private static Map<String, Object> createLatePlan(
      int startHour, int[] watts, Map<String, int[]> payload) {
    return Map.of(
        "start",
        TODAY.getStart().plus(Duration.ofHours(startHour)),
        "duration",
        Duration.ofMinutes(15L * watts.length),
        "unit",
        "W",
        "values",
        watts,
        "payload",
        payload);
  }

  /** Returns the hours of {@code day} in which the setpoint {@code name} is present and nonzero. */
  private List<Integer> listActiveHours(DeliveryDay day, String name) throws IOException {
    JsonNode slots = sendRequest("GET", "schedule?date=" + day.date(), "").get("slots");
    return IntStream.range(0, slots.size())
        .filter(slot -> slots.get(slot).path("setpoints").path(name).asInt() != 0)
        .mapToObj(slot -> slot / 4)
        .distinct()
        .toList();
  }
}
