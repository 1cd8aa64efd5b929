package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;

/** A revision runs each load once, in the submitted slots, and keeps its payload's size bounded. */
class RevisedSetpointsTest extends HomeRoutesFixture {
  private static final int MAX_PAYLOAD_BYTES = 12 * 1024;

  @Test
  @ExpectedToFail(
      value = "a load that solar power covers is ignored, so it moves out of elapsed slots",
      withExceptions = AssertionError.class)
  void aRevisionDoesNotRepeatALoadThatSolarPowerCovered() throws IOException {
    assertThat(submitPlans(TODAY, "", createSolarPlan(10))).isEqualTo(200);
    commitPlan(0);
    setHour(13);

    submitPlans(TODAY, "", createSolarPlan(19));

    assertThat(listActiveHours(TODAY, "P_deferrable0")).containsExactly(10);
  }

  @Test
  @ExpectedToFail(
      value = "a cancelled night load keeps its setpoint if the base load also changes",
      withExceptions = AssertionError.class)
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
