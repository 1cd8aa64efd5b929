package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.assertProblem;
import static org.treeplan.node.http.TestServer.readSuccess;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.RefusedException;

/** Reductions, conditions and rolling amendments of a result. No home answers in an amendment. */
class AmendmentRoutesTest {
  private static final String DATE = "2027-01-12";
  private static final String FIRST = DATE + "-1";
  private static final String EVENING = "'from': '19:00', 'to': '21:00'";

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void completeFirstRun() {
    addHost("large", 0, 2000);
    setFeederLimit(9_000_000);
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-12', 'cutoff': '2027-01-11T10:00+01:00'}"));
    replica.joinFirstAgent();
    replica.advanceClock("2027-01-11T10:00:00+01:00");
    setClock("17:00");
  }

  @Test
  void keepsEachReductionInForceUntilTheLimitsAreLifted() {
    JsonNode round = replica.getJson("/v1/runs/" + FIRST + "/rounds/latest");
    amendUntil("17:02", "'reduce': {'watts': 5000, " + EVENING + "}");
    amendUntil("17:04", "'reduce': {'watts': 700, 'from': '20:50', 'to': '00:00'}");
    amendUntil("17:06", "'reduce': {'watts': 3000, 'node_id': 'feeder', " + EVENING + "}");

    JsonNode run = amendUntil("17:08", "'rolling': true");

    long[] upperWatts = replica.getObjective(run.get("id").asText()).limits().upperWatts();
    assertThat(upperWatts[75]).isEqualTo(Objective.MAX_CURVE_VALUE);
    assertThat(upperWatts[83]).isEqualTo(round.at("/total_watts/83").asLong() - 5000);
    assertThat(upperWatts[95]).isEqualTo(round.at("/total_watts/95").asLong() - 700);
    assertThat(run.at("/nodes/0/violations").findValuesAsText("shortfall_watts"))
        .hasSize(8)
        .containsOnly("3000");
    assertThat(run.get("opened_by").asText()).isEqualTo("operator");
    JsonNode lifted = amendUntil("17:10", "'no_limits': true");
    assertThat(lifted.get("upper_limit_watts")).isEmpty();
    assertThat(lifted.at("/nodes/0/violations")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToRemoveANodeUntilItsCapIsLiftedOrHasEnded(boolean liftsCap) {
    amendUntil("17:02", "'reduce': {'watts': 3000, 'node_id': 'feeder', " + EVENING + "}");

    assertProblem(replica.sendRequest("DELETE", "/v1/grid", ""), 409, "--no-limits");

    if (liftsCap) {
      amendUntil("17:04", "'no_limits': true");
    } else {
      setClock("21:00");
    }
    readSuccess(replica.sendRequest("DELETE", "/v1/grid", ""));
  }

  /** The station has twice its earlier homes, or half of them. No home moves. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void measuresAReductionFromTheHomesThatANodeHasAfterAFeederHasMoved(boolean joins) {
    setFeederParent(joins ? null : "station");
    completeFreshRun();
    setFeederParent(joins ? "station" : null);

    JsonNode run =
        amendUntil("17:04", "'reduce': {'watts': 3000, 'node_id': 'station', " + EVENING + "}");

    assertThat(run.findValuesAsText("shortfall_watts")).hasSize(8).containsOnly("3000");
  }

  @Test
  void refusesAReductionAtARemovedNode() {
    readSuccess(replica.sendRequest("DELETE", "/v1/grid", ""));

    assertProblem(
        openRun("17:02", "'reduce': {'watts': 3000, 'node_id': 'feeder', " + EVENING + "}"),
        409,
        "cannot enforce node feeder");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'reduce': {'watts': 1, 'from': '17:00', 'to': '18:00'} | 400 | T17:15 to 2027-01-13T00:00",
        "'reduce': {'watts': 1, 'from': '23:00', 'to': '01:00'} | 400 | T17:15 to 2027-01-13T00:00",
        "'reduce': {'watts': 0, " + EVENING + "} | 400 | a positive power",
        "'reduce': {'watts': 1, 'node_id': 'x', " + EVENING + "} | 409 | does not enforce node x",
        "'fresh': true, 'reduce': {'watts': 1, " + EVENING + "} | 409 | needs a result",
        "'fresh': true, 'rolling': true | 409 | needs a result"
      })
  void refusesAnAmendmentWith(String fields, int status, String cause) {
    assertProblem(openRun("17:02", fields), status, cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-11", DATE})
  void refusesARunOfEnrolledHomesForThePastDate(String date) {
    enrollHomes(64);
    replica.advanceClock("2027-01-13T11:30:00Z");
    String body = "{'date': '%s', 'cutoff': '2027-01-13T13:00+01:00'}".formatted(date);

    assertProblem(replica.sendRequest("POST", "/v1/runs", body), 409, "elapsed slots");
  }

  @Test
  void aFreshFirstRunFreezesTheElapsedSlotsOfEnrolledHomes() {
    enrollHomes(64);
    replica.advanceClock("2027-01-14T11:50:00Z");
    String body = "{'date': '2027-01-14', 'cutoff': '2027-01-14T13:00+01:00', 'fresh': true}";

    String id = readSuccess(replica.sendRequest("POST", "/v1/runs", body)).get("id").asText();

    assertThat(replica.getJson("/v1/runs/" + id).get("frozen_slot_count").asInt()).isEqualTo(52);
  }

  @Test
  void refusesAReductionAtANodeThatHasBecomeTooSmall() {
    assertProblem(
        openRun(
            "17:02",
            "'min_movers': 501, 'cohort_size': 2000, 'reduce': {'watts': 1, 'node_id': 'feeder', "
                + EVENING
                + "}"),
        409,
        "cannot enforce node feeder");
  }

  @Test
  void refusesAReductionPastMidnightAlsoWithALookahead() {
    String body = "{'date': '2027-01-13', 'cutoff': '2027-01-12T%s+01:00'%s}";
    readSuccess(replica.sendRequest("POST", "/v1/runs", body.formatted("17:10", "")));
    replica.includeLookahead();
    replica.joinFirstAgent();
    setClock("17:10");
    String reduction = ", 'reduce': {'watts': 1, 'from': '23:00', 'to': '02:00'}";

    assertProblem(
        replica.sendRequest("POST", "/v1/runs", body.formatted("17:20", reduction)),
        400,
        "reduce the next date");
  }

  @ParameterizedTest
  @ValueSource(strings = {"dry_run", "only_if_met"})
  void aRunWithoutARoundLeavesNoResultFreezeOrLimitAfter(String field) throws IOException {
    readSuccess(
        openRun("18:30", "'%s': true, 'reduce': {'watts': 5000, %s}".formatted(field, EVENING)));
    replica.restartFromSnapshot();
    setClock("18:30");

    JsonNode run = replica.getJson("/v1/runs/" + DATE + "-2");
    assertThat(run.get("state").asText()).isEqualTo("discarded");
    assertThat(run.get("warnings").findValuesAsText("code")).containsExactly("no_assessment");
    assertThat(replica.getJson("/v1/runs/" + FIRST).get("replaced_by").isNull()).isTrue();
    JsonNode next = amendUntil("18:32", "'lead_minutes': 0");
    assertThat(next.get("amends").asText()).isEqualTo(FIRST);
    assertThat(next.get("upper_limit_watts")).isEmpty();
    assertThat(replica.getJson("/v1/runs/" + DATE + "-2").get("replaced_by").isNull()).isTrue();
    assertThat(replica.getJson("/v1/current-runs").findValuesAsText("id")).hasSize(1);
  }

  @Test
  void anUnmetConditionPointsToALimitThatTheResultAlreadyMisses() {
    amendUntil("17:02", "'reduce': {'watts': 1000, " + EVENING + "}");
    readSuccess(openRun("17:04", "'only_if_met': true"));
    replica.reportUnmetCondition();
    setClock("17:04");

    assertThat(replica.getJson("/v1/runs/" + DATE + "-3").at("/warnings/0/next_step").asText())
        .contains("Run " + DATE + "-2 already misses a limit");
  }

  @Test
  void aRunWithARoundShowsTheAssessmentOfThatRound() {
    readSuccess(openRun("17:02", "'only_if_met': true"));
    replica.reportUnmetCondition();
    assertThat(replica.getJson("/v1/runs/" + DATE + "-2").get("assessment").isNull()).isFalse();

    replica.commitLatestTotal(Optional.empty(), Optional.empty());

    JsonNode run = replica.getJson("/v1/runs/" + DATE + "-2");
    assertThat(run.at("/assessment/meets_limits").asBoolean()).isTrue();
    assertThat(run.at("/assessment/peak_watts").asLong() - run.get("peak_watts").asLong())
        .isBetween(0L, 4999L);
  }

  @Test
  void aLimitThatIsMissedOnlyInFrozenSlotsCountsAsMet() {
    amendUntil("17:02", "'reduce': {'watts': 1000, 'from': '18:00', 'to': '19:00'}");
    setClock("19:00");

    JsonNode run = amendUntil("19:02", "'rolling': true");

    assertThat(Json.MAPPER.convertValue(run, RunView.class).meetsLimits()).isTrue();
    assertThat(run.get("warnings").findValuesAsText("code"))
        .contains("frozen_limits_not_met")
        .doesNotContain("limits_not_met");
  }

  @Test
  void theScheduledRunDoesNotInheritClearedInputs() {
    String path = "/v1/inputs/2027-01-14";
    String curve = Collections.nCopies(96, 900_000).toString();
    setSchedule();
    readSuccess(
        replica.sendRequest(
            "PATCH",
            path,
            "{'cost': 'price', 'prices': %s, 'upper_limit_watts': %1$s}".formatted(curve)));
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-14', 'cutoff': '2027-01-12T17:02+01:00'}"));
    replica.joinFirstAgent();
    setClock("17:02");

    readSuccess(replica.sendRequest("DELETE", path, ""));
    replica.advanceClock("2027-01-13T11:00:00Z");

    JsonNode run = replica.getJson("/v1/runs/2027-01-14-2");
    assertThat(run.get("amends").asText()).isEqualTo("2027-01-14-1");
    assertThat(run.get("cost").asText()).isEqualTo("peak");
    assertThat(run.get("upper_limit_watts")).isEmpty();
  }

  @Test
  void refusesMoreEnforcedNodesThanAHomeCanSearch() {
    enrollHomes(1000);
    List<GridBody.Node> nodes = new ArrayList<>();
    for (int node = 0; node < 10_000; node++) {
      int firstHome = node / 100 * 10;
      List<String> ids =
          IntStream.range(0, node % 100 == 99 ? 10 : 0)
              .mapToObj(index -> "home-" + (firstHome + index))
              .toList();
      nodes.add(
          new GridBody.Node("n" + node, node % 100 == 0 ? null : "n" + (node - 1), 1, 1, ids));
    }
    readSuccess(replica.sendRequest("PUT", "/v1/grid", Json.format(new GridBody(nodes, 5))));

    assertProblem(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-14', 'cutoff': '2027-01-12T17:02+01:00'}"),
        409,
        "at most 8680");

    nodes.add(new GridBody.Node("deep", "n99", 1, 1, List.of()));
    assertProblem(
        replica.sendRequest("PUT", "/v1/grid", Json.format(new GridBody(nodes, 5))),
        400,
        "level of node");
  }

  @Test
  void aRestoreDuringADryRunKeepsTheResult() {
    readSuccess(openRun("17:02", "'dry_run': true"));

    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();

    assertThat(amendUntil("17:04", "'rolling': true").get("amends").asText()).isEqualTo(FIRST);
  }

  @Test
  void aRefusedAmendmentOfTodayDoesNotBlockThatOfTomorrow() {
    readSuccess(
        replica.sendRequest(
            "POST", "/v1/runs", "{'date': '2027-01-13', 'cutoff': '2027-01-12T17:01+01:00'}"));
    replica.joinFirstAgent();
    setClock("17:01");
    setSchedule();
    replica.reportRevisions(FIRST, 32);
    replica.reportRevisions("2027-01-13-1", 32);
    replica.beforeNextAppend.set(
        () -> {
          throw new RefusedException(RefusedException.Reason.CONFLICT, "refused");
        });

    setClock("17:08");

    assertThat(replica.listRunIds("?date=" + DATE)).containsExactly(FIRST);
    assertThat(replica.listRunIds("?date=2027-01-13")).hasSize(2);
  }

  @Test
  void amendsOncePerIntervalIfEnoughHomesWait() {
    setSchedule();
    replica.reportRevisions(FIRST, 31);
    setClock("17:08");
    assertThat(replica.listRunIds("?date=" + DATE)).containsExactly(FIRST);

    replica.reportRevisions(FIRST, 32);
    assertThat(replica.getJson("/v1/runs/" + FIRST).get("revised_count").asInt()).isEqualTo(32);
    List.of("17:22", "17:23", "17:23:30", "17:25", "17:38").forEach(this::setClock);

    assertThat(replica.listRunIds("?date=" + DATE)).containsExactly(DATE + "-2", FIRST);
    JsonNode run = replica.getJson("/v1/runs/" + DATE + "-2");
    assertThat(run.get("opened_by").asText()).isEqualTo("(schedule)");
    assertThat(run.get("frozen_slot_count").asInt()).isEqualTo(70);
    assertThat(run.get("stop_reason").asText()).isEqualTo("limits_met");
  }

  @ParameterizedTest
  @CsvSource({"HAS_PLANS, 2", "UNREACHABLE, 1"})
  void amendsAgainForWaitingHomesOnceOneHasRevisedOrReconnected(
      AgentCondition condition, int expectedStatementCount) {
    setSchedule();
    readSuccess(openRun("17:02", "'rolling': true"));
    replica.recordAttendance(
        new AttendanceUpdate.Change(
            condition, "", IntStream.range(0, 40).toArray(), Deviation.COUNTABLE));
    replica.commitLatestTotal(Optional.empty(), Optional.empty());
    setClock("17:02");
    for (int count = 1; count < expectedStatementCount; count++) {
      replica.reportRevisions(DATE + "-2", 40);
    }
    setClock("17:08");
    assertThat(replica.listRunIds("?date=" + DATE)).hasSize(2);

    replica.reportRevisions(DATE + "-2", 1);
    setClock("17:23");

    assertThat(replica.listRunIds("?date=" + DATE)).hasSize(3);
  }

  @Test
  void anAmendmentKeepsTheRevisionsThatWereStatedBeforeAndAfterItOpened() throws IOException {
    replica.reportRevisions(FIRST, 5);
    readSuccess(openRun("17:02", "'rolling': true"));
    replica.reportRevisions(FIRST, 8);
    replica.recordAttendance(
        new AttendanceUpdate.Change(AgentCondition.FAULTY, "", new int[] {0}, Deviation.COUNTABLE));
    replica.restartFromSnapshot();
    setClock("17:02");

    JsonNode run = replica.getJson("/v1/runs/" + DATE + "-2");
    assertThat(run.get("offset_count").asInt()).isEqualTo(8);
    assertThat(run.get("revised_count").asInt()).isZero();
    assertThat(run.at("/status_counts/waiting").asInt()).isEqualTo(7);
  }

  @Test
  void retentionKeepsTheRollingAmendmentThatAReductionHasAmended() {
    amendUntil("17:02", "'rolling': true");
    amendUntil("17:04", "'reduce': {'watts': 5000, " + EVENING + "}");
    amendUntil("17:06", "'rolling': true");
    amendUntil("17:08", "'rolling': true");
    amendUntil("17:10", "'rolling': true");
    OffsetDateTime time = OffsetDateTime.parse(DATE + "T18:00+01:00");

    for (int hour = 0; hour < Duration.ofDays(9).toHours(); hour += 2) {
      replica.advanceClock(time.plusHours(hour).toInstant().toString());
    }
    replica.append(LedgerFormat.encodeCommand(new Command.EraseRemovedAgents())).join();

    assertThat(replica.listRunIds("?date=" + DATE)).doesNotContain(DATE + "-4");
    assertThat(replica.getJson("/v1/runs/" + DATE + "-3").get("amends").asText())
        .isEqualTo(DATE + "-2");
  }

  @Test
  void searchesForAnUnchangedShortfallOnlyOnceUntilAHomeReturns() {
    setSchedule();
    setFeederLimit(1);
    setClock("17:08");
    replica.commitLatestTotal(
        Optional.empty(), Optional.of(new StopReport(StopReason.BUDGET, List.of())));
    List.of("17:10", "17:23").forEach(this::setClock);
    assertThat(replica.listRunIds("?date=" + DATE)).hasSize(2);

    replica.reportStatements(DATE + "-2", 1, new Statement(Deviation.NONE, false));
    setClock("17:38");

    assertThat(replica.listRunIds("?date=" + DATE)).hasSize(3);
  }

  @Test
  void searchesForAShortfallAgainAfterARevisionThatKeepsTheCountedPlan() {
    var unchanged = new Statement(Deviation.NONE, false);
    setSchedule();
    setFeederLimit(1);
    setClock("17:08");
    replica.recordAttendance(
        new AttendanceUpdate.Change(AgentCondition.HAS_PLANS, "", new int[] {0}));
    replica.commitLatestTotal(
        Optional.empty(), Optional.of(new StopReport(StopReason.BUDGET, List.of())));
    setClock("17:10");
    replica.reportStatements(DATE + "-2", 1, unchanged);
    setClock("17:23");
    assertThat(replica.listRunIds("?date=" + DATE)).as("before the revision").hasSize(2);

    replica.reportStatements(DATE + "-2", 1, unchanged);
    setClock("17:38");

    assertThat(replica.listRunIds("?date=" + DATE)).as("after the revision").hasSize(3);
  }

  @Test
  void amendsAgainForWaitingHomesIfTheCutoffHasPassedBeforeTheFirstRound() {
    setSchedule();
    replica.reportRevisions(FIRST, 40);
    setClock("17:08");
    replica.recordAttendance(
        new AttendanceUpdate.Change(
            AgentCondition.HAS_PLANS, "", IntStream.range(0, 40).toArray(), Deviation.COUNTABLE));
    setClock("17:10");

    replica.reportRevisions(DATE + "-2", 40);
    setClock("17:23");

    assertThat(replica.listRunIds("?date=" + DATE)).hasSize(3);
  }

  @Test
  void doesNotAmendAgainForHomesThatRefuse() {
    setSchedule();
    readSuccess(openRun("17:02", "'rolling': true"));
    replica.recordAttendance(
        new AttendanceUpdate.Change(AgentCondition.REFUSING, "", IntStream.range(0, 40).toArray()));
    setClock("17:02");
    replica.reportRevisions(DATE + "-2", 40);

    setClock("17:08");

    assertThat(replica.listRunIds("?date=" + DATE)).hasSize(2);
  }

  @Test
  void amendsWhileANewLimitIsExceededAndDeletesTheReplacedAmendmentsLater() throws IOException {
    setSchedule();
    setFeederLimit(1);
    OffsetDateTime time = OffsetDateTime.parse(DATE + "T17:08+01:00");
    for (int quarter = 0; quarter < 30; quarter++) {
      replica.advanceClock(time.toInstant().toString());
      replica.advanceClock(time.plusMinutes(2).toInstant().toString());
      time = time.plusMinutes(15);
    }
    assertThat(replica.listRunIds("?date=" + DATE)).as("the last changes 23:45").hasSize(28);
    assertThat(replica.listRunIds("?rolling=current&date=" + DATE))
        .containsExactly(DATE + "-28", FIRST);
    JsonNode result = replica.getJson("/v1/runs/" + DATE + "-28");
    readSuccess(replica.sendRequest("DELETE", "/v1/schedule", ""));

    for (int hour = 0; hour < Duration.ofDays(8).toHours(); hour += 2) {
      replica.advanceClock(time.plusHours(hour).toInstant().toString());
    }
    replica.append(LedgerFormat.encodeCommand(new Command.EraseRemovedAgents())).join();
    replica.restartFromSnapshot();

    assertThat(replica.listRunIds("?date=" + DATE))
        .containsExactly(DATE + "-28", DATE + "-27", FIRST);
    assertThat(replica.getJson("/v1/runs/" + DATE + "-28")).isEqualTo(result);
    assertThat(replica.getJson("/v1/runs/" + DATE + "-27").get("revision").asInt()).isEqualTo(27);
    String body = "{'date': '2027-01-12', 'cutoff': '2027-01-21T12:00+01:00'}";
    assertThat(readSuccess(replica.sendRequest("POST", "/v1/runs", body)).get("id").asText())
        .isEqualTo(DATE + "-29");
  }

  private void enrollHomes(int count) {
    for (int index = 0; index < count; index++) {
      String id = "home-" + index;
      var agents =
          AgentTable.of(List.of(new AgentTable.Row(id, new byte[Keys.KEY_BYTES], 9000)))
              .withFloor(5);
      replica.administerRegistry(new RegistryCommand.AddHost(id, Optional.empty(), id, agents));
    }
  }

  private void setSchedule() {
    readSuccess(
        replica.sendRequest(
            "PUT",
            "/v1/schedule",
            "{'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00', 'amend_every': 'PT15M'}"));
  }

  private void setFeederLimit(long watts) {
    List<String> ids = IntStream.range(0, 1000).mapToObj(String::valueOf).toList();
    var grid = new GridBody(List.of(new GridBody.Node("feeder", null, watts, 0, ids)));
    readSuccess(replica.sendRequest("PUT", "/v1/grid", Json.format(grid)));
  }

  private void addHost(String name, int firstAgent, int endAgent) {
    List<AgentTable.Row> rows =
        IntStream.range(firstAgent, endAgent)
            .mapToObj(
                id -> new AgentTable.Row(String.valueOf(id), new byte[Keys.KEY_BYTES], 10_000))
            .toList();
    replica.administerRegistry(
        new RegistryCommand.AddHost(name, Optional.empty(), name, AgentTable.of(rows)));
  }

  /** Adds a zone outside the grid, without which the station's total would reveal a few homes. */
  private void completeFreshRun() {
    addHost("outside", 2000, 3000);
    readSuccess(openRun("17:02", "'fresh': true"));
    replica.joinFirstAgent();
    setClock("17:02");
  }

  private void setFeederParent(@Nullable String parentId) {
    List<String> ids = IntStream.range(0, 2000).mapToObj(String::valueOf).toList();
    var grid =
        new GridBody(
            List.of(
                new GridBody.Node("station", null, 9_000_000L, 0, ids.subList(1000, 2000)),
                new GridBody.Node("feeder", parentId, 9_000_000L, 0, ids.subList(0, 1000))));
    readSuccess(replica.sendRequest("PUT", "/v1/grid", Json.format(grid)));
  }

  private void setClock(String time) {
    replica.advanceClock(OffsetDateTime.parse(DATE + "T" + time + "+01:00").toInstant().toString());
  }

  private HttpResponse<String> openRun(String cutoff, String fields) {
    return replica.sendRequest(
        "POST",
        "/v1/runs",
        "{'date': '%s', 'cutoff': '%sT%s+01:00', %s}".formatted(DATE, DATE, cutoff, fields));
  }

  private JsonNode amendUntil(String cutoff, String fields) {
    String id = readSuccess(openRun(cutoff, fields)).get("id").asText();
    setClock(cutoff);
    return replica.getJson("/v1/runs/" + id);
  }
}
