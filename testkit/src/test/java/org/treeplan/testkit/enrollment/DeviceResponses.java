package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.function.Predicate;
import org.assertj.core.api.SoftAssertions;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.node.devices.Dispatch;

/**
 * Checks the two parts of a home's recorded devices that must change after a start: the energy that
 * a running device still needs, and the dispatches that the open run moves.
 *
 * @param stopTime when the earlier release was stopped
 */
record DeviceResponses(ApiClient client, String home, String openDate, Instant stopTime) {
  /** The responses were recorded at most this long before {@link #stopTime}. */
  private static final Duration MAX_RECORDING_LEAD = Duration.ofSeconds(10);

  /**
   * Returns the home's devices, and removes what it has checked from those and from {@code
   * expected}.
   */
  JsonNode fetchDevices(SoftAssertions softly, JsonNode expected) throws Exception {
    Instant before = fetchTime();
    JsonNode instruction = fetchInstruction();
    JsonNode actual = client.getJson("/v1/agents/" + home + "/devices");
    Instant after = fetchTime().plusSeconds(1);
    if (!fetchInstruction().path("round").equals(instruction.path("round"))) {
      return fetchDevices(softly, expected);
    }
    // All recorded homes follow their default plans, which have the index 0.
    boolean isMoved =
        instruction.path("source").asText().equals("selection")
            && instruction.path("round").asInt() > 0
            && instruction.path("plan_index").asInt() > 0;
    for (int index = 0; index < expected.path("devices").size(); index++) {
      JsonNode recorded = expected.get("devices").get(index);
      JsonNode device = actual.path("devices").path(index);
      if (recorded.path("session").isObject()) {
        checkRemainingEnergy(softly, device, recorded, before, after);
        if (isMoved) {
          checkMovedDispatches(softly, device, recorded);
        }
      }
    }
    return actual;
  }

  private void checkRemainingEnergy(
      SoftAssertions softly, JsonNode device, JsonNode recorded, Instant before, Instant after) {
    List<Dispatch> dispatches = listDispatches(recorded, dispatch -> true);
    double recordedKwh = ((ObjectNode) recorded.get("session")).remove("remaining_kwh").asDouble();
    softly
        .assertThat(device.at("/session/remaining_kwh").asDouble(-1))
        .as("remaining_kwh of %s at %s", device.path("name"), home)
        .isBetween(
            recordedKwh - sumKwh(dispatches, stopTime.minus(MAX_RECORDING_LEAD), after),
            recordedKwh - sumKwh(dispatches, stopTime, before));
  }

  /** The run may move only the later sessions, and must keep their energy to within a minute. */
  private void checkMovedDispatches(SoftAssertions softly, JsonNode device, JsonNode recorded) {
    Instant sessionEnd = parseTime(recorded.at("/session/end"));
    Predicate<JsonNode> isMovable =
        dispatch -> !parseTime(dispatch.get("start")).isBefore(sessionEnd);
    Instant end = sessionEnd.plus(Duration.ofDays(2));
    softly
        .assertThat(sumKwh(listDispatches(device, isMovable), sessionEnd, end))
        .as("the moved energy of %s at %s", device.path("name"), home)
        .isCloseTo(sumKwh(listDispatches(recorded, isMovable), sessionEnd, end), within(0.125));
    for (JsonNode each : List.of(device, recorded)) {
      ((ArrayNode) each.get("planned_dispatches")).removeIf(isMovable);
    }
  }

  private JsonNode fetchInstruction() throws Exception {
    return client.getJson("/v1/agents/" + home + "/instruction/" + openDate);
  }

  private Instant fetchTime() throws Exception {
    return parseTime(client.getJson("/v1/status").get("time"));
  }

  private static List<Dispatch> listDispatches(JsonNode device, Predicate<JsonNode> isIncluded) {
    return device
        .path("planned_dispatches")
        .valueStream()
        .filter(isIncluded)
        .map(
            each ->
                new Dispatch(
                    parseTime(each.get("start")),
                    parseTime(each.get("end")),
                    each.get("watts").asInt()))
        .toList();
  }

  private static double sumKwh(List<Dispatch> dispatches, Instant from, Instant to) {
    return Dispatch.sumWattMinutes(dispatches, from, to) / 60_000.0;
  }

  private static Instant parseTime(JsonNode time) {
    return OffsetDateTime.parse(time.asText()).toInstant();
  }
}
