package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Payload series with the values that Python's {@code json.dumps} writes for non-finite floats. */
class NonFiniteSetpointsTest extends HomeRoutesFixture {
  @ParameterizedTest
  @CsvSource({"NaN", "Infinity", "-Infinity", "1e999", "null"})
  void aNonFiniteValueOmitsOnlyItsSlot(String value) throws IOException {
    requireSubmission(formatPlan(0, 300, value));

    JsonNode slots = fetchSlots(TODAY);
    for (int slot = 0; slot < slots.size(); slot++) {
      assertThat(slots.get(slot).at("/setpoints/P_deferrable0").asText())
          .as("slot %d", slot)
          .isEqualTo(slot == 1 ? "" : slot < 4 ? "4000" : "0");
    }
  }

  @Test
  void anArrayWithOtherTextIsNoSeries() throws IOException {
    requireSubmission(formatPlan(0, 300, "\"off\""));

    assertThat(fetchSlots(TODAY)).allMatch(slot -> slot.path("setpoints").isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"4000,NaN,300", "4000,NaN,350", "NaN,4000,300", "NaN,4000,350"})
  void aGapInAnElapsedLoadIsNoMove(String firstValue, String revisedValue, int baseWatts)
      throws IOException {
    requireSubmission(formatPlan(0, 300, firstValue));
    setHour(8);

    requireSubmission(formatPlan(0, baseWatts, revisedValue));
  }

  @Test
  void aGapInOneCandidateIsNoMove() throws IOException {
    requireSubmission(formatPlan(0, 300, "4000"));
    setHour(8);

    requireSubmission(formatPlan(0, 350, "4000"), formatPlan(0, 351, "NaN"));
  }

  @ParameterizedTest
  @CsvSource({"4000,NaN,300", "4000,NaN,350", "NaN,4000,300", "NaN,4000,350"})
  void aGapInAFinalNightIsNoMove(String firstValue, String revisedValue, int baseWatts)
      throws IOException {
    requireSubmission(formatPlan(26, 300, firstValue));
    commitPlan(0);
    submitPlans(200, TOMORROW, "", planTomorrow().addPower(2, 3, CAR_WATTS));
    commitNextPlan(0);
    setHour(16);

    requireSubmission(formatPlan(26, baseWatts, revisedValue));
  }

  @Test
  void aGapHidesNoMoveOfAnElapsedLoad() throws IOException {
    requireSubmission(formatPlan(0, 300, "NaN"));
    setHour(8);

    String body = "{\"plans\": [" + formatPlan(20, 350, "NaN") + "]}";
    assertThat(fetchStatus("PUT", "plans/" + TODAY.date(), body)).isEqualTo(409);
  }

  @Test
  void nullForAnIdleDeviceHidesNoMoveUnderSolarPower() throws IOException {
    requireSubmission(formatPlan(0, -5000, "4000").replace(" 0,", " null,"));
    setHour(8);

    String revision =
        formatPlan(20, -5050, "4000").replace(" 0,", " null,").replace("[0,", "[null,");
    assertThat(fetchStatus("PUT", "plans/" + TODAY.date(), "{\"plans\": [" + revision + "]}"))
        .isEqualTo(409);
  }

  private void requireSubmission(String... plans) throws IOException {
    sendRequest("PUT", "plans/" + TODAY.date(), "{\"plans\": " + List.of(plans) + "}");
  }

  /** The device runs in {@code hour}, and {@code value} is its second setpoint. */
  private static String formatPlan(int hour, int baseWatts, String value) {
    var watts = new ArrayList<Integer>();
    var setpoints = new ArrayList<Object>();
    for (int slot = 0; slot < 144; slot++) {
      int deviceWatts = slot / 4 == hour ? CAR_WATTS : 0;
      watts.add(baseWatts + deviceWatts);
      setpoints.add(slot == 4 * hour + 1 ? value : deviceWatts);
    }
    return """
        {"start": "%s", "duration": "PT36H", "unit": "W", "values": %s,
         "payload": {"P_deferrable0": %s}}"""
        .formatted(TODAY.getStart(), watts, setpoints);
  }
}
