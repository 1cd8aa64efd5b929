package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replica's clock starts at 09:00. A run is for the next day, and has its cutoff at 15:00. */
class GateClosureTest {
  private static final String SCHEDULE =
      "{'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00'%s}";

  @AutoClose private final TestReplica replica = new TestReplica();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                         | 14:30:00 | 14:32:00
          'start_at': '14:57'                        | 14:57:00 | 14:57:56
          'finalize': 'converged'                    | 09:00:30 | 09:00:30
          'gate_closure': '14:50'                    | 14:30:00 | 14:50:00
          'gate_closure': '14:59'                    | 14:30:00 | 14:57:52
          'gate_closure': '12:00'                    | 09:00:30 | 12:00:00
          'start_at': '11:00', 'gate_closure': '11:00' | 11:00:00 | 11:00:00
          """)
  void resolvesTheGateOfAManualRun(String fields, String expectedStart, String expectedGate) {
    readSuccess(openRun(fields));

    assertTimes(1, expectedStart, expectedGate);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'gate_closure': '15:00'                      | is not before cutoff
          'start_at': '14:00', 'gate_closure': '13:59' | is before start_at
          """)
  void refusesAGateOutsideTheWindow(String fields, String expectedDetail) {
    assertProblem(openRun(fields), 400, expectedDetail);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closesTheGateOfAnAmendmentAtItsStart(boolean isScheduled) {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'cutoff': '%s'}".formatted(formatTime("10:00"))));
    replica.joinFirstAgent();
    replica.advanceClock(formatTime("12:00:00"));

    readSuccess(isScheduled ? storeSchedule("") : openRun(""));
    replica.advanceClock(formatTime("12:00:01"));

    assertTimes(2, "14:30:00", "14:30:00");
  }

  @Test
  void appliesTheGateOfAScheduleToItsOpenRun() {
    assertThat(readSuccess(storeSchedule("")).at("/next_run/gate_closure").asText())
        .isEqualTo(formatTime("14:45:00"));
    replica.advanceClock(formatTime("12:00:00"));
    assertTimes(1, "14:30:00", "14:45:00");

    readSuccess(storeSchedule(", 'gate_closure': '14:35'"));

    assertTimes(1, "14:30:00", "14:35:00");
    assertProblem(storeSchedule(", 'gate_closure': '14:29'"), 400, "gate_closure is 14:29");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"\"\" | 09:02:00", "'gate_closure': '14:32' | 14:32:00"})
  void movesOnlyTheDefaultGateForwardWithAnEarlyStart(String fields, String expectedGate) {
    readSuccess(openRun(fields));

    replica.joinFirstAgent();

    assertTimes(1, "14:30:00", expectedGate);
  }

  @Test
  void keepsTheGateWhenNewInputsReopenTheRun() {
    readSuccess(openRun("'gate_closure': '14:50'"));

    readSuccess(replica.sendRequest("PATCH", "/v1/inputs/2027-01-12", "{'cost': 'variance'}"));

    assertThat(replica.getObjective("2027-01-12-1").name()).isEqualTo("variance");
    assertTimes(1, "14:30:00", "14:50:00");
  }

  private void assertTimes(int runNumber, String expectedStart, String expectedGate) {
    JsonNode run = replica.getJson("/v1/runs/2027-01-12-" + runNumber);
    assertThat(run.get("start_at").asText()).isEqualTo(formatTime(expectedStart));
    assertThat(run.get("gate_closure").asText()).isEqualTo(formatTime(expectedGate));
  }

  private HttpResponse<String> storeSchedule(String fields) {
    return replica.sendRequest("PUT", "/v1/schedule", SCHEDULE.formatted(fields));
  }

  /** The times in {@code fields} are local times of the current day. */
  private HttpResponse<String> openRun(String fields) {
    String body =
        "{'date': '2027-01-12', 'cutoff': '15:00'" + (fields.isEmpty() ? "" : ", " + fields) + "}";
    return replica.sendRequest(
        "POST", "/v1/runs", body.replaceAll("\\d\\d:\\d\\d", formatTime("$0")));
  }

  private static String formatTime(String localTime) {
    return "2027-01-11T" + localTime + "+01:00";
  }
}
