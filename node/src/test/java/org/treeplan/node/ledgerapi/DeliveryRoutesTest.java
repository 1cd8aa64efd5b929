package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;

/** The ledger's side of the delivery runs. The homes are offline, and 12 January has a result. */
class DeliveryRoutesTest {
  private static final String RUNS_PATH = "/v1/delivery/2027-01-12/runs";
  private static final String SCHEDULE = "{'open_at':'12:00','start_at':'14:30','cutoff':'15:00'}";

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void completeRun() {
    openRun("2027-01-12", "2027-01-11T15:00:00+01:00");
    advanceClock("11T15:00");
  }

  @Test
  void refusesADayThatHasNotEndedOrHasNoResult() {
    advanceClock("12T23:59");
    assertProblem(replica.sendRequest("POST", RUNS_PATH, ""), 409, "ends at 2027-01-12T23:00:00Z");
    assertProblem(
        replica.sendRequest("POST", "/v1/delivery/2027-01-10/runs", ""), 404, "no final result");
    assertProblem(
        replica.server.sendRequest("POST", RUNS_PATH, TestReplica.READER_TOKEN, ""), 403, "");
  }

  @Test
  void aRunWithoutReadingsStatesNoLoadAndLeavesTheResult() throws IOException {
    advanceClock("13T01:00");
    readSuccess(replica.sendRequest("POST", RUNS_PATH, ""));
    assertProblem(replica.sendRequest("POST", RUNS_PATH, ""), 409, "delivery-1 is unfinished");
    replica.restartFromSnapshot();
    advanceClock("13T01:05");

    JsonNode day = replica.getJson("/v1/delivery?from=2027-01-01&to=2027-01-31").at("/days/0");
    assertThat(day.get("delivery_run").asText()).isEqualTo("2027-01-12-delivery-1");
    assertThat(day.get("metered_home_count").asInt()).isZero();
    assertThat(day.get("unreached_home_count")).isEqualTo(day.get("home_count"));
    assertThat(day.findValues("actual_watts")).hasSize(96).allMatch(JsonNode::isNull);
    assertThat(replica.listRunIds("")).containsExactly("2027-01-12-1");
  }

  /**
   * Only d1a85489 has such runs, whose round 0 is optimized already. The fixture's is 13 January.
   */
  @Test
  void aDateWithAConditionalFirstRunHasNoBaseline(@TempDir Path directory) throws IOException {
    advanceClock("11T16:00");
    replica.restartFromFormat7(
        Path.of("src/test/fixtures-ledger-7-conditional-first-run.gz"), directory);

    JsonNode days = replica.getJson("/v1/delivery?from=2027-01-12&to=2027-01-13").get("days");

    assertThat(days.get(0).findValues("baseline_watts")).hasSize(96).allMatch(JsonNode::isNumber);
    assertThat(days.get(1).findValues("baseline_watts")).hasSize(96).allMatch(JsonNode::isNull);
    assertThat(days.get(1).get("ordered_watt_hours").isNull()).isTrue();
  }

  @Test
  void aDeliveryRunKeepsNoPlanningRunFromOpening() {
    advanceClock("13T01:00");
    readSuccess(replica.sendRequest("POST", RUNS_PATH, ""));

    IntStream.of(14, 15, 16).forEach(day -> openRun("2027-01-" + day, "2027-01-13T15:00:00+01:00"));
    assertThat(listStates()).containsExactly("collecting");
    openRun("2027-01-12", "2027-01-13T02:00:00+01:00");

    assertThat(listStates()).containsExactly("final");
    advanceClock("13T02:00");
    assertThat(
            replica
                .getJson("/v1/delivery?from=2027-01-12&to=2027-01-12")
                .at("/days/0/delivery_run")
                .isNull())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dry_run", "only_if_met"})
  void aRunThatMayBeDiscardedEndsNoDeliveryRun(String field) {
    advanceClock("13T01:00");
    readSuccess(replica.sendRequest("POST", RUNS_PATH, ""));
    String request = "{'date':'2027-01-12','cutoff':'2027-01-13T02:00+01:00','%s':true}";

    assertProblem(
        replica.sendRequest("POST", "/v1/runs", request.formatted(field)), 409, "a delivery run");

    assertThat(listStates()).containsExactly("collecting");
  }

  @Test
  void theScheduleCollectsOneTwoAndSevenDaysLater() throws IOException {
    advanceClock("13T06:00");
    readSuccess(replica.sendRequest("PUT", "/v1/schedule", SCHEDULE));
    List<String> lastIds = new ArrayList<>();
    for (int day = 13; day <= 22; day++) {
      for (String time : List.of("06:10", "06:11", "06:16", "06:21", "06:26", "12:00", "15:00")) {
        advanceClock(day + "T" + time);
      }
      replica.restartFromSnapshot();
      lastIds.add(
          replica.getJson(RUNS_PATH).findValuesAsText("id").stream()
              .reduce("", (older, newer) -> newer));
    }

    assertThat(lastIds)
        .map(id -> id.replace("2027-01-12-delivery-", ""))
        .containsExactly("1", "2", "2", "2", "2", "2", "3", "3", "3", "3");
    assertThat(listStates()).as("the runs that are retained").containsExactly("final");
  }

  @Test
  void theScheduleWaitsForAPlanningRunAndRepeatsARunThatARestoreAbandoned() {
    advanceClock("13T06:00");
    readSuccess(replica.sendRequest("PUT", "/v1/schedule", SCHEDULE));
    openRun("2027-01-13", "2027-01-13T06:20:00+01:00");
    advanceClock("13T06:12");
    assertThat(listStates()).isEmpty();

    advanceClock("13T06:20");
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();
    advanceClock("13T06:21");

    assertThat(listStates()).containsExactly("abandoned", "collecting");
  }

  @Test
  void theScheduleRepeatsARunDuringWhichTheLedgerWasDown() {
    advanceClock("13T06:00");
    readSuccess(replica.sendRequest("PUT", "/v1/schedule", SCHEDULE));
    advanceClock("13T06:11");

    advanceClock("13T07:00");
    advanceClock("13T07:01");
    assertThat(listStates()).containsExactly("final", "collecting");

    advanceClock("13T07:05");
    advanceClock("13T07:06");
    advanceClock("13T07:07");
    assertThat(listStates()).containsOnly("final");
  }

  private void openRun(String date, String cutoff) {
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date':'%s','cutoff':'%s'}".formatted(date, cutoff)));
  }

  private void advanceClock(String dayAndTime) {
    replica.advanceClock("2027-01-" + dayAndTime + ":00+01:00");
  }

  private List<String> listStates() {
    return replica.getJson(RUNS_PATH).findValuesAsText("state");
  }
}
